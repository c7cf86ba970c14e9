package partition

import (
	"fmt"
	"testing"
	"time"

	"intentledger/internal/server/ledger"
)

// finish runs a job, and counts its steps.
func finish(step func() (done bool)) (steps int) {
	for steps = 1; !step(); steps++ {
	}
	return steps
}

func TestTheRoomOfTasksThatWentIdleIsKeptForAWhile(t *testing.T) {
	c := cache{env: &ledger.Env{}, index: index{byHash: map[uint64]*entry{}}}
	for i := range 1000 {
		c.changed(c.fetch(ledger.Key{Name: fmt.Sprint(i)}, true))
	}
	if got := c.fewerBusy(0); got != 0 {
		t.Fatalf("all are busy, and there is room for %d", got)
	}
	c.beginSave(nil) // They are empty, so nothing is written.
	finish(c.saveStep)
	c.saved()
	if got := c.fewerBusy(0); got != 1000 {
		t.Fatalf("1000 went idle, and there is room for %d", got)
	}
	c.evict(0, func(ledger.Key) bool { return false })
	for second, last := 1, 1000; last > 0; second++ {
		last = c.fewerBusy(time.Duration(second) * time.Second)
		if second <= 10 && last < 800 || second > 300 {
			t.Fatalf("after %d s there is room for %d", second, last)
		}
	}
}
