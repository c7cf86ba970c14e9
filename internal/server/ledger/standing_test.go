package ledger_test

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

func TestTheVersionOfWhatStandsIgnoresNotesOfTime(t *testing.T) {
	t.Parallel()
	s := newScript(newReplica(t, nil))
	version := func(lines string) uint64 {
		s.lastAnswer(lines)
		return s.must(&v1.GetStandingRequest{Task: key.Name}).GetGetStanding().Version
	}
	before := version("begin s a; claim s/1 A room; commit s/1 A receipt=r; claim s/1 B seat; release s/1")
	if after := version("finding B UNKNOWN waited=2000; finding B UNKNOWN waited=4000"); after != before {
		t.Errorf("notes of time take the version from %d to %d", before, after)
	}
	if version("finding A EXISTS manual note=wrong corrects=r receipt=other; finding B UNKNOWN waited=6000") == before {
		t.Error("a correction between two notes leaves the version as it was")
	}
}
