package storage

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// dropCached makes the next reads of a segment come from the disk, where that is possible.
// The writer shares the file, so its reads cannot bypass the cache as the state's do.
func dropCached(file File) {
	onDisk, _ := file.(realFile)
	conn, hasDescriptor := onDisk.File.(syscall.Conn)
	if !hasDescriptor {
		return
	}
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED) })
	}
}
