package main

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// adviseHugePages marks the addresses that the heap will grow into, by allocating them once.
// A node's reads are scattered, and in a virtual machine each miss of the TLB is dear. The
// runtime leaves huge pages to the system, where many distributions give them only on request.
func adviseHugePages() {
	for _, piece := range untouched(1 << 30) {
		_ = unix.Madvise(piece, unix.MADV_HUGEPAGE) // A kernel without them refuses.
	}
	debug.FreeOSMemory()
}
