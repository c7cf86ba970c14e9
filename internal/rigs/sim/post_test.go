package sim

import "testing"

func TestSeedsWithComplaints(t *testing.T) {
	t.Parallel()
	seen := map[string]int{"complaint: an assumed mail came 0 times": 0, "complaint: an assumed mail came 1 times": 0, "complaint: a mail left out": 0, "complaint: a person was asked": 0}
	for seed := uint64(firstSeedWithComplaints); seed < firstSeedWithComplaints+10; seed++ {
		r := Run(seed, Options{})
		if r.Failure != nil {
			t.Fatal(Explain(seed, Options{}, 40))
		}
		for event := range seen {
			seen[event] += r.Counts[event]
		}
	}
	for event, times := range seen {
		if times == 0 {
			t.Errorf("no seed had %q", event)
		}
	}
}
