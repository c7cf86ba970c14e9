package chores_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/ledger"
)

// offer makes a call in every millisecond. Each call in flight has an attempt, and takes 2 KiB of so many bytes.
func (c *callers) offer(d, lasts time.Duration, bytes int) (granted, mostInFlight int) {
	before, inFlight := c.calls, 0
	for _, views := range c.ends {
		inFlight += len(views)
	}
	c.run(d, func() {
		c.tracker.WeighPiles(c.now, max(bytes-inFlight<<11, 0), inFlight)
		if c.call(lasts, committed, false).Ms == 0 {
			inFlight++
		}
		mostInFlight = max(mostInFlight, inFlight)
		inFlight -= len(c.ends[c.now+ms])
	})
	return c.calls - before, mostInFlight
}

func TestCallsThatPileUpArePausedBeforeTheirFailureWouldFillTheMemory(t *testing.T) {
	for _, lasts := range []time.Duration{30 * time.Second, time.Hour} {
		c := newCallers()
		c.offer(10*time.Second, 200*ms, 32<<20)
		if _, most := c.offer(2*time.Minute, lasts, 32<<20); most > 9000 {
			t.Errorf("%d calls of %v were in flight", most, lasts)
		}
		if other := c.tracker.Pause(c.now, chores.Provider{Name: "rail"}); other.Ms > 0 {
			t.Errorf("another provider has the pause %+v", other)
		}
	}
}

func TestSlowCallsGoOnWhileThereIsMemory(t *testing.T) {
	if granted, _ := newCallers().offer(time.Minute, 40*time.Second, 320<<20); granted != 60_000 {
		t.Errorf("%d of 60,000 calls were granted", granted)
	}
}

func TestSlowCallsKeepTheMemoryThatThereIs(t *testing.T) {
	c := newCallers()
	c.offer(3*time.Minute, 40*time.Second, 32<<20)
	if granted, _ := c.offer(80*time.Second, 40*time.Second, 32<<20); granted < 2*3500 {
		t.Errorf("%d calls were granted in the time of two, and there is memory for 4,000 at once", granted)
	}
}

func TestPromptCallsGoOnBesideAPile(t *testing.T) {
	c := newCallers()
	c.offer(10*time.Second, 20*ms, 32<<20)
	c.run(time.Second, func() { c.call(10*ms, inDoubt, false) }) // Their workers have died.
	if granted, _ := c.offer(10*time.Second, 20*ms, 0); granted != 10_000 {
		t.Errorf("%d of 10,000 calls were granted", granted)
	}
}

func TestOneWideStepIsNoPile(t *testing.T) {
	c := newCallers()
	for i := range 5000 {
		view := ledger.ClaimView{Token: fmt.Sprint("mail-", i), Provider: airline.Name, State: v1.ClaimState_CLAIM_STATE_CLAIMED}
		c.tracker.Moved(0, 0, ledger.Key{Name: "mailing"}, view)
	}
	if c.tracker.WeighPiles(time.Minute, 0, 1); c.inOutage() {
		t.Error("its provider is paused")
	}
}

// seated makes a call in every millisecond at a provider that has 400 seats for this partition, and takes a second for each.
func seated(capacity uint32) (granted int, longest time.Duration) {
	c := newCallers()
	c.settings = &v1.SetProviderRequest{Capacity: capacity}
	var startsAt time.Duration
	c.run(time.Minute, func() {
		c.tracker.WeighPiles(c.now, 1<<40, 0)
		next := max(startsAt+time.Second/400, c.now)
		if lasts := next + time.Second - c.now; c.call(lasts, committed, false).Ms == 0 {
			startsAt, longest = next, max(longest, lasts)
		}
	})
	return c.calls, longest
}

func TestAProviderPastItsCapacityIsKeptBusyAndItsQueueStopsGrowing(t *testing.T) {
	if granted, longest := seated(4 * 400); granted < 60*400 || longest > 20*time.Second {
		t.Errorf("%d calls were granted, where it can serve 24,000, and one took %v", granted, longest)
	}
	if granted, _ := seated(0); granted != 60_000 {
		t.Errorf("with no stated capacity, %d of 60,000 calls were granted", granted)
	}
}

func TestSlowCallsWithinTheCapacityGoOn(t *testing.T) {
	c := newCallers()
	c.settings = &v1.SetProviderRequest{Capacity: 4 * 40_000}
	if granted, _ := c.offer(time.Minute, 40*time.Second, 1<<40); granted != 60_000 {
		t.Errorf("%d of 60,000 calls were granted", granted)
	}
}

func TestOneProvidersPileShieldsNoOther(t *testing.T) {
	c, rail := newCallers(), chores.Provider{Name: "rail"}
	for _, pile := range []struct {
		provider string
		calls    int
	}{{airline.Name, 3000}, {rail.Name, 1000}} {
		for i := range pile.calls {
			view := ledger.ClaimView{Token: fmt.Sprint(pile.provider, i), Provider: pile.provider, State: v1.ClaimState_CLAIM_STATE_CLAIMED}
			c.move(view)
		}
		c.now += time.Minute
		c.tracker.WeighPiles(c.now, 0, 4000)
	}
	if outages := maps.Collect(c.tracker.Outages(c.now)); len(outages) != 2 {
		t.Errorf("with no memory to spare, only these are paused: %v", outages)
	}
}
