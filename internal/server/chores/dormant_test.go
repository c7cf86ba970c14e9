package chores_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

// It weighs the whole heap, so it is not parallel.
func TestWatchedClaimsTakeLittleMemory(t *testing.T) {
	const watched, mostMiB = 500_000, 64
	liveMiB := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc >> 20)
	}
	c := newCallers()
	before := liveMiB()
	for i := range watched {
		c.tracker.Moved(0, 0, ledger.Key{Name: fmt.Sprint("trip-", i)}, ledger.ClaimView{
			Token: fmt.Sprintf("%032x", i), Provider: airline.Name, State: void, Watched: true,
		})
	}
	c.run(10*time.Second, func() {}) // They all fall due, and no worker takes them.
	if took := liveMiB() - before; took > mostMiB {
		t.Errorf("%d watched claims take %d MiB at their leader", watched, took)
	}
	runtime.KeepAlive(c)
}

func TestAWatchWhoseClaimMovesWhileItSleepsIsNotRechecked(t *testing.T) {
	w, c, times := watching(t, always(absent))
	w.run(time.Hour)
	before := len(*times)
	w.move(c, v1.ClaimState_CLAIM_STATE_DUPLICATE)
	if w.run(day); len(*times) != before {
		t.Errorf("it was rechecked %d more times", len(*times)-before)
	}
}
