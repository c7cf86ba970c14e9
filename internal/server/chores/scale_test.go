package chores_test

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/ledger"
)

// A bound that grows is taken in over several ticks. No check may claim meanwhile that it has passed.
func TestNoCheckOfAGreatBacklogIsMarkedByABoundThatHasGrown(t *testing.T) {
	w := small(t, bounded(1000))
	w.settings.StormControlOff, w.settings.BatchSize = true, 1000
	w.doubt(20_000)
	w.run(2 * time.Second)
	w.settings.LateCallBoundMs = new(uint32(60_000))
	w.newOwner()
	checks := 0
	w.workers(8, func(batch []*v1.Chore) {
		for _, chore := range batch {
			checks++
			if marks(chore).PastBound {
				t.Fatalf("%s is marked after %v", chore.Id, w.now)
			}
			w.settle(chore, exists)
		}
	})
	w.run(5 * time.Second)
	if checks != 20_000 {
		t.Errorf("%d checks", checks)
	}
}

func TestOneTickHandsOutOnlyPartOfAGreatBacklog(t *testing.T) {
	w := small(t, &v1.SetProviderRequest{StormControlOff: true, BatchSize: 100})
	w.doubt(10_000)
	w.run(2 * time.Second)
	w.queue.Yield(w.now + 5*ms)
	checks := 0
	w.workers(200, func(batch []*v1.Chore) { checks += len(batch) })
	w.parked, w.trackers[0] = nil, nil
	queue := w.queue
	w.queue = nil // so that no worker polls again
	queue.Tick(w.now + 10*ms)
	w.run(2 * ms)
	if checks == 0 || checks > 1000 {
		t.Errorf("one tick hands out %d checks", checks)
	}
}

// BenchmarkLongestStep follows 100,000 doubts of one partition from a change of leader, past their
// bound and a change of it, until 32 workers have checked them all.
func BenchmarkLongestStep(b *testing.B) {
	for b.Loop() {
		w := small(b, bounded(2000))
		w.settings.Capacity = 5000
		w.doubt(100_000)
		began := time.Now()
		w.trackers[0] = chores.NewTracker(0, 9, w)
		for _, c := range w.all {
			w.trackers[0].Moved(w.now, w.unixMs(), c.task(), ledger.ClaimView{Token: c.Token, Provider: c.Provider, State: c.State})
		}
		b.ReportMetric(time.Since(began).Seconds()*1000, "replay-ms")

		var longest time.Duration
		run := func(d time.Duration) {
			for range d / ms {
				began := time.Now()
				w.run(ms)
				longest = max(longest, time.Since(began))
			}
		}
		run(5 * time.Second)
		w.settings.LateCallBoundMs = new(uint32(1000))
		run(3 * time.Second)
		w.workers(32, func(batch []*v1.Chore) { w.settle(batch[0], barred) })
		run(20 * time.Second)
		b.ReportMetric(longest.Seconds()*1000, "longest-ms")
	}
}

func TestAProviderThatAnswersAtOnceDoesNotFloodTheLedger(t *testing.T) {
	for _, batchSize := range []uint32{1, 100} {
		w := newWorld(t, 1, 12, &v1.SetProviderRequest{Capacity: 10_000, BatchSize: batchSize})
		checks := 0
		w.workers(256, func(batch []*v1.Chore) {
			for _, chore := range batch {
				checks++
				w.settle(chore, barred)
			}
		})
		w.doubt(20_000)
		w.run(2 * time.Second)
		if checks < 8000 || checks > 10_200 {
			t.Errorf("%d checks in 2 s, in batches of %d", checks, batchSize)
		}
	}
}

func TestChoresGoFasterOnlyWhileTheLedgerHasRoom(t *testing.T) {
	w := newWorld(t, 1, 12, &v1.SetProviderRequest{Capacity: 10_000, BatchSize: 100})
	checks := 0
	w.workers(256, func(batch []*v1.Chore) {
		for _, chore := range batch {
			checks++
			w.settle(chore, barred)
		}
	})
	w.doubt(30_000)
	w.run(time.Second)
	inASecond := func(hasRoom bool) int {
		w.queue.SetLedgerHasRoom(hasRoom)
		before := checks
		w.run(time.Second)
		return checks - before
	}
	if fast, slow := inASecond(true), inASecond(false); fast < 10_000 || fast > 12_500 || slow > 5500 {
		t.Errorf("%d checks a second with room, and %d without", fast, slow)
	}
}
