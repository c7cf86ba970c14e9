package chores_test

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// freeze parks polls whose workers never run again.
func (w *world) freeze(polls int, waited time.Duration) {
	for range polls {
		w.queue.Poll(w.now, waited, &v1.PollChoresRequest{WaitMs: 20_000}, func(r *v1.PollChoresResponse) {
			if len(r.Chores) > 0 {
				w.Errorf("a frozen worker is handed %s", r.Chores[0].Id)
			}
		})
	}
}

func TestFrozenWorkersGetNoChoreAndDelayNoneByASecond(t *testing.T) {
	for _, frozen := range []int{1, 10, 1000, 16_000} {
		w := small(t, &v1.SetProviderRequest{})
		times := w.answering(always(exists))
		w.run(time.Second)
		w.freeze(frozen, 0)
		w.run(time.Second)
		w.doubt(3)
		w.run(time.Second)
		if len(*times) != 3 {
			t.Errorf("behind %d frozen polls, %d of 3 checks ran in a second", frozen, len(*times))
		}
	}
}

func TestAFrozenWorkersPollIsNotFreshAtANewOwner(t *testing.T) {
	w := small(t, &v1.SetProviderRequest{})
	w.freeze(2, 3*time.Second)
	w.doubt(1)
	w.one()
}

func TestALonePollGetsAChoreHoweverLongItHasWaited(t *testing.T) {
	w := small(t, &v1.SetProviderRequest{})
	var got []*v1.Chore
	w.queue.Poll(w.now, 0, &v1.PollChoresRequest{WaitMs: 20_000}, func(r *v1.PollChoresResponse) { got = r.Chores })
	w.run(10 * time.Second)
	w.doubt(1)
	w.run(50 * ms)
	if len(got) != 1 {
		t.Errorf("it got %v", got)
	}
}

func TestOneChoreRecallsFewOfManyIdleWorkers(t *testing.T) {
	w := small(t, &v1.SetProviderRequest{})
	answers := 0
	for range 1000 {
		w.queue.Poll(w.now, 0, &v1.PollChoresRequest{WaitMs: 20_000}, func(*v1.PollChoresResponse) { answers++ })
	}
	times := w.answering(always(exists))
	w.run(time.Second)
	w.doubt(1)
	w.run(time.Second)
	if len(*times) != 1 || answers > 0 {
		t.Errorf("%d checks ran, and %d other workers were disturbed", len(*times), answers)
	}
}
