package sim

import "testing"

func TestSeedsWithCrowds(t *testing.T) {
	t.Parallel()
	shed, runs := 0, 0
	for seed := uint64(firstCrowdedSeed); runs < 25; seed++ {
		if !hasCrowds(seed) {
			continue
		}
		r := Run(seed, Options{})
		if r.Failure != nil {
			t.Fatal(Explain(seed, Options{}, 40))
		}
		shed += r.Counts["crowd: shed"]
		runs++
	}
	if shed == 0 {
		t.Error("nothing was ever shed")
	}
}

// In these a node sends a crowd's calls back for seconds, since it does not lead.
func TestCallsThatKeepComingBackFloodNoLink(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{73006591, 73078495} {
		if Run(seed, Options{}).Failure != nil {
			t.Error(Explain(seed, Options{}, 40))
		}
	}
}
