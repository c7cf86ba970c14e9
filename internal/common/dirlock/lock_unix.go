//go:build unix

package dirlock

import (
	"errors"
	"os"
	"syscall"
)

// Lock locks an open folder, without waiting.
func Lock(dir *os.File, mode Mode) error {
	how := syscall.LOCK_EX
	if mode == Shared {
		how = syscall.LOCK_SH
	}
	err := syscall.Flock(int(dir.Fd()), how|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return ErrHeld
	}
	return err
}
