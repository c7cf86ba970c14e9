package main

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// roomPerScannedByte keeps marking below 1% of the time, and so out of a p99.
	roomPerScannedByte = 64
	leastRoom          = 128 << 20
)

// spaceCollections trades memory for rare garbage collections, until ctx ends. With this many
// short-lived goroutines, marking all but stops the generator, and the stall would count as
// the ledger's wait. It lasts as long as there are pointers to scan, so the room for garbage
// follows those, not the providers' far larger records. It takes at most a quarter of memory.
func spaceCollections(ctx context.Context) {
	mostRoom := max(leastRoom, memory()/4)
	samples := []metrics.Sample{{Name: "/gc/scan/total:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	for cycle := uint64(0); ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if metrics.Read(samples); samples[2].Value.Uint64() != cycle {
			cycle = samples[2].Value.Uint64()
			room := min(max(roomPerScannedByte*samples[0].Value.Uint64(), leastRoom), mostRoom)
			debug.SetGCPercent(int(max(25, 100*room/max(samples[1].Value.Uint64(), 4<<20))))
		}
	}
}

// memory returns the machine's or the container's, in bytes, or else a laptop's.
func memory() uint64 {
	read := func(path, format string, fallback uint64) uint64 {
		text, _ := os.ReadFile(path)
		_, _ = fmt.Sscanf(string(text), format, &fallback)
		return fallback
	}
	machine := read("/proc/meminfo", "MemTotal: %d", 8<<20) << 10
	return min(machine, read("/sys/fs/cgroup/memory.max", "%d", machine))
}
