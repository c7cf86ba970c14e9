package main

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// adviseHugePages marks the addresses that the heap will grow into, by allocating them once.
// A node's reads are scattered, and in a virtual machine each miss of the TLB is dear. The
// runtime leaves huge pages to the system, where many distributions give them only on request.
func adviseHugePages() {
	_ = unix.Madvise(make([]byte, 1<<30), unix.MADV_HUGEPAGE) // A kernel without them refuses.
	debug.FreeOSMemory()
}
