package main

import "runtime"

// heapSlack is garbage that a busy node may gather between two collections, beyond the
// runtime's own allowance. A node keeps little and allocates much, and without this would
// collect many times a second.
const heapSlack = 192 << 20

// prepareHeap returns a function that gives the slack up. Its memory is never touched, so
// it costs address space only.
func prepareHeap() (release func()) {
	ballast := make([]byte, heapSlack)
	adviseHugePages()
	return func() { runtime.KeepAlive(ballast) }
}
