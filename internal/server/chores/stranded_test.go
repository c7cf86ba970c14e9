package chores_test

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/wire"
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

func TestAStandInGivesNewerWorkersTimeToShowThemselves(t *testing.T) {
	const now = time.Hour
	queue := chores.NewQueue(1, now, func() *v1.SetProviderRequest { return &v1.SetProviderRequest{} }, func() int64 { return 0 })
	queue.ExpectNewerWorkers(0) // Its partition has led for long.
	queue.AwaitWorkers(now)
	claim := &v1.Claim{Token: "room", Pending: true, SearchOnly: true}
	queue.Announce(now, &wire.Announcement{Partition: 1, Seq: 1, Offers: []*wire.Offer{{Token: "room", Claim: claim}}})
	finding := &v1.Finding{Token: "room", Outcome: exists}
	queue.Poll(now, 0, &v1.PollChoresRequest{}, func(r *v1.PollChoresResponse) { finding.ChoreId = r.Chores[0].Id })
	if !chores.Settlement(finding).Finding.Pending {
		t.Error("an old worker's EXISTS is final")
	}
}
