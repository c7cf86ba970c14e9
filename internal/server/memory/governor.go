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

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// A node that is short of memory sheds, makes little garbage, and would not learn that it has room again.
	recheckEvery = 5 * time.Second

	// Memory is short once this much of the heap's budget is live, in percent. The rest is for the
	// work that has begun, and for garbage: with none, the node would collect without pause.
	shortAbove = 65
	// It is tight from this many percent of that on. The rest is for what a pause of a provider takes to work.
	tightAbove = 75
	// A small node is short sooner, so as to leave this much. With less, the calls that wait would use up the
	// room that they wait for.
	leastRoom = 88 * mib
	// No collection is started to look for less growth than this, in percent.
	leastLookedFor = 2
	// It stays short until so many percent fewer are live.
	recoveredBy = 5
	// The work that has begun may then grow towards fullAt, at the rate that would get there in fillWithin.
	// It never stops altogether, or no attempt could finish and free its memory. What lies beyond fullAt is
	// for the calls that pile up when a peer is lost, which may take an eighth of the node's limit.
	fullAt, fillWithin = 77, 4 * time.Second
	leastGrowthPerS    = 32 << 10

	// mostHugeBytes covers the heap of a node with 300,000 live tasks.
	mostHugeBytes = 4 << 30

	lookEvery = 50 * time.Millisecond
)

// A Governor steers the runtime of the whole process, so there must be only one.
type Governor struct {
	budget Budget
	log    *slog.Logger
	pacer  pacer
	trend  trend
	spare  atomic.Int64
	short  atomic.Bool
	growth atomic.Int64
	cached atomic.Int64
}

// Govern applies a budget, and follows the heap until ctx ends. GOGC and GOMEMLIMIT are left
// in force if they are set.
func Govern(ctx context.Context, b Budget, log *slog.Logger) *Governor {
	b = b.on(leastOf(memlimit.FromSystem))
	g := &Governor{budget: b, log: log, trend: trend{survives: 1}}
	g.spare.Store(g.tightAt())
	starts := AdviseHugePages(min(b.Heap, mostHugeBytes))
	// The runtime does not count what is touched, so near its limit that could take the process past it.
	starts = starts[:min(len(starts), int(b.LargestHeap/pieceBytes))]
	g.pacer = pacer{roomyHeap: b.RoomyHeap, largestHeap: b.LargestHeap, runway: runway{starts: starts, touch: touchPiece}, measured: readHeap()}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(b.Heap)
	}
	go g.follow(ctx)
	return g
}

// Short reports whether the node should take no new work. Any goroutine may call it.
func (g *Governor) Short() bool { return g.short.Load() }

// Spare is how many more bytes may be live before memory is tight, or 0 if it is. Whoever holds much of it should then
// get no more. Any goroutine may call it.
func (g *Governor) Spare() int { return int(g.spare.Load()) }

// GrowthPerS is how many bytes live tasks may gain in a second. It is 0, for any number, unless memory is
// short. Any goroutine may call it.
func (g *Governor) GrowthPerS() int {
	if !g.Short() {
		return 0
	}
	return int(g.growth.Load())
}

// NoteCache takes the size of the store's cache. Any goroutine may call it.
func (g *Governor) NoteCache(bytes int64) { g.cached.Store(bytes) }

// owedToCache is the part of the heap that the cache has yet to take. It is empty while new attempts
// are let in, and would then take the room that their claims need.
func (g *Governor) owedToCache() int64 {
	if cacheOutsideHeap {
		return 0
	}
	return max(g.budget.StoreCache-g.cached.Load(), 0)
}

func (g *Governor) follow(ctx context.Context) {
	paced := os.Getenv("GOGC") == ""
	collected := readHeap()
	for ; ctx.Err() == nil; time.Sleep(lookEvery) {
		h := readHeap()
		if paced {
			g.pacer.pace(h)
		}
		switch since := h.at.Sub(collected.at); {
		case h.cycles != collected.cycles:
			g.trend, collected = trendOf(collected, h), h
			g.judge(h.live + h.stacks)
		case g.Short() && since > recheckEvery, !g.Short() && g.mayHaveFilled(collected, h):
			runtime.GC()
		}
	}
}

// mayHaveFilled reports whether memory is tight or short by now, if its heap has gone on growing as it did. Only a
// collection can tell, and by the runtime's next one the node might have let in twice as much work.
func (g *Governor) mayHaveFilled(collected, now heap) bool {
	grown := g.trend.grown(collected, now)
	next := g.shortAt()
	if g.Spare() > 0 {
		next = g.tightAt()
	}
	return grown >= g.budget.Heap*leastLookedFor/100 && int64(collected.live+collected.stacks)+grown >= next
}

func (g *Governor) shortAt() int64 {
	return min(g.budget.Heap*shortAbove/100, g.budget.Heap-leastRoom) - g.owedToCache() - g.trend.stillToCome()
}

func (g *Governor) tightAt() int64 { return g.shortAt() * tightAbove / 100 }

func (g *Governor) judge(inUse uint64) {
	g.spare.Store(max(g.tightAt()-int64(inUse), 0))
	shortAt := g.shortAt()
	room := g.budget.Heap*fullAt/100 - int64(inUse)
	g.growth.Store(max(room/int64(fillWithin/time.Second), leastGrowthPerS))
	switch {
	case !g.Short() && int64(inUse) >= shortAt:
		g.short.Store(true)
		g.log.Warn("short of memory: shedding new tasks", "live_mib", inUse/mib, "limit_mib", g.budget.Limit/mib)
	case g.Short() && int64(inUse) < shortAt-g.budget.Heap*recoveredBy/100:
		g.short.Store(false)
		g.log.Info("no longer short of memory", "live_mib", inUse/mib)
	}
}

type heap struct {
	at                              time.Time
	cycles, allocated, live, stacks uint64
	held                            uint64 // in use or free, and not given back to the system
	objects                         uint64 // live or garbage
	goal                            uint64 // the size at which the next collection is to end
}

func readHeap() heap {
	samples := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"},
		{Name: "/gc/heap/allocs:bytes"},
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/stacks:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/gc/heap/goal:bytes"},
	}
	metrics.Read(samples)
	value := func(i int) uint64 { return samples[i].Value.Uint64() }
	held := value(3) + value(4) + value(5) + value(6)
	return heap{at: time.Now(), cycles: value(0), allocated: value(1), live: value(2), stacks: value(3), held: held, objects: value(4), goal: value(7)}
}
