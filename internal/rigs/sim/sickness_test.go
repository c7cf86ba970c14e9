package sim

import (
	"slices"
	"testing"
	"time"

	"intentledger/internal/server/peers"
)

func TestSeedsWithSickNodes(t *testing.T) {
	t.Parallel()
	verdicts := 0
	for r := range Sweep(firstSeedWithSickness, *seeds/6, Options{}) {
		if r.Failure != nil {
			t.Fatal(Explain(r.Seed, Options{}, 40))
		}
		verdicts += r.Counts["log: this node is sick, and hands its leaderships over"]
	}
	if verdicts == 0 {
		t.Error("no node was found sick")
	}
}

func (w *steady) ledBy(m *machine) (groups int) {
	return len(slices.DeleteFunc(w.leaders(), func(leader *machine) bool { return leader != m }))
}

// returnsOneAtATime follows a machine until it leads so many groups.
func (w *steady) returnsOneAtATime(m *machine, groups int, within, apart time.Duration) {
	last, until := -apart, w.now+within
	for led := 0; led < groups; w.sleep(10 * ms) {
		w.expect(w.now < until, "it leads only %d", led)
		if w.ledBy(m) > led {
			w.expect(w.now-last >= apart, "a leadership followed the last after %v", w.now-last)
			led, last = led+1, w.now
		}
	}
}

func TestASickNodeHandsOverSendsItsClientsAwayAndReturnsOnTrial(t *testing.T) {
	for cause, each := range map[peers.Cause]struct {
		begin  sickness
		within time.Duration
	}{
		peers.Processor: {func(m *machine) func() { return m.limitCPU(0.3) }, 2 * time.Second},
		peers.Loss:      {func(m *machine) func() { return m.spoilLinks(0.05, 0) }, 3 * time.Second},
		peers.RoundTrip: {func(m *machine) func() { return m.spoilLinks(0, 10*ms) }, 8 * time.Second},
	} {
		t.Run(cause.String(), func(t *testing.T) {
			t.Parallel()
			take(t, 1, set(3, 3, 6), func(s scene) {
				w, sick := writeSteadily(s, 6), pick(s.dice, s.machines...)
				s.sleep(time.Second)
				mend := each.begin(sick)
				w.leadersLeave(sick, each.within)
				s.sleep(1500 * ms)
				w.leadersStay(6 * time.Second)
				s.expect(s.vitals(sick).Sick[cause] && sick.process.node.Dismissals() > 0, "it names no cause, or keeps its clients")
				for _, well := range s.others(sick) {
					s.expect(w.ledBy(well) == 3 && well.process.node.Dismissals() == 0, "%v leads %d, or was found sick", well, w.ledBy(well))
				}
				mend()
				w.returnsOneAtATime(sick, 2, time.Minute, 1500*ms)
				w.stop()
			})
		})
	}
}

func TestALossyNodeWhoseHandOversDoNotArriveIsVotedOut(t *testing.T) {
	t.Parallel()
	take(t, 1, set(3, 3, 6), func(s scene) {
		w, sick := writeSteadily(s, 6), pick(s.dice, s.machines...)
		s.sleep(time.Second)
		mend := sick.spoilLinks(0.1, 0)
		s.within(3*time.Second, "it is nearly found sick", func() bool { return s.vitals(sick).HeldUp[peers.Loss].Ratio() > 0.02 })
		each(s.others(sick), func(well *machine) { s.link(sick, well).stalled = true })
		w.leadersLeave(sick, 2*time.Second)
		each(s.others(sick), func(well *machine) { s.link(sick, well).stalled = false })
		mend()
		w.stop()
	})
}

func TestNoLeaderMovesForWhatAllNodesSufferOrForOneBadLink(t *testing.T) {
	for name, begin := range map[string]func(s scene) (mends []func()){
		"all lose packets": func(s scene) (mends []func()) {
			each(s.machines, func(m *machine) { mends = append(mends, m.spoilLinks(0.02, 0)) })
			return mends
		},
		"all are short of CPU": func(s scene) (mends []func()) {
			each(s.machines, func(m *machine) { mends = append(mends, m.limitCPU(0.5)) })
			return mends
		},
		"one link is slow": func(s scene) []func() {
			mend := s.machines[0].spoilLinks(0, 0)
			s.link(s.machines[0], s.machines[1]).extra = 20 * ms
			return []func(){mend}
		},
		"a disk stalls": func(s scene) []func() { return []func(){s.machines[0].stallDisk(250*ms, 2*time.Second)} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			take(t, 1, set(3, 3, 3), func(s scene) {
				w, mends := writeSteadily(s, 3), begin(s)
				w.leadersStay(10 * time.Second)
				for _, mend := range mends {
					mend()
				}
				w.stop()
			})
		})
	}
}

func TestARestartedNodeTakesItsLeadershipsBackOneAtATime(t *testing.T) {
	t.Parallel()
	take(t, 1, set(3, 3, 12), func(s scene) {
		w, away := &steady{scene: s, partitions: 12}, pick(s.dice, s.machines...)
		away.kill()
		s.sleep(time.Second)
		away.start()
		w.returnsOneAtATime(away, 4, 10*time.Second, 600*ms)
	})
}
