package sim

import (
	"slices"
	"testing"
	"time"

	"intentledger/internal/server/directory"
)

const idlePeriod = 20 * time.Second

// idleTrip lets the promises expect its close. They fail if any other task is closed.
func (s scene) idleTrip(group uint32) *trip {
	t := s.tripIn(group)
	s.book(t)
	record := s.promises.task(t.task)
	record.asked = append(record.asked, closeByPeriod)
	return t
}

func TestANamespacesPeriodClosesItsIdleTasksThroughCrashes(t *testing.T) {
	play(t, set(3, 3, 2), func(s scene) {
		s.setRetention(idlePeriod, 0)
		idle, busy := []*trip{s.idleTrip(1), s.idleTrip(1), s.idleTrip(2)}, s.tripIn(1)
		isOpen := func(t *trip) bool { return s.describe(t) == nil }
		for began := s.now; slices.ContainsFunc(idle, isOpen); s.sleep(3 * time.Second) {
			s.expect(s.now-began < 3*idlePeriod, "an idle task is still open")
			s.expect(isOpen(idle[2]) || s.now-began > idlePeriod-time.Second, "a task is closed after %v", s.now-began)
			s.book(busy)
			m := pick(s.dice, s.machines...)
			m.cutPower()
			m.start()
		}
		s.expect(isOpen(busy) && s.describe(idle[0]).ShrunkAtMs != 0, "the wrong task has shrunk")
	})
}

func TestAPartitionThatCannotHearThatThePeriodHasEndedErasesNothing(t *testing.T) {
	play(t, set(6, 3, 6), func(s scene) {
		group := s.farPartition()
		kept := s.tripIn(group)
		s.book(kept)
		s.setRetention(idlePeriod, 0)
		s.sleep(2 * time.Second)
		mend := s.part(s.holders(directory.Group)...)
		s.setRetention(0, 1)
		s.sleep(2 * idlePeriod)
		mend()
		s.sleep(10 * time.Second)
		s.expect(s.describe(kept) == nil, "it is closed")
	})
}

func TestSeedsWithARetentionPeriod(t *testing.T) {
	t.Parallel()
	closed := 0
	for r := range Sweep(firstSeedWithRetention, *seeds/4, Options{}) {
		if r.Failure != nil {
			t.Fatal(Explain(r.Seed, Options{}, 40))
		}
		closed += r.Counts["closed: by the namespace's period"]
	}
	if closed == 0 {
		t.Error("the period closed no task")
	}
}
