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
	heapTarget = 768 << 20
)

// prepareHeap returns a function that gives the slack up. Its memory is never touched, so
// it costs address space only.
func prepareHeap() (release func()) {
	ballast := make([]byte, heapSlack)
	adviseHugePages()
	ctx, cancel := context.WithCancel(context.Background())
	if os.Getenv("GOMEMLIMIT") == "" {
		go limitHeap(ctx)
	}
	return func() {
		cancel()
		runtime.KeepAlive(ballast)
	}
}

// limitHeap trades the slack for memory as the heap nears its target. The limit rises with
// what is live, since a fixed one would have a node with more work collect without pause.
func limitHeap(ctx context.Context) {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for set := int64(0); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		metrics.Read(sample)
		live := int64(sample[0].Value.Uint64()) - heapSlack
		if limit := heapSlack + max(heapTarget, live*7/4); limit != set {
			set = limit
			debug.SetMemoryLimit(limit) // It stops the world.
		}
	}
}
