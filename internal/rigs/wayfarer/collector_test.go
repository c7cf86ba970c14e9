package wayfarer

import (
	"runtime/debug"
	"testing"
	"time"

	"intentledger/internal/rigs/wayfarer/workload"
)

func TestTheGeneratorCollectsBeforeAWindowThatBeginsInTheWarmUp(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	w := &workload.Workload{Warmup: 30 * time.Second, Duration: 76 * time.Second, Events: []workload.Event{{At: 45 * time.Second}}}
	if at := newCollector(w, 1).planned; at <= 0 || at >= 15*time.Second {
		t.Errorf("it collects at %v", at)
	}
}

func TestTheGeneratorDoesNotCollectIfTheWholeRunFitsItsRoom(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	w := &workload.Workload{Warmup: 35 * time.Second, Duration: 65 * time.Second, EffectsPerS: 100}
	if c := newCollector(w, 1); c.planned > 0 || c.room < 65*100*garbagePerEffect {
		t.Errorf("it collects at %v, and has room for %d bytes", c.planned, c.room)
	}
}

func TestTheGeneratorTakesMoreRoomOnlyAfterALongCollection(t *testing.T) {
	c := &collector{room: mostRoom, limit: mostRoom, share: 3 * mostRoom}
	if c.grow(300*time.Millisecond, 1<<30); c.room != mostRoom {
		t.Errorf("after a short one it takes %d GiB", c.room>>30)
	}
	if c.grow(2*time.Second, 1<<30); c.room != c.share {
		t.Errorf("after a long one it takes %d GiB", c.room>>30)
	}
}
