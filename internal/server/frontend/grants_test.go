package frontend

import (
	"fmt"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/server/wire"
)

func TestAStockGRPCClientGetsTheGrantsOfALargeGroup(t *testing.T) {
	f := start(t, setup{answer: func(c *wire.Command) *wire.Reply {
		group := &v1.ClaimAllResponse{}
		for _, r := range c.GetOp().GetClaimAll().Claims {
			group.Claims = append(group.Claims, &v1.ClaimResponse{Granted: true, Claim: &v1.Claim{Token: r.ClaimId, Request: r.Request}})
		}
		return &wire.Reply{Result: &v1.Result{Response: &v1.Result_ClaimAll{ClaimAll: group}}}
	}})
	conn := must(grpc.NewClient(f.addr, grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	for size, echoed := range map[int]int{5_000: 5_000, 50_000: 0} {
		request, answer := &v1.ClaimAllRequest{}, &v1.ClaimAllResponse{}
		for i := range 100 {
			request.Claims = append(request.Claims, &v1.ClaimRequest{
				Attempt: &v1.Attempt{Task: "month", Step: "bill", Epoch: 1}, ClaimId: fmt.Sprint(i), Provider: "billing",
				Intent: &v1.Intent{Kind: "invoice", Subject: fmt.Sprint(i)}, Request: make([]byte, size),
			})
		}
		if err := conn.Invoke(t.Context(), ledgerv1connect.LedgerClaimAllProcedure, request, answer); err != nil {
			t.Fatalf("with requests of %d bytes: %v", size, err)
		}
		if last := answer.Claims[99].Claim; last.Token != "99" || len(last.Request) != echoed || last.PayloadsLeftOut != (echoed == 0) {
			t.Errorf("a request of %d bytes comes back with %d, and the mark is %t", size, len(last.Request), last.PayloadsLeftOut)
		}
	}
}
