//go:build !linux

package memory

import "errors"

func fromAddressSpace() (uint64, error) { return 0, errors.ErrUnsupported }

// AdviseHugePages does nothing on this system.
func AdviseHugePages(int64) []uintptr { return nil }

func touchPiece(uintptr) {}
