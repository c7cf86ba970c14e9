package seat

import (
	"runtime"
	"slices"
	"testing"
	"time"
)

func planWithSpares(t *testing.T) *Plan {
	cores := len(allowedCores())
	if cores < 2 {
		t.Skip("seats need two cores")
	}
	before := runtime.GOMAXPROCS(cores)
	t.Cleanup(func() { runtime.GOMAXPROCS(before) })
	p := NewPlan()
	runtime.GOMAXPROCS(cores + SpareProcessors)
	p.Use(true, time.Now())
	return p
}

func TestTheShardSharesNoCoreWithTheOtherSeats(t *testing.T) {
	p := planWithSpares(t)
	runtime.LockOSThread() // To see the thread after each seat is left.
	defer runtime.UnlockOSThread()
	var cores [3][]int
	for _, role := range []Role{Shard, Door, Log} {
		s := p.Seat(role)
		if !s.Keep() {
			t.Fatalf("seat %d is not taken", role)
		}
		cores[role] = allowedCores()
		if s.Leave(); !slices.Equal(allowedCores(), p.cores) {
			t.Errorf("seat %d leaves its thread on cores %v", role, allowedCores())
		}
	}
	if !slices.Equal(slices.Concat(cores[Shard], cores[Door]), p.cores) || !slices.Equal(cores[Log], cores[Door]) {
		t.Errorf("cores %v are divided into %v", p.cores, cores)
	}
}

func TestSeatsAreLeftWhenTheSpareProcessorsGo(t *testing.T) {
	p := planWithSpares(t)
	s := p.Seat(Door)
	defer s.Leave()
	s.Keep()
	runtime.GOMAXPROCS(len(p.cores))
	if s.Keep() || s.taken {
		t.Error("it keeps a processor that the collector needs")
	}
}

func TestAThreadStaysWhereAnOperatorHasMovedIt(t *testing.T) {
	p := planWithSpares(t)
	runtime.LockOSThread() // The thread ends with the test.
	s, moved := p.Seat(Shard), p.cores[len(p.cores)-1:]
	s.Keep()
	placeThread(moved, 0)
	if s.Leave(); s.Keep() || !slices.Equal(allowedCores(), moved) {
		t.Errorf("a thread that was moved to %v is on %v", moved, allowedCores())
	}
}

func TestSeatsStayEmptyForAWhileOnSharedCores(t *testing.T) {
	p, now := &Plan{}, time.Now()
	usedAfter := func(ran, waited time.Duration) bool {
		p.judge(now, p.ran+ran, p.waited+waited)
		p.Use(true, now)
		return p.inUse.Load()
	}
	if !usedAfter(0, time.Hour) || !usedAfter(300*time.Millisecond, 50*time.Millisecond) {
		t.Error("a shard that has its core to itself loses its seat")
	}
	if usedAfter(200*time.Millisecond, 200*time.Millisecond) {
		t.Error("a shard that shares its core keeps its seat")
	}
	usedAfter(time.Second, time.Second)
	if now = now.Add(leastEmpty); usedAfter(time.Second, 0) {
		t.Error("the seat stays empty no longer the second time")
	}
	if now = now.Add(leastEmpty); !usedAfter(time.Second, 0) {
		t.Error("the seat is never tried again")
	}
}

func TestThereAreNoSeatsUnderAQuota(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(max(len(allowedCores())-1, 1)))
	p := NewPlan()
	p.Use(true, time.Now())
	if s := p.Seat(Shard); p != nil || s.Keep() {
		t.Error("a node with fewer processors than cores has seats")
	}
}
