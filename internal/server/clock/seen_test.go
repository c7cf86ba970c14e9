package clock

import (
	"math/rand/v2"
	"testing"
)

func keepOnly(t *testing.T, gaps int) {
	usual := maxGaps
	maxGaps = gaps
	t.Cleanup(func() { maxGaps = usual })
}

func TestNoStepsOfTheClockMakeMoreTimePassThanHas(t *testing.T) {
	keepOnly(t, 32)
	type stamp struct{ wallMs, trueMs int64 }
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		now, onlyForwards := stamp{wallMs: 1 << 40}, seed%2 == 0
		seen, stamps := advance(nil, now.wallMs, 0), []stamp{now}
		for range 3 * maxGaps {
			step := leastStepMs + rng.Int64N(100_000)
			if !onlyForwards && rng.IntN(2) == 0 {
				step = -step
			}
			now.wallMs += step
			seen = advance(seen, now.wallMs, 0)
			passed := rng.Int64N(50_000)
			now = stamp{now.wallMs + passed, now.trueMs + passed}
			seen, stamps = advance(seen, now.wallMs, passed), append(stamps, now)
			for _, s := range stamps {
				if got := PassedMs(seen, s.wallMs); got > now.trueMs-s.trueMs || len(seen.Gaps) > maxGaps {
					t.Fatalf("seed %d: %d ms have passed since %v, and %v counts %d", seed, now.trueMs-s.trueMs, s, seen, got)
				}
			}
		}
		if got := PassedMs(seen, stamps[0].wallMs); onlyForwards && got != now.trueMs {
			t.Errorf("seed %d: of %d ms, %d are counted", seed, now.trueMs, got)
		}
	}
}
