package main

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// hugeBytes covers the heap of a node with 300,000 live tasks, which is more than its loop can serve.
const hugeBytes = 4 << 30

// adviseHugePages marks the addresses that the heap will grow into, by allocating them once.
// A node's reads are scattered, and in a virtual machine each miss of the TLB is dear. The
// runtime leaves huge pages to the system, where many distributions give them only on request.
func adviseHugePages() {
	for _, piece := range untouched(hugeBytes) {
		_ = unix.Madvise(piece, unix.MADV_HUGEPAGE) // A kernel without them refuses.
	}
	debug.FreeOSMemory()
}
