package chores_test

import (
	"maps"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

func TestAWorkerAttendsItsQueueBetweenTwoBatches(t *testing.T) {
	w := small(t, &v1.SetProviderRequest{})
	w.doubt(2)
	w.run(50 * ms)
	if w.queue.Attended(w.now) {
		t.Error("the queue is attended before any worker has come")
	}
	w.settle(w.one(), exists)
	w.run(time.Second)
	if _, out, _ := w.queue.Status(); out > 0 || !w.queue.Attended(w.now) {
		t.Errorf("a second after a batch, %d are out, and the queue is attended: %v", out, w.queue.Attended(w.now))
	}
	if w.queue.Attended(w.now + time.Minute) {
		t.Error("the queue is attended a minute after its last batch")
	}
}

func TestFailedCallsAreCountedLongBeforeAnOutage(t *testing.T) {
	c := newCallers()
	for _, then := range []struct {
		end    v1.ClaimState
		failed bool
		want   int
	}{{inDoubt, false, 0}, {inDoubt, true, 10}, {committed, false, 0}} { // The first ten have only lost their workers.
		c.run(10*ms, func() { c.call(ms, then.end, then.failed) })
		c.run(10*ms, func() {})
		if got := maps.Collect(c.tracker.FailedCalls())[airline]; got != then.want || c.inOutage() {
			t.Errorf("%d failed calls are counted, want %d", got, then.want)
		}
	}
}
