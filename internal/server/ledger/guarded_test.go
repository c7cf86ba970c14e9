package ledger_test

import (
	"fmt"
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

func TestAYesPaysNoOtherCallOfUnknownAmount(t *testing.T) {
	r := newReplica(t, nil)
	flight, train := saleOf("room", 300), saleOf("room", 0)
	flight.Intent, train.Intent, train.Guard, train.ClaimId = &v1.Intent{Kind: "flight"}, &v1.Intent{Kind: "train"}, v1.Guard_GUARD_PASSED, "train"
	train.Attempt = resumeWithAYes(r, flight)
	if got := verdict(r.run(train)); got != "STALE" {
		t.Errorf("the train is %s", got)
	}
}

// resumeWithAYes returns the attempt that runs once a guard's question about a call has been answered.
func resumeWithAYes(r *replica, asked *v1.ClaimRequest) *v1.Attempt {
	asking := r.begin("book", "a").Attempt
	question := r.must(&v1.PauseTurnRequest{Attempt: asking, Key: "go", Calls: []*v1.TurnCall{{Claim: asked.CloneVT()}}}).GetPauseTurn().Turn
	r.must(&v1.ReleaseRequest{Attempt: asking})
	return r.must(&v1.BeginRequest{Task: key.Name, Step: "book", AttemptId: "b", Approval: question}).GetBegin().Attempt
}

func TestAToolCannotRaiseItsAmountPastAYes(t *testing.T) {
	for name, c := range map[string]struct {
		approved, claimed, marked int64
		kind                      string
		unguarded, sent, stale    bool
	}{
		"the approved call":         {approved: 300, kind: "flight", claimed: 300, marked: 900, stale: true},
		"for less":                  {approved: 300, kind: "flight", claimed: 300, marked: 280},
		"after it has left":         {approved: 300, kind: "flight", claimed: 300, marked: 900, sent: true},
		"approved with no amount":   {kind: "flight", marked: 900},
		"another kind":              {approved: 300, kind: "train", claimed: 250, marked: 900, stale: true},
		"another kind, still cheap": {approved: 300, kind: "train", claimed: 250, marked: 280},
		"with no guard":             {approved: 300, kind: "train", claimed: 250, marked: 900, unguarded: true},
	} {
		r := newReplica(t, nil)
		flight, call := saleOf("flight", c.approved), saleOf(c.kind, c.claimed)
		flight.Intent, call.Intent = &v1.Intent{Kind: "flight"}, &v1.Intent{Kind: c.kind}
		if call.Attempt, call.ClaimId = resumeWithAYes(r, flight), "c"; !c.unguarded {
			call.Guard = v1.Guard_GUARD_PASSED
		}
		token := r.must(call).GetClaim().Claim.Token
		if got := verdict(r.run(&v1.MarkRequest{Attempt: call.Attempt, Token: token, Amount: &c.marked, Seq: 1, Read: c.sent})); (got == "STALE") != c.stale {
			t.Errorf("%s: the mark is %s", name, got)
		}
	}
}

func TestAYesGivesNoMoreMoneyBack(t *testing.T) {
	giveBack := func(amount int64) *v1.ClaimRequest {
		return &v1.ClaimRequest{ClaimId: fmt.Sprint(amount), Intent: &v1.Intent{Kind: "payment"}, Provider: "p", Amount: -amount,
			Terms: &v1.Terms{Purpose: v1.Purpose_PURPOSE_ADD, Key: "k"}, Guard: v1.Guard_GUARD_PASSED}
	}
	flight := &v1.ClaimRequest{Intent: &v1.Intent{Kind: "flight"}, Provider: "p", Amount: 300}
	for _, approved := range []*v1.ClaimRequest{giveBack(20), flight} {
		trip := playSteps(t, [][]string{{"payment for=charge amount=10000 if=refuse"}})
		more := giveBack(9000)
		more.Attempt = resumeWithAYes(trip.replica, approved)
		if approved != flight {
			approved.Attempt = more.Attempt
			trip.must(&v1.FailRequest{Attempt: more.Attempt, Token: trip.must(approved).GetClaim().Claim.Token, Declined: true})
		}
		if got := verdict(trip.run(more)); got != "STALE" {
			t.Errorf("on a yes to %s for %d, it is %s", approved.Intent.Kind, approved.Amount, got)
		}
	}
}

func TestAYesToADiscountPaysNoFlight(t *testing.T) {
	r := newReplica(t, nil)
	discount := &v1.ClaimRequest{Intent: &v1.Intent{Kind: "payment"}, Provider: "p", Amount: -600, Terms: &v1.Terms{Purpose: v1.Purpose_PURPOSE_ADD, Key: "k"}}
	flight := &v1.ClaimRequest{Attempt: resumeWithAYes(r, discount), ClaimId: "c", Intent: &v1.Intent{Kind: "flight"}, Provider: "p", Amount: 500, Guard: v1.Guard_GUARD_PASSED}
	if got := verdict(r.run(flight)); got != "STALE" {
		t.Errorf("the flight is %s", got)
	}
}
