package api

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/localcluster/clustertest"
)

// The claims' requests are more than the links between nodes take in a burst.
func TestTheLargestSettleOfLargeClaimsIsAnswered(t *testing.T) {
	const claims, requestBytes = 1000, 100_000
	api := must(apiclient.New(clustertest.Start(t, 3).Nodes[0].Addr, apiclient.Credentials{}))
	defer api.Close()
	ctx := t.Context()
	must(api.Ledger.SetProvider(ctx, &v1.SetProviderRequest{Name: "hotels"}))

	findings := make([]*v1.Finding, claims)
	const agents = 4
	var group sync.WaitGroup
	for agent := range agents {
		group.Go(func() {
			for i := agent; i < claims; i += agents {
				task := fmt.Sprint("trip-", i)
				begun := untilAnswered(t, api, api.Ledger.Begin, &v1.BeginRequest{Task: task, Step: "hotel", AttemptId: "a", LeaseMs: 600_000})
				claimed := untilAnswered(t, api, api.Ledger.Claim, &v1.ClaimRequest{
					Attempt: begun.Attempt, ClaimId: "c", Provider: "hotels", Intent: &v1.Intent{Kind: "lodging"}, Request: make([]byte, requestBytes),
				})
				untilAnswered(t, api, api.Ledger.Release, &v1.ReleaseRequest{Attempt: begun.Attempt})
				findings[i] = &v1.Finding{Task: task, Token: claimed.Claim.Token, Outcome: v1.Outcome_OUTCOME_EXISTS, Manual: true, Note: "rang"}
			}
		})
	}
	group.Wait()

	// The first copy lands. The others are repeats, of all and of as many as can come back whole.
	for _, c := range []struct{ findings, requestBytes int }{{claims, 0}, {claims, 0}, {80, requestBytes}} {
		settled := untilAnswered(t, api, api.Ledger.Settle, &v1.SettleRequest{Findings: findings[:c.findings]})
		if len(settled.Claims) != c.findings {
			t.Fatalf("%d findings are answered with %d claims", c.findings, len(settled.Claims))
		}
		for i, claim := range settled.Claims {
			if claim.Token != findings[i].Token || claim.State != v1.ClaimState_CLAIM_STATE_FOUND || len(claim.Request) != c.requestBytes {
				t.Fatalf("claim %d of %d is %s, %v, with a request of %d bytes", i, c.findings, claim.Token, claim.State, len(claim.Request))
			}
		}
	}
}

func TestASettleLeavesOutTheReceiptsOfAmendedPartsToo(t *testing.T) {
	api := must(apiclient.New(clustertest.Start(t, 1).Nodes[0].Addr, apiclient.Credentials{}))
	defer api.Close()
	must(api.Ledger.SetProvider(t.Context(), &v1.SetProviderRequest{Name: "hotels"}))
	a := untilAnswered(t, api, api.Ledger.Begin, &v1.BeginRequest{Task: "trip", Step: "hotel", AttemptId: "a", LeaseMs: 600_000}).Attempt
	var latest *v1.Follows
	for _, id := range []string{"room", "breakfast"} {
		claim := &v1.ClaimRequest{Attempt: a, ClaimId: id, Provider: "hotels", Intent: &v1.Intent{Kind: "lodging"}, Request: []byte(id), Follows: latest}
		latest = &v1.Follows{Token: untilAnswered(t, api, api.Ledger.Claim, claim).Claim.Token, How: v1.Succession_SUCCESSION_AMEND}
		untilAnswered(t, api, api.Ledger.Commit, &v1.CommitRequest{Attempt: a, Token: latest.Token, Receipt: make([]byte, 1<<20)})
	}
	request := &v1.SettleRequest{}
	for range 30 {
		request.Findings = append(request.Findings, &v1.Finding{Task: "trip", Token: latest.Token, ChoreId: "c", Outcome: v1.Outcome_OUTCOME_UNKNOWN})
	}
	if settled := untilAnswered(t, api, api.Ledger.Settle, request); len(settled.Claims) != 30 || settled.SizeVT() > 16<<20 {
		t.Errorf("the answer has %d claims in %d bytes", len(settled.Claims), settled.SizeVT())
	}
}

// untilAnswered sends a request again after a change of leader, as an SDK does, but only a few times. A node
// that hears no majority says so at once, so without the wait one short stall would use up every try.
func untilAnswered[Request, Response any](t *testing.T, api *apiclient.Client, method func(context.Context, Request) (Response, error), r Request) Response {
	for tries := 1; ; tries++ {
		response, err := method(t.Context(), r)
		if _, releases := any(r).(*v1.ReleaseRequest); releases && tries > 1 && strings.Contains(fmt.Sprint(err), "FENCED") {
			return response // An earlier copy has landed.
		}
		if connect.CodeOf(err) != connect.CodeUnavailable || tries == 5 {
			return must(response, err)
		}
		t.Log(err)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		err = api.WaitServing(ctx)
		cancel()
		if err != nil {
			return must(response, err)
		}
	}
}
