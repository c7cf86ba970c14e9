package sim

import "testing"

func TestSeedsWithKeys(t *testing.T) {
	t.Parallel()
	denied, audited := 0, 0
	for r := range Sweep(firstSeedWithKeys, *seeds/6, Options{}) {
		if r.Failure != nil {
			t.Fatal(Explain(r.Seed, Options{}, 40))
		}
		denied, audited = denied+r.Counts["keys: an intruder denied"], audited+r.Counts["keys: an event audited"]
	}
	if denied == 0 || audited == 0 {
		t.Errorf("%d requests were denied, and %d events audited", denied, audited)
	}
}
