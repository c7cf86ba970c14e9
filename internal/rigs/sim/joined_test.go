package sim

import "testing"

func TestSeedsWithStepsOfOneCall(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for r := range Sweep(firstJoinedSeed, *seeds/4, Options{}) {
		if r.Failure != nil {
			t.Fatal(Explain(r.Seed, Options{}, 40))
		}
		for what, n := range r.Counts {
			counts[what] += n
		}
	}
	for _, what := range []string{"a claim is left out", "a step ends with its commit", "an agent stops before it reads its token", "a decision rides on a Finish"} {
		if counts["joined: "+what] == 0 {
			t.Errorf("in no seed: %s", what)
		}
	}
}
