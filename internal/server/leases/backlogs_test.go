package leases

import (
	"testing"
	"time"

	"intentledger/internal/server/peers"
)

func TestABacklogOutlastsItsNodesLastWordButNotForLong(t *testing.T) {
	var b Backlogs
	if b.Note(time.Minute, peers.Health{Stalled: true}, 10); b.Any(time.Minute) {
		t.Error("a stall in an idle cluster is a backlog")
	}
	for _, said := range []peers.Health{{Strained: true}, {Stalled: true}} {
		b = Backlogs{}
		if b.Note(time.Minute, said, 5000); !b.Any(time.Minute+5*time.Second) || b.Any(time.Minute+7*time.Second) {
			t.Errorf("after %+v at 60 s, the backlog lasts until %v", said, b.until)
		}
	}
}
