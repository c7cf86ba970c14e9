package sim

import "testing"

func TestSeedsWithOutings(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for r := range Sweep(firstSeedWithOutings, *seeds/4, Options{}) {
		if r.Failure != nil {
			t.Fatal(Explain(r.Seed, Options{}, 40))
		}
		for what, n := range r.Counts {
			counts[what] += n
		}
	}
	for _, what := range []string{
		"a call of a turn is granted", "a call waits for its wave", "a call of a turn is WITHHELD", "a call of a turn is STALE",
		"a charge is approved", "an approval is STALE", "a yes after a no", "no finish without the paused charge", "audited",
	} {
		if counts["outing: "+what] == 0 {
			t.Errorf("this never happened: %s", what)
		}
	}
}
