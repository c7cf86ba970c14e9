package main

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// heapSlack is garbage that a busy node may gather between two collections, beyond the
	// runtime's own allowance. A node keeps little and allocates much, and without this would
	// collect many times a second.
	heapSlack = 192 << 20
	// heapTarget leaves room in a GiB for the store's caches, which lie outside the heap.
	heapTarget = 640 << 20
	// Requests wait longer during a collection, which takes some 50 ms on a busy node.
	collectEvery = 5 * time.Second
)

// prepareHeap returns a function that gives the slack up. Its memory is never touched, so
// it costs address space only.
func prepareHeap() (release func()) {
	ballast := untouched(heapSlack)
	adviseHugePages()
	ctx, cancel := context.WithCancel(context.Background())
	if os.Getenv("GOGC") == "" {
		go paceCollections(ctx)
	}
	return func() {
		cancel()
		runtime.KeepAlive(ballast)
	}
}

// untouched allocates in pieces. The runtime clears the whole of an object that overlaps memory it
// has used before, which would make all of it resident.
func untouched(size int) (pieces [][]byte) {
	const pieceBytes = 16 << 20
	for range size / pieceBytes {
		pieces = append(pieces, make([]byte, pieceBytes))
	}
	return pieces
}

// paceCollections allows as much garbage as keeps collections collectEvery apart, within the
// heap's target. That gives way to twice what is live: a fixed limit would have a node with more
// work, or with a heap full of gaps, collect without pause.
func paceCollections(ctx context.Context) {
	const every = 100 * time.Millisecond
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	allocated, cycle, since := samples[1].Value.Uint64(), samples[2].Value.Uint64(), time.Now()
	for ; ctx.Err() == nil; time.Sleep(every) {
		if metrics.Read(samples); samples[2].Value.Uint64() == cycle {
			continue
		}
		wanted := float64(samples[1].Value.Uint64()-allocated) * float64(collectEvery) / float64(time.Since(since))
		allocated, cycle, since = samples[1].Value.Uint64(), samples[2].Value.Uint64(), time.Now()
		marked := max(float64(samples[0].Value.Uint64()), heapSlack)
		live := marked - heapSlack
		garbage := min(max(wanted, marked), max(heapTarget-live, live))
		debug.SetGCPercent(int(100 * garbage / marked))
	}
}
