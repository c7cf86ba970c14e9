package chores_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

// weighClaims weighs the whole heap, so its callers are not parallel.
func weighClaims(t *testing.T, view ledger.ClaimView) {
	const claims, mostMiB = 500_000, 64
	liveMiB := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc >> 20)
	}
	c := newCallers()
	before := liveMiB()
	for i := range claims {
		view.Token, view.Provider = fmt.Sprintf("%032x", i), airline.Name
		c.tracker.Moved(0, 0, ledger.Key{Name: fmt.Sprint("trip-", i)}, view)
	}
	c.run(10*time.Second, func() {}) // They all fall due, and no worker takes them.
	if took := liveMiB() - before; took > mostMiB {
		t.Errorf("%d claims take %d MiB at their leader", claims, took)
	}
	runtime.KeepAlive(c)
}

func TestWatchedClaimsTakeLittleMemory(t *testing.T) {
	weighClaims(t, ledger.ClaimView{State: void, Watched: true})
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
