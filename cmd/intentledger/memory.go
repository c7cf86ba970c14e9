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
	heapTarget = 704 << 20
)

// prepareHeap returns a function that gives the slack up. Its memory is never touched, so
// it costs address space only.
func prepareHeap() (release func()) {
	ballast := make([]byte, heapSlack)
	adviseHugePages()
	ctx, cancel := context.WithCancel(context.Background())
	if os.Getenv("GOGC") == "" {
		go limitHeap(ctx)
	}
	return func() {
		cancel()
		runtime.KeepAlive(ballast)
	}
}

// limitHeap trades the slack for memory as the heap nears its target. A fixed limit would have a
// node with more work, or with a heap full of gaps, collect without pause.
func limitHeap(ctx context.Context) {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for set := int64(100); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		metrics.Read(sample)
		marked := max(int64(sample[0].Value.Uint64()), heapSlack)
		live := marked - heapSlack
		garbage := min(max(heapTarget-live, live), marked)
		if percent := 100 * garbage / marked; percent != set {
			set = percent
			debug.SetGCPercent(int(percent)) // It stops the world.
		}
	}
}
