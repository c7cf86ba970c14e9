package memory

import (
	"context"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// leastGarbage may gather between two collections. A node keeps little and allocates much, and
	// with the runtime's own allowance would collect many times a second.
	leastGarbage = 192 * mib
	// Requests wait longer during a collection, which takes some 50 ms on a busy node. So more
	// garbage is allowed, to space collections collectEvery apart, up to the budget's RoomyHeap.
	collectEvery = 5 * time.Second

	// Memory is short once this much of the heap's budget is live, in percent. The rest is for the
	// work that has begun, and for garbage: with none, the node would collect without pause.
	shortAbove, shortUntil = 65, 60
	// It is full once the work that has begun has used up most of that rest.
	fullAbove = 78

	// mostHugeBytes covers the heap of a node with 300,000 live tasks.
	mostHugeBytes = 4 << 30

	lookEvery = 50 * time.Millisecond
)

// A Governor steers the runtime of the whole process, so there must be only one.
type Governor struct {
	budget Budget
	log    *slog.Logger
	short  atomic.Bool
	full   atomic.Bool
}

// Govern applies a budget, and follows the heap until ctx ends. GOGC and GOMEMLIMIT are left
// in force if they are set.
func Govern(ctx context.Context, b Budget, log *slog.Logger) *Governor {
	g := &Governor{budget: b, log: log}
	adviseHugePages(min(b.Heap, mostHugeBytes))
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(b.Heap)
	}
	go g.follow(ctx)
	return g
}

// Short reports whether the node should take no new work. Any goroutine may call it.
func (g *Governor) Short() bool { return g.short.Load() }

// Full reports whether even work that has begun must be slowed. Any goroutine may call it.
func (g *Governor) Full() bool { return g.full.Load() }

func (g *Governor) follow(ctx context.Context) {
	paced := os.Getenv("GOGC") == ""
	collected := readHeap()
	for ; ctx.Err() == nil; time.Sleep(lookEvery) {
		h := readHeap()
		switch since := h.at.Sub(collected.at); {
		case h.cycles != collected.cycles:
			g.judge(h.live + h.stacks)
			if paced {
				wanted := float64(h.allocated-collected.allocated) * float64(collectEvery) / float64(since)
				debug.SetGCPercent(gcPercent(float64(h.live), wanted, float64(g.budget.RoomyHeap)))
			}
			collected = h
		case g.Short() && since > collectEvery:
			runtime.GC() // A node that sheds makes little garbage, and would not learn that it has room again.
		}
	}
}

func (g *Governor) judge(inUse uint64) {
	percent := 100 * int64(inUse) / g.budget.Heap
	g.full.Store(percent >= fullAbove)
	switch {
	case !g.Short() && percent >= shortAbove:
		g.short.Store(true)
		g.log.Warn("short of memory: shedding new tasks", "live_mib", inUse/mib, "limit_mib", g.budget.Limit/mib)
	case g.Short() && percent < shortUntil:
		g.short.Store(false)
		g.log.Info("no longer short of memory", "live_mib", inUse/mib)
	}
}

// gcPercent allows the garbage that is wanted, within roomyHeap. That gives way to twice what is
// live, or a node with more work would collect ever more often.
func gcPercent(live, wanted, roomyHeap float64) int {
	garbage := min(max(wanted, live+leastGarbage), max(roomyHeap-live, live))
	// The runtime's smallest heap is 4 MiB times the percentage, however little is live.
	return int(100 * garbage / max(live, 4*mib))
}

type heap struct {
	at                              time.Time
	cycles, allocated, live, stacks uint64
}

func readHeap() heap {
	samples := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"},
		{Name: "/gc/heap/allocs:bytes"},
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/stacks:bytes"},
	}
	metrics.Read(samples)
	value := func(i int) uint64 { return samples[i].Value.Uint64() }
	return heap{at: time.Now(), cycles: value(0), allocated: value(1), live: value(2), stacks: value(3)}
}
