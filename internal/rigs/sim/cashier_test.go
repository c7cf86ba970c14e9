package sim

import "testing"

func TestSeedsWithBills(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for r := range Sweep(firstSeedWithBills, *seeds/4, Options{}) {
		if r.Failure != nil {
			t.Fatal(Explain(r.Seed, Options{}, 40))
		}
		for what, n := range r.Counts {
			counts[what] += n
		}
	}
	for _, what := range []string{
		"PURPOSE_HOLD", "PURPOSE_CAPTURE", "PURPOSE_RELEASE", "PURPOSE_REFUND", "a refund handed to another chat",
		"a refund failed", "a refund by hand", "audited, and listed: false", "audited, and listed: true",
	} {
		if counts["bill: "+what] == 0 {
			t.Errorf("this never happened: %s", what)
		}
	}
}
