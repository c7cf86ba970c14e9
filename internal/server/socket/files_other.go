//go:build !unix

package socket

import "math"

func MaxOpenFiles() int64 { return math.MaxInt32 }
