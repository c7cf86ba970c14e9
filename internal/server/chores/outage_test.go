package chores_test

import (
	"fmt"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/ledger"
)

var airline = chores.Provider{Name: "air"}

// callers drives one Tracker. No check ever answers.
type callers struct {
	chores.Source
	settings *v1.SetProviderRequest
	tracker  *chores.Tracker
	now      time.Duration
	calls    int
	ends     map[time.Duration][]ledger.ClaimView
}

func newCallers() *callers {
	c := &callers{ends: map[time.Duration][]ledger.ClaimView{}}
	c.tracker = chores.NewTracker(1, 1, c)
	return c
}

func (c *callers) Settings(chores.Provider) *v1.SetProviderRequest { return c.settings }

func (*callers) HasReadEnough() bool { return false }

func (*callers) Partitions() int { return 4 }

func (*callers) Moving(ledger.Key, string) bool { return true }

func (*callers) Watched(ledger.Key, string) bool { return true }

func (c *callers) move(view ledger.ClaimView) {
	c.tracker.Moved(c.now, 0, ledger.Key{Name: view.Token}, view)
}

// call returns the pause, or else makes a call that ends as given.
func (c *callers) call(lasts time.Duration, end v1.ClaimState, failed bool) ledger.Pause {
	if pause := c.tracker.Pause(c.now, airline); pause.Ms > 0 {
		c.tracker.Refused(c.now, airline, 4)
		return pause
	}
	c.calls++
	view := ledger.ClaimView{Token: fmt.Sprint(c.calls), Provider: airline.Name, State: v1.ClaimState_CLAIM_STATE_CLAIMED}
	c.tracker.Granted(c.now, airline)
	c.move(view)
	view.State, view.CallFailed = end, failed
	at := (c.now + lasts).Truncate(ms)
	c.ends[at] = append(c.ends[at], view)
	return ledger.Pause{}
}

// run calls each once in every millisecond.
func (c *callers) run(d time.Duration, each func()) {
	for end := c.now + d; c.now < end; c.now += ms {
		for _, view := range c.ends[c.now] {
			c.move(view)
		}
		delete(c.ends, c.now)
		each()
		for _, sent := range c.tracker.Flush(c.now) {
			c.tracker.Answered(c.now, sent, nil)
		}
	}
}

func (c *callers) inOutage() bool {
	for range c.tracker.Outages(c.now) {
		return true
	}
	return false
}

func TestDoubtsAloneAreNoOutage(t *testing.T) {
	c := newCallers()
	c.run(time.Second, func() { c.call(10*ms, inDoubt, false) }) // Their workers have died.
	c.run(5*time.Second, func() {
		if c.calls%3 == 0 {
			c.call(10*ms, inDoubt, true)
		} else {
			c.call(10*ms, committed, false)
		}
	})
	if c.calls != 6000 {
		t.Errorf("%d of 6,000 calls were granted", c.calls)
	}
}

func TestAssumedFailuresBeginAnOutage(t *testing.T) {
	c := newCallers()
	c.run(30*time.Second, func() {
		if c.now%(10*ms) == 0 && c.call(5*ms, inDoubt, true).Ms == 0 {
			ends := c.ends[c.now+5*ms]
			assumed := ends[0]
			assumed.State, assumed.Assumed = v1.ClaimState_CLAIM_STATE_FOUND, true
			c.ends[c.now+5*ms] = append(ends, assumed)
		}
	})
	if !c.inOutage() || c.calls > 40 {
		t.Errorf("%d of 3,000 calls were granted", c.calls)
	}
}

func TestAnOutageGrantsOnlyProbesAndItsPausesGrow(t *testing.T) {
	c := newCallers()
	var pause ledger.Pause
	fail := func() {
		if p := c.call(10*ms, inDoubt, true); p.Ms > 0 {
			pause = p
		}
	}
	if c.run(5*time.Second, fail); !pause.Held {
		t.Errorf("after 5 s the pause is %+v", pause)
	}
	if c.run(95*time.Second, fail); pause.Held || pause.Ms < 45_000 || pause.Ms > 50_000 {
		t.Errorf("after 100 s the pause is %+v", pause)
	}
	if c.calls < 150 || c.calls > 200 {
		t.Errorf("%d calls were granted", c.calls)
	}
	if other := c.tracker.Pause(c.now, chores.Provider{Name: "rail"}); other.Ms > 0 {
		t.Errorf("another provider has the pause %+v", other)
	}
}

func TestABacklogTakesWhatItsProviderCanServeAndTheOutageEnds(t *testing.T) {
	for _, test := range []struct{ before, after, gap time.Duration }{
		{100 * ms, 100 * ms, 4 * ms},
		{100 * ms, 100 * ms, 20 * ms},
		{20 * ms, 200 * ms, 4 * ms}, // It is slower for good.
	} {
		c := newCallers()
		c.run(2*time.Second, func() { c.call(test.before, committed, false) })
		c.run(10*time.Second, func() { c.call(10*ms, inDoubt, true) })
		var freeAt, queued time.Duration // It begins a call after each gap.
		serve := func() {
			start := max(freeAt, c.now)
			if c.call(start-c.now+test.after, committed, false).Ms == 0 {
				freeAt, queued = start+test.gap, max(queued, start-c.now)
			}
		}
		c.run(15*time.Second, serve)
		before := c.calls
		c.run(20*time.Second, serve)
		used := 100 * time.Duration(c.calls-before) * test.gap / (20 * time.Second)
		if used < 85 || queued > 3*test.after {
			t.Errorf("%+v: %d%% of the provider was used, and a call queued for %v", test, used, queued)
		}
		if c.run(time.Minute, func() {}); c.inOutage() {
			t.Errorf("%+v: the outage has outlasted its backlog", test)
		}
	}
}
