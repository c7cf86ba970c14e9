package ledger_test

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

func TestATaskWithItsOwnPeriodStaysUntilItHasGivenItsLockerBack(t *testing.T) {
	checkSlotIsGivenBack(t, &v1.Intent{Kind: "locker", Subject: "7"})
}

func TestATaskWithItsOwnPeriodStaysUntilItHasGivenItsSeatsBack(t *testing.T) {
	checkSlotIsGivenBack(t, seatsUpTo(5))
}

func TestAStatedUnitSaysWhetherASlotKeepsItsTask(t *testing.T) {
	for _, c := range []struct {
		to     int64
		stated *v1.KindUnit
		erased bool
	}{
		{20_000, &v1.KindUnit{Kind: "tickets", Unit: v1.SpanUnit_SPAN_UNIT_NO_TIME}, true},
		{1_800_000_000, &v1.KindUnit{Kind: "tickets", Unit: v1.SpanUnit_SPAN_UNIT_NO_TIME}, true},
		{20_000, &v1.KindUnit{Kind: "seats", Unit: v1.SpanUnit_SPAN_UNIT_NO_TIME}, false},
		{5, &v1.KindUnit{Kind: "seats", Unit: v1.SpanUnit_SPAN_UNIT_DAYS}, true},
	} {
		r := holding(t, seatsUpTo(c.to))
		r.must(&v1.CloseTaskRequest{Task: key.Name, RetentionMs: 1000})
		announced := r.Describe(c.stated).Closure.ShrinksAtMs != 0
		r.Apply(wire.ForReview(key.Namespace, &wire.Review{Kind: upkeep, SpanUnits: []*v1.KindUnit{c.stated}}), r.nowMs+1000, true)
		if announced != c.erased || r.Shrunk() != c.erased {
			t.Errorf("seats up to %d, with %v: announced: %v, erased: %v", c.to, c.stated, announced, r.Shrunk())
		}
	}
}

func seatsUpTo(end int64) *v1.Intent {
	return &v1.Intent{Kind: "seats", Subject: "LH1", Span: &v1.Span{From: end - 2, To: end}}
}

func holding(t *testing.T, intent *v1.Intent) *replica {
	r := newReplica(t, nil)
	claim := &v1.ClaimRequest{Attempt: r.begin("s", "a").Attempt, ClaimId: "c", Intent: intent, Provider: "p", Exclusive: true}
	r.env.Accounts.Answer = &ledger.AccountAnswer{Asks: r.Apply(command(t, claim), r.nowMs, true).Asks}
	r.must(&v1.CommitRequest{Attempt: claim.Attempt, Token: r.must(claim).GetClaim().Claim.Token, Finish: true})
	return r
}

func checkSlotIsGivenBack(t *testing.T, intent *v1.Intent) {
	r := holding(t, intent)
	for _, released := range []bool{false, true} {
		r.must(&v1.CloseTaskRequest{Task: key.Name, RetentionMs: 1000, ReleaseAccounts: released})
		announced := r.Describe().Closure.ShrinksAtMs != 0
		r.nowMs += 1000
		if r.must(upkeep); announced != released || r.Shrunk() != released {
			t.Fatalf("released: %v, announced: %v, and then %v", released, announced, r.Describe())
		}
	}
}
