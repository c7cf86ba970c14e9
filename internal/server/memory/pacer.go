package memory

import (
	"math"
	"runtime/debug"
	"time"
)

const (
	// leastGarbage may gather between two collections, even in memory that is untouched.
	leastGarbage = 32 * mib
	// Requests wait longer during a collection, which takes over 100 ms on a busy node. So more
	// garbage is allowed, to space collections collectEvery apart, up to the budget's RoomyHeap.
	collectEvery = 30 * time.Second
	// A mark takes the longer the more is live. So a heap may grow to heapPerLiveByte times that, to space collections twice as far.
	// Beyond RoomyHeap it grows to largeHeapPerLiveByte times, up to the budget's LargestHeap. See journal/smaller-heap.md.
	heapPerLiveByte, largeHeapPerLiveByte = 14, 3
	// The rate of garbage is measured over this long.
	measureFor = time.Second
)

// A pacer sets the size of the heap at which the runtime collects. Until the runway is long enough
// it collects sooner, since that costs requests less than new memory would.
type pacer struct {
	roomyHeap, largestHeap int64

	runway   runway
	measured heap
	wanted   float64 // The garbage of collectEvery, at the highest rate since the last collection.
	cycles   uint64
	percent  int

	allocatedBefore uint64 // at the first look after the last collection
}

func (p *pacer) pace(h heap) {
	if !collector.TryLock() {
		return
	}
	defer collector.Unlock()
	p.measure(h)
	live := float64(h.live)
	if p.wanted > leastGarbage { // A slower heap meets new memory too rarely for that to matter.
		p.runway.extend(int64(h.held), int64(live+allowedGarbage(live, p.wanted, float64(p.roomyHeap))))
		p.runway.extendSlowly(int64(live + p.room(live, math.MaxInt64)))
	}
	garbage := p.room(live, p.runway.end())
	// The runtime's smallest heap is 4 MiB times the percentage, however little is live.
	percent := int(100 * garbage / max(live, 4*mib))
	// A change stops the world for a moment, so small ones wait for the next collection.
	if h.cycles != p.cycles && percent != p.percent || percent > p.percent*9/8 {
		debug.SetGCPercent(percent)
		p.percent = percent
	}
	if h.cycles != p.cycles {
		p.cycles, p.allocatedBefore = h.cycles, h.allocated
	}
	if h.nearlyFull(h.allocated - p.allocatedBefore) {
		go collect(h)
	}
}

// room is the garbage that may gather, within a size of the heap.
func (p *pacer) room(live float64, heapBytes int64) float64 {
	usual := allowedGarbage(live, p.wanted, float64(min(p.roomyHeap, heapBytes)))
	byLive := min(heapPerLiveByte*live, max(float64(p.roomyHeap), largeHeapPerLiveByte*live))
	return max(usual, min(2*p.wanted, min(byLive, float64(min(p.largestHeap, heapBytes)))-live))
}

// measure counts a part of measureFor as the whole, so that a surge shows at the next look.
func (p *pacer) measure(h heap) {
	since := h.at.Sub(p.measured.at)
	wanted := float64(h.allocated-p.measured.allocated) * float64(collectEvery) / float64(max(since, measureFor))
	if since >= measureFor {
		if h.cycles != p.measured.cycles {
			p.wanted = 0
		}
		p.measured = h
	}
	p.wanted = max(p.wanted, wanted)
}

// allowedGarbage is what is wanted, within a size of the heap. That gives way to two thirds of what is
// live, or a node with more work would collect ever more often.
func allowedGarbage(live, wanted, heapBytes float64) float64 {
	return max(min(max(wanted, live), heapBytes-live), live*2/3, leastGarbage)
}
