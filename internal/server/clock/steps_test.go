package clock

import (
	"math/rand/v2"
	"testing"

	"intentledger/internal/server/wire"
)

const dayMs = 24 * 3_600_000

func TestAnOutageIsNoStepUnlessItMakesUpForOne(t *testing.T) {
	steps, _ := noteSteps(nil, 100*dayMs, 0, true)
	for _, restart := range []struct{ day, skippedDays int64 }{{101, 0}, {90, 0}, {91, 1}, {102, 12}, {110, 12}} {
		steps, _ = noteSteps(steps, restart.day*dayMs, 0, true)
		if got := restart.day - PassedMs(&wire.SeenTime{NowMs: steps.NowMs, Steps: steps}, 0)/dayMs; got != restart.skippedDays {
			t.Errorf("on day %d, %d days are skipped, not %d", restart.day, got, restart.skippedDays)
		}
	}
}

func TestAStepThatIsUndoneDelaysNothing(t *testing.T) {
	steps, _ := noteSteps(nil, 100*dayMs, 0, true)
	steps, _ = noteSteps(steps, 200*dayMs, 0, false)
	ahead := steps.Skipped
	steps, _ = noteSteps(steps, 100*dayMs, 0, false)
	if steps, news := learnSteps(steps, &wire.ClockWord{Skipped: ahead}); news || len(steps.Skipped) > 0 {
		t.Errorf("%v is left", steps)
	}
}

func TestNodesComeToTheSameSteps(t *testing.T) {
	keepOnly(t, 8)
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		nodes := []*wire.ClockSteps{{NowMs: dayMs}, {NowMs: dayMs}}
		for i := range 4 * maxGaps {
			from := rng.Int64N(dayMs / 2)
			nodes[i%2].Skipped = limited(with(nodes[i%2].Skipped, from, from+10_000))
		}
		for round := range 4 {
			var news bool
			if nodes[round%2], news = learnSteps(nodes[round%2], &wire.ClockWord{Skipped: nodes[1-round%2].Skipped}); news && round == 3 {
				t.Fatalf("seed %d: they still change: %v", seed, nodes)
			}
		}
		if !nodes[0].EqualVT(nodes[1]) || len(nodes[0].Skipped) > maxGaps {
			t.Fatalf("seed %d: %v", seed, nodes)
		}
	}
}

func TestASlowClockThatIsCorrectedInPartsAddsNoTime(t *testing.T) {
	for _, days := range [][]int64{{100, 90, 99, 100}, {100, 90, 80, 90, 100}} {
		var steps *wire.ClockSteps
		for _, day := range days {
			steps, _ = noteSteps(steps, day*dayMs, 0, true)
		}
		if passed := PassedMs(&wire.SeenTime{NowMs: steps.NowMs, Steps: steps}, 90*dayMs); passed != 0 {
			t.Errorf("restarts on days %v count as %d ms", days, passed)
		}
	}
}
