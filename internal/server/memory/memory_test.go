package memory

import (
	"log/slog"
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

func TestADefaultLeavesAFifthOfAContainerFree(t *testing.T) {
	for _, c := range []struct{ available, container, want int64 }{
		{available: 2000 * mib, container: 2000 * mib, want: 1600 * mib},
		{available: 1000 * mib, container: 2000 * mib, want: 1000 * mib},
		{available: 2000 * mib, container: math.MaxInt64, want: 2000 * mib},
		{available: 300 * mib, container: 300 * mib, want: LeastLimit},
		{available: 100 * mib, container: 100 * mib, want: 100 * mib}, // The node then refuses to start.
	} {
		if got := defaultWithin(c.available, c.container); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestABudgetFitsItsLimitAndLeavesMostToTheHeap(t *testing.T) {
	for _, limit := range []int64{LeastLimit, 768 * mib, 4 << 30, 1 << 40} {
		for _, cores := range []int{1, 2, 8, 128} {
			b := Divide(limit, cores)
			total := b.Heap + outsideBytes
			if cacheOutsideHeap {
				total += b.StoreCache * 4 / 3 // With the allocator's slack.
			}
			if total != limit-limit/16 || b.Heap < limit/2 || b.IdleTasks > b.Heap/8 {
				t.Errorf("%d cores: %+v", cores, b)
			}
		}
	}
}

func TestRoomGrowsWithCoresWhereMemoryAllows(t *testing.T) {
	small, large := Divide(32<<30, 2), Divide(32<<30, 8)
	if large.IdleTasks != 4*small.IdleTasks || large.RoomyHeap != 4*small.RoomyHeap {
		t.Errorf("2 cores: %+v, 8 cores: %+v", small, large)
	}
}

func TestGarbageIsAllowedForFewCollectionsButAtMostDoublesALargeHeap(t *testing.T) {
	for _, c := range []struct{ liveMiB, wantedMiB, percent int }{
		{liveMiB: 8, wantedMiB: 1, percent: 400},
		{liveMiB: 64, wantedMiB: 1, percent: 100},
		{liveMiB: 100, wantedMiB: 400, percent: 400},
		{liveMiB: 160, wantedMiB: 5000, percent: 300},
		{liveMiB: 2000, wantedMiB: 5000, percent: 66},
	} {
		if got := int(100*allowedGarbage(float64(c.liveMiB*mib), float64(c.wantedMiB*mib), 640*mib)) / (c.liveMiB * mib); got != c.percent {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestOnlyAHeapWithMuchGarbageIsCollectedBeforeARush(t *testing.T) {
	for objects, want := range map[uint64]bool{300: false, 500: false, 700: true, 1200: true} {
		if got := (heap{live: 300, objects: objects, goal: 1200}).mayFillInRush(); got != want {
			t.Errorf("with %d of 1,200 in use: got %v", objects, got)
		}
	}
}

func TestANodeWithNoLimitOfItsOwnLeavesMostOfTheMachineToOthers(t *testing.T) {
	const limit = 8 << 30
	b := Divide(limit, 2)
	if own, shared := b.on(2*limit), b.on(limit); own.LargestHeap != 4<<30 || shared.LargestHeap > limit/4 || shared.LargestHeap < b.RoomyHeap {
		t.Errorf("with its own limit: %+v, with the machine's: %+v", own, shared)
	}
}

func TestAFullNodeLeavesRoomForItsCallsAndForWorkThatHasBegun(t *testing.T) {
	for _, limit := range []int64{LeastLimit, 512 * mib, 4 << 30} {
		g := &Governor{budget: Divide(limit, 2), log: slog.New(slog.DiscardHandler)}
		calls := limit / 8 // The front door's budget.
		var live int64
		for ; !g.Short(); live += mib {
			g.judge(uint64(live))
		}
		if room := int64(g.GrowthPerS()) * int64(fillWithin/time.Second); limit == LeastLimit && room < calls {
			t.Errorf("%d MiB: it is short with %d MiB left to grow by, which waiting calls can use up", limit/mib, room/mib)
		}
		if g.judge(uint64(g.budget.Heap - calls)); g.GrowthPerS() > leastGrowthPerS {
			t.Errorf("%d MiB: tasks may grow into the room for calls", limit/mib)
		}
	}
}

func TestMemoryIsShortWhileTooMuchIsLive(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	b := Divide(LeastLimit, 2)
	g := Govern(t.Context(), b, slog.New(slog.DiscardHandler))
	if limit := debug.SetMemoryLimit(-1); limit != b.Heap {
		t.Errorf("the runtime's limit is %d", limit)
	}
	await := func(short bool, meanwhile func()) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); g.Short() != short; time.Sleep(lookEvery) {
			meanwhile()
			if time.Now().After(deadline) {
				t.Fatalf("Short is still %v", !short)
			}
		}
	}
	live := make([]byte, b.Heap*3/4)
	await(true, runtime.GC)
	runtime.KeepAlive(live)
	await(false, func() {}) // Nothing is allocated now, so the governor must collect by itself.
}

func TestAnEmptyCacheInTheHeapStopsNewWorkSoonerAndSlowsNoOther(t *testing.T) {
	budget := Divide(LeastLimit, 2)
	judged := func(cached int64) (shortAt, growth int64) {
		g := &Governor{budget: budget, log: slog.New(slog.DiscardHandler)}
		for g.NoteCache(cached); !g.Short(); shortAt += mib {
			g.judge(uint64(shortAt))
		}
		g.judge(uint64(budget.Heap * shortAbove / 100))
		return shortAt, int64(g.GrowthPerS())
	}
	want := budget.StoreCache
	if cacheOutsideHeap {
		want = 0
	}
	emptyAt, emptyGrowth := judged(0)
	if fullAt, fullGrowth := judged(budget.StoreCache); fullAt-emptyAt != want || emptyGrowth != fullGrowth {
		t.Errorf("empty, it is short at %d MiB and grows by %d; full, at %d MiB and by %d", emptyAt/mib, emptyGrowth, fullAt/mib, fullGrowth)
	}
}
