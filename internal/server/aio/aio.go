// Package aio has the kernel make one durable write at a time, with no thread that waits for it.
//
// It uses Linux's native asynchronous I/O, which needs no privilege and which containers allow. They forbid io_uring.
package aio

// A Write replaces whole pages of a file that was opened with O_DIRECT.
type Write struct {
	File   uintptr
	Pages  []byte // They begin at a page of the memory, and must stay as they are until the write has ended.
	Offset int64
}
