package chores_test

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

func TestAChoreWhosePartitionIsDownGivesUpItsPlace(t *testing.T) {
	for name, isDown := range map[string]bool{"down": true, "up": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 2, &v1.SetProviderRequest{MaxChecks: 1})
			w.grant(0, inDoubt)
			slow := w.one()
			if isDown {
				w.trackers[0] = nil
			}
			other := w.grant(1, inDoubt)
			for range 20 {
				w.run(time.Second)
				w.working(slow)
			}
			if !isDown {
				w.none("the slow chore still has the only place")
			} else if got := w.one(); got.Claim.Token != other.Token {
				t.Errorf("%v is handed out", got)
			}
		})
	}
}

func TestAClaimThatIsResolvedOtherwiseStrandsNoBatch(t *testing.T) {
	w := newWorld(t, 1, 2, &v1.SetProviderRequest{MaxChecks: 1, BatchSize: 2})
	reported := w.grant(0, inDoubt)
	w.grant(1, inDoubt)
	w.run(time.Second)
	batch := w.take()
	if len(batch) != 2 {
		t.Fatalf("the batch is %v", batch)
	}
	w.move(reported, v1.ClaimState_CLAIM_STATE_FOUND)
	for range 20 {
		w.run(time.Second)
		w.working(batch...)
	}
	w.none("its worker still has the other check")
}
