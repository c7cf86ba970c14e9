package storage

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// birthTime is 0 on a file system that keeps none.
func birthTime(path string) (int64, error) {
	var st unix.Statx_t
	err := despiteSignals(func() error { return unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &st) })
	if errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM) { // An old kernel, or a sandbox.
		return 0, nil
	}
	return time.Unix(st.Btime.Sec, int64(st.Btime.Nsec)).UnixNano(), err
}
