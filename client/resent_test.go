package client_test

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/localcluster/clustertest"
)

// A retry that looks up what stands names its own change as the base. If the answer is lost, the
// request is sent again, and must be handed that change again.
func TestAResentRepeatChangesNothing(t *testing.T) {
	t.Parallel()
	addrs := clustertest.Start(t, 1).Addrs()
	for name, policy := range map[string]client.Policy{"swap": client.Swap, "replace": client.Replace} {
		t.Run(name, func(t *testing.T) {
			tr := newTrip(t, client.Options{Addrs: addrs})
			move := tr.a.stay(5, 8)
			move.Request, move.IfDiffers = []byte("May"), policy
			move.Replaces = tr.alone("book", tr.a.stay(1, 4)).Token
			moved := tr.perform(tr.begin(tr.step("move")), move)

			move.Replaces = moved.Token
			equal(tr, "the retry is handed its change", tr.perform(tr.begin(tr.step("move")), move).Existed, true)
			claims := tr.where(func(e client.TraceEvent) bool { return e.Op.GetClaim() != nil })
			again, err := tr.client.Do(tr.ctx, claims[len(claims)-1].Op)
			must(tr, err)
			equal(tr, "the effect that its copy gets", again.GetClaim().Claim.Token, moved.Token)
			equal(tr, "its state", again.GetClaim().Claim.State, v1.ClaimState_CLAIM_STATE_COMMITTED)
		})
	}
}

func TestALateCopyOfAReplacementThatTheGateRefusedCancelsNothing(t *testing.T) {
	t.Parallel()
	tr := newTrip(t, client.Options{Addrs: clustertest.Start(t, 1).Addrs()})
	tr.alone("book", tr.a.stay(1, 4))
	inDoubt := tr.crash(tr.step("other"), tr.opaque.stay(5, 8), false)
	must(tr, tr.begin(tr.step("other")).Release(tr.ctx))

	step, change := tr.step("change"), tr.b.stay(1, 4)
	step.Patience, change.IfDiffers = client.NoWait, client.Replace
	_, err := tr.begin(step).Perform(tr.ctx, change)
	wantErr(tr, err, client.ErrUnresolved)
	_, err = tr.client.Settle(tr.ctx, tr.task, inDoubt, client.Finding{Outcome: client.Barred}, "it was never sent")
	must(tr, err)
	late := tr.where(func(e client.TraceEvent) bool { return e.Op.GetClaim().GetProvider() == tr.b.name })[0]
	_, err = tr.client.Do(tr.ctx, late.Op)
	wantErr(tr, err, client.ErrConflict)
	equal(tr, "rooms", tr.a.rooms(), 1)
}
