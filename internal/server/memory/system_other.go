//go:build !linux

package memory

import "errors"

func fromAddressSpace() (uint64, error) { return 0, errors.ErrUnsupported }

type hugePages struct{}

func (*hugePages) cover(uint64) {}
