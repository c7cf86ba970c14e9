package sim

import "testing"

func TestSeedsWithKeys(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for r := range Sweep(firstSeedWithKeys, *seeds/6, Options{}) {
		if r.Failure != nil {
			t.Fatal(Explain(r.Seed, Options{}, 40))
		}
		for what, n := range r.Counts {
			counts[what] += n
		}
	}
	for _, what := range []string{
		"keys: an intruder denied", "keys: an event audited", "feed: an entry audited", "feed: REPLAY_REASON_EXPIRED", "feed: REPLAY_REASON_RESTORED",
	} {
		if counts[what] == 0 {
			t.Errorf("this never happened: %s", what)
		}
	}
}
