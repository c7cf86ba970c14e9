package ledger_test

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

func TestAYesPaysNoOtherCallOfUnknownAmount(t *testing.T) {
	r := newReplica(t, nil)
	flight, train := saleOf("room", 300), saleOf("room", 0)
	flight.Intent, train.Intent, train.Guard, train.ClaimId = &v1.Intent{Kind: "flight"}, &v1.Intent{Kind: "train"}, v1.Guard_GUARD_PASSED, "train"
	asking := r.begin("book", "a").Attempt
	question := r.must(&v1.PauseTurnRequest{Attempt: asking, Key: "go", Calls: []*v1.TurnCall{{Claim: flight}}}).GetPauseTurn().Turn
	r.must(&v1.ReleaseRequest{Attempt: asking})
	train.Attempt = r.must(&v1.BeginRequest{Task: key.Name, Step: "book", AttemptId: "b", Approval: question}).GetBegin().Attempt
	if got := verdict(r.run(train)); got != "STALE" {
		t.Errorf("the train is %s", got)
	}
}
