package ledger_test

import (
	"strconv"
	"testing"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

func TestAnOutsideSaleIsNotRefundedInTwoSlotsOfALargeTask(t *testing.T) {
	t.Parallel()
	r := newReplica(t, nil)
	a := r.begin("s", "a").Attempt
	refund := func(subject, sale string) *v1.Result {
		result := r.run(&v1.ClaimRequest{
			Attempt: a, ClaimId: subject, Intent: &v1.Intent{Kind: "payment", Subject: subject}, Provider: "p", Amount: 100,
			Terms: &v1.Terms{Purpose: v1.Purpose_PURPOSE_REFUND, Key: "r", Currency: "usd"}, OutsideSale: &v1.OutsideSale{Receipt: []byte(sale), Amount: 100},
		})
		if result.GetError() == nil {
			r.must(&v1.CommitRequest{Attempt: a, Token: result.GetClaim().Claim.Token})
		}
		return result
	}
	for n := range 600 {
		if result := refund(strconv.Itoa(n), "ch_"+strconv.Itoa(n)); result.GetError() != nil {
			t.Fatal(result)
		}
		r.flush()
	}
	r.reopen()
	again := refund("again", "ch_0")
	for tries := 0; tries < 100 && connect.Code(again.GetError().GetCode()) == connect.CodeUnavailable; tries++ {
		again = refund("again", "ch_0")
	}
	if verdict(again) != "CONFLICT" {
		t.Fatalf("the first sale, under another subject, is answered with %v", again)
	}
}
