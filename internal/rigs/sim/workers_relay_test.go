package sim

import "testing"

func TestSeedsWithRelays(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for r := range Sweep(firstSeedWithRelays, 60, Options{}) {
		if r.Failure != nil {
			t.Fatal(Explain(r.Seed, Options{}, 40))
		}
		for what, n := range r.Counts {
			counts[what] += n
		}
	}
	for _, what := range []string{
		"fault: a relay is killed", "fault: a relay is frozen", "relay: shed new work", "relay: held a renewal",
		"relay: joined a renewal's 2 parts", "relay: left a straggler out", "relay: sent what its worker had given up",
	} {
		if counts[what] == 0 {
			t.Errorf("this never happened: %s", what)
		}
	}
}
