package ledger_test

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

func TestATaskWithItsOwnPeriodStaysUntilItCanGiveItsSlotBack(t *testing.T) {
	for kind, span := range map[string]*v1.Span{"locker": nil, "seats": {From: 3, To: 5}, "lodging": {From: 22_037, To: 22_040}} {
		r := newReplica(t, nil)
		claim := &v1.ClaimRequest{Attempt: r.begin("s", "a").Attempt, ClaimId: "c", Intent: &v1.Intent{Kind: kind, Subject: "7", Span: span}, Provider: "p", Exclusive: true}
		r.env.Accounts.Answer = &ledger.AccountAnswer{Asks: r.Apply(command(t, claim), r.nowMs, true).Asks}
		token := r.must(claim).GetClaim().Claim.Token
		r.must(&v1.CommitRequest{Attempt: claim.Attempt, Token: token, Finish: true})
		r.must(&v1.CloseTaskRequest{Task: key.Name, RetentionMs: 1000})
		shrinks := func() bool {
			announced := r.Describe().Closure.ShrinksAtMs != 0
			r.nowMs += 1000
			if r.must(upkeep); announced != r.Shrunk() {
				t.Errorf("%s: the closure was wrong about its shrinking", kind)
			}
			return r.Shrunk()
		}
		if shrinks() != (kind == "lodging") {
			t.Fatalf("%s: %v", kind, r.Describe())
		}
		if r.Shrunk() {
			continue
		}
		r.must(&v1.CloseTaskRequest{Task: key.Name, RetentionMs: 1000, ReleaseAccounts: true})
		if !shrinks() {
			t.Errorf("%s stays after its slot is free: %v", kind, r.Describe())
		}
	}
}
