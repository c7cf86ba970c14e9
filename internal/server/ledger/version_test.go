package ledger_test

import (
	"strings"
	"testing"
)

// Two tasks share a past, as a restored one does with the one that was lost, and then each gets one more fact about a room.
func TestAVersionNamesNoOtherStateAfterARestore(t *testing.T) {
	t.Parallel()
	versionAfter := func(lastLine string) (before, after uint64) {
		s := newScript(newReplica(t, nil))
		for _, line := range []string{"begin s a", "claim s/1 H room amount=300", "commit s/1 H", "cancel s/1 H"} {
			s.line(strings.Fields(line))
		}
		before = s.ClaimWithVersion(s.token("H")).Version
		s.line(strings.Fields(lastLine))
		return before, s.ClaimWithVersion(s.token("H")).Version
	}
	inBackup, kept := versionAfter("finding H KEPT")
	restored, cancelled := versionAfter("finding H CANCELLED")
	if inBackup != restored || kept == cancelled || kept == inBackup {
		t.Errorf("the room had the versions %d and %d in one history, and %d and %d in the other", inBackup, kept, restored, cancelled)
	}
}
