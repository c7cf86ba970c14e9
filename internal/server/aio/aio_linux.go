//go:build amd64 || arm64

package aio

import (
	"io"
	"os"
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Suits reports whether a file's system is known to start such a write without waiting for it, and to end it only
// once it is durable. Others may ignore that demand, as FUSE does; see journal/bugs/direct-log-skips-fsync.md.
func Suits(file uintptr) bool {
	var fs unix.Statfs_t
	return unix.Fstatfs(int(file), &fs) == nil && (fs.Type == unix.EXT4_SUPER_MAGIC || fs.Type == unix.XFS_SUPER_MAGIC)
}

// request is the kernel's struct iocb, as a little-endian machine has it.
type request struct {
	_            uint64
	_, syncFlags uint32
	operation, _ uint16
	file         uint32
	memory, size uint64
	offset       int64
	_            uint64
	flags, bell  uint32
}

const operationWrite, flagRingsBell = 1, 1

// event is struct io_event.
type event struct{ _, _, result, _ int64 }

// ring is the start of struct aio_ring, which the kernel maps into the process. It moves tail at the end of each write.
type ring struct {
	_, _       uint32
	head, tail atomic.Uint32
	magic      uint32
	_          uint32
	unknown    uint32 // Features that change this layout.
}

const ringMagic = 0xa10a10a1

// isEmpty is libaio's test, which spares a system call. It is false if it cannot tell.
func (r *ring) isEmpty() bool {
	return r.magic == ringMagic && r.unknown == 0 && r.head.Load() == r.tail.Load()
}

// A Queue has at most one write out. One goroutine at a time may use it.
type Queue struct {
	context *ring
	request *request
	pinned  runtime.Pinner
}

// Open returns a queue that adds to an eventfd at the end of each write.
func Open(bell int) (*Queue, error) {
	q := &Queue{request: &request{syncFlags: unix.RWF_DSYNC, operation: operationWrite, flags: flagRingsBell, bell: uint32(bell)}}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return nil, os.NewSyscallError("io_setup", errno)
	}
	return q, nil
}

// Start has written nothing if it fails. It may wait, as for a file system that is frozen.
func (q *Queue) Start(w Write) error {
	q.pinned.Pin(&w.Pages[0])
	r := q.request
	r.file, r.memory, r.size, r.offset = uint32(w.File), uint64(uintptr(unsafe.Pointer(&w.Pages[0]))), uint64(len(w.Pages)), w.Offset
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, uintptr(unsafe.Pointer(q.context)), 1, uintptr(unsafe.Pointer(&q.request))); errno != 0 {
		q.pinned.Unpin()
		return os.NewSyscallError("io_submit", errno)
	}
	return nil
}

// Ended never waits. It is true once for each write, which is then durable unless there is an error.
func (q *Queue) Ended() (bool, error) {
	if q.context.isEmpty() {
		return false, nil
	}
	var e event
	var atOnce unix.Timespec
	n, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, uintptr(unsafe.Pointer(q.context)), 0, 1, uintptr(unsafe.Pointer(&e)), uintptr(unsafe.Pointer(&atOnce)), 0)
	if errno != 0 || n == 0 { // It can fail only for a signal.
		return false, nil
	}
	q.pinned.Unpin()
	switch {
	case e.result < 0:
		return true, os.NewSyscallError("asynchronous write", unix.Errno(-e.result))
	case uint64(e.result) != q.request.size:
		return true, io.ErrShortWrite
	}
	return true, nil
}

// Close is for when no write is out.
func (q *Queue) Close() {
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, uintptr(unsafe.Pointer(q.context)), 0, 0)
}
