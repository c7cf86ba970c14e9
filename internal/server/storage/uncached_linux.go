package storage

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassCache makes a file's reads go to the disk, where the file system allows it. Otherwise damage
// to a file that is in the page cache would stay hidden until the next reboot.
func bypassCache(file vfs.File, bypass bool) {
	flags := 0
	if bypass {
		flags = unix.O_DIRECT
	}
	if file.Fd() != vfs.InvalidFd {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags)
	}
}
