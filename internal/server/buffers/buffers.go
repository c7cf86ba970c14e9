// Package buffers reuses the memory of requests and results. The first use of fresh memory costs
// several times as much as copying into it. All of it is safe on any goroutine.
package buffers

import (
	"math/bits"
	"sync"
)

// Buffers come in four sizes for each doubling, from 1<<smallestShift bytes up to 1<<largestShift.
const smallestShift, largestShift = 10, 24

var spare [4*(largestShift-smallestShift) + 1]sync.Pool

// classOf returns the smallest class that has room for size bytes, and that room.
func classOf(size int) (class, room int) {
	size = max(size, 1<<smallestShift)
	shift := bits.Len(uint(size)) - 1
	quarter := 1 << shift / 4
	quarters := (size - 1<<shift + quarter - 1) / quarter
	return 4*(shift-smallestShift) + quarters, 1<<shift + quarters*quarter
}

// New returns an empty buffer with room for size bytes. That is at most a quarter more, or 1 KiB.
func New(size int) []byte {
	class, room := classOf(size)
	if class < len(spare) {
		if b, ok := spare[class].Get().(*[]byte); ok {
			return (*b)[:0]
		}
	}
	return make([]byte, 0, room)
}

// Free takes a buffer that nobody will use again. It may be nil, and need not have come from New.
func Free(b []byte) {
	if class, room := classOf(cap(b)); class < len(spare) && room == cap(b) {
		spare[class].Put(new(b))
	}
}
