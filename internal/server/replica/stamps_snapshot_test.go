package replica

import "testing"

func TestStampsFromBeforeASnapshotAreNotSaved(t *testing.T) {
	runs := stampRuns{{stamp: 7, first: 90, last: 100}}
	if runs.save(nil, 228, 230); len(runs) > 0 { // A write to the nil batch would panic.
		t.Errorf("%v are left", runs)
	}
}
