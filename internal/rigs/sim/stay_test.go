package sim

import "testing"

func TestSeedsWithStays(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for r := range Sweep(firstSeedWithStays, *seeds/4, Options{}) {
		if r.Failure != nil {
			t.Fatal(Explain(r.Seed, Options{}, 40))
		}
		for what, n := range r.Counts {
			counts[what] += n
		}
	}
	for _, what := range []string{
		"PURPOSE_BOOK as SUCCESSION_SWAP", "PURPOSE_BOOK as SUCCESSION_REPLACE", "PURPOSE_ADD as SUCCESSION_AMEND", "PURPOSE_REFUND as SUCCESSION_AMEND",
		"OVER_BUDGET, which may pass: false", "CONFLICT, which may pass: false", "CONFLICT, which may pass: true",
		"a price rose before its call", "a room imported", "a tombstone recounted", "recounted after a restore",
	} {
		if counts["stay: "+what] == 0 {
			t.Errorf("this never happened: %s", what)
		}
	}
}
