package partition

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/core"
	"intentledger/internal/server/wire"
)

// The large task has an archive, which must be written anew.
func TestAViolationIsRefusedAndListedAndThePartitionGoesOn(t *testing.T) {
	for name, steps := range map[string]int{"small": 1, "large": 1200} {
		t.Run(name, func(t *testing.T) { violateAfter(newGroup(t), steps) })
	}
}

func violateAfter(g *group, steps int) {
	claim := func(a *v1.Attempt) *v1.ClaimRequest {
		return &v1.ClaimRequest{Attempt: a, ClaimId: "c", Provider: "hotels", Intent: &v1.Intent{Kind: "room", Subject: a.Step}}
	}
	commit := func(a *v1.Attempt) *v1.CommitRequest {
		return &v1.CommitRequest{Attempt: a, Token: g.do(claim(a)).GetClaim().Claim.Token, Finish: true}
	}
	for range steps {
		g.do(commit(g.begin("trip", g.unique(), time.Minute)))
	}
	last := commit(g.begin("trip", "last", time.Minute))
	g.emptyCaches()

	// The Commit records its facts, and the planted bug then moves its claim again.
	g.plantedBug = func(c *wire.Command) {
		if c.GetOp().GetCommit() != nil {
			panic(new(core.Move{Claim: core.Claim{State: core.Void}, To: core.Committed, By: core.Provider}).Check())
		}
	}
	refused, beside := g.send(last), g.send(g.beginning("another", "book", time.Minute))
	g.await(beside)
	if g.until("the commit is answered", refused.answered); refused.result.GetError().GetRefusal().GetReason() != v1.Reason_REASON_CONFLICT || g.ruleFaults != 1 {
		g.t.Fatalf("it is answered %v, and %d faults are counted", refused.result, g.ruleFaults)
	}
	g.plantedBug = nil
	if page := g.leader().partition.lead.listStuck(namespace, &wire.WaitingQuery{Limit: 10}); len(page.Waiters) != 1 || page.Waiters[0].Claim.Claim.Task != "trip" {
		g.t.Errorf("the waiting claims are %v", page)
	}
	if fenced := g.do(&v1.RenewRequest{Attempts: []*v1.Attempt{last.Attempt}}).GetRenew().Fenced; len(fenced) > 0 {
		g.t.Error("the attempt has lost its lease")
	}

	g.emptyCaches()
	g.do(last)
	g.run(time.Minute) // For a checkpoint.
	key := ledger.Key{Namespace: namespace, Name: "trip"}
	want := g.leader().partition.tasks.Get(key).Task.Digest()
	for _, m := range g.members {
		stored := ledger.Open(&ledger.Env{Cluster: "cluster", Store: m.disk.State.Group(1)}, key)
		effects := stored.Read(wire.OpOf(&v1.ListEffectsRequest{Task: "trip", Limit: 10_000})).GetListEffects().GetEffects()
		if stored.Digest() != want || len(effects) != steps+1 {
			g.t.Errorf("member %d has stored another task, with %d effects", m.id, len(effects))
		}
	}
}
