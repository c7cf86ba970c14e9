package sim

import (
	"testing"
	"time"
)

func TestSeedsWithAFerry(t *testing.T) {
	t.Parallel()
	refused := 0
	for seed := uint64(firstFerrySeed); seed < firstFerrySeed+4; seed++ {
		r := Run(seed, Options{})
		if r.Failure != nil {
			t.Fatal(Explain(seed, Options{}, 40))
		}
		refused += r.Counts["ferry: a claim is refused"]
	}
	if refused == 0 {
		t.Error("no claim was refused")
	}
}

func TestAnOutageLeavesFewClaimsInDoubtAndItsBacklogEnds(t *testing.T) {
	t.Parallel()
	take(t, 0, set(3, 3, 1), func(s scene) {
		f := s.runFerry(600, 12*time.Second)
		s.sleep(f.backAt - s.now)
		s.expect(f.failedCalls < 180, "%d calls went to a provider that was down", f.failedCalls)
		s.demand(15*time.Second, s.unfinishedWork)
	})
}

func TestALeaderHandsAnOutageOver(t *testing.T) {
	t.Parallel()
	take(t, 0, set(3, 3, 1), func(s scene) {
		f := s.runFerry(400, 8*time.Second)
		s.sleep(2 * time.Second)
		leader, _, _ := s.trio()
		before := f.failedCalls
		leader.terminate()
		s.sleep(3 * time.Second)
		s.expect(f.failedCalls < before+10, "%d more calls went to a provider that was down", f.failedCalls-before)
	})
}
