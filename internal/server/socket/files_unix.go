//go:build unix

package socket

import (
	"math"
	"syscall"
)

// MaxOpenFiles is the process's limit, which Go has raised as far as it may.
func MaxOpenFiles() int64 {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for a bad argument.
	return int64(min(limit.Cur, math.MaxInt32))
}
