package ledger_test

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

func TestATaskWithItsOwnPeriodStaysUntilItHasGivenItsLockerBack(t *testing.T) {
	checkSlotIsGivenBack(t, &v1.Intent{Kind: "locker", Subject: "7"})
}

func checkSlotIsGivenBack(t *testing.T, intent *v1.Intent) {
	r := newReplica(t, nil)
	claim := &v1.ClaimRequest{Attempt: r.begin("s", "a").Attempt, ClaimId: "c", Intent: intent, Provider: "p", Exclusive: true}
	r.env.Accounts.Answer = &ledger.AccountAnswer{Asks: r.Apply(command(t, claim), r.nowMs, true).Asks}
	r.must(&v1.CommitRequest{Attempt: claim.Attempt, Token: r.must(claim).GetClaim().Claim.Token, Finish: true})
	for _, released := range []bool{false, true} {
		r.must(&v1.CloseTaskRequest{Task: key.Name, RetentionMs: 1000, ReleaseAccounts: released})
		announced := r.Describe().Closure.ShrinksAtMs != 0
		r.nowMs += 1000
		if r.must(upkeep); announced != released || r.Shrunk() != released {
			t.Fatalf("released: %v, announced: %v, and then %v", released, announced, r.Describe())
		}
	}
}
