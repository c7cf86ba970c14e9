package console

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestMetricsFollowAnAccountPastItsLimit(t *testing.T) {
	t.Parallel()
	c, ctx := watched{clustertest.Start(t, 3), t}, t.Context()
	api := must(apiclient.New(c.Nodes[0].Addr, c.Credentials))
	defer api.Close()
	must(api.Ledger.SetProvider(ctx, &v1.SetProviderRequest{Name: "hotels"}))
	must(api.Review.SetAccount(ctx, &v1.SetAccountRequest{Name: "private-card", Limit: 1000, Currency: "usd"}))
	attempt := must(api.Ledger.Begin(ctx, &v1.BeginRequest{Task: "trip", Step: "s", AttemptId: "a", LeaseMs: 60_000})).Attempt
	grant := must(api.Ledger.Claim(ctx, &v1.ClaimRequest{
		Attempt: attempt, ClaimId: "c", Provider: "hotels", Intent: &v1.Intent{Kind: "lodging"}, Amount: 900,
		Terms: &v1.Terms{Purpose: v1.Purpose_PURPOSE_BOOK, Currency: "usd"}, Accounts: []string{"private-card"},
	}))
	c.stays(map[string]float64{"account_wait_seconds_count": 1, "account_overruns_total": 0, "account_changes_open": 0})
	must(api.Ledger.Commit(ctx, &v1.CommitRequest{Attempt: attempt, Token: grant.Claim.Token, Amount: new(int64(1100))}))
	c.stays(map[string]float64{"account_overruns_total": 1, "account_changes_open": 0})
	c.await(`account_messages_total{outcome="taken"}`, func(sum float64) bool { return sum >= 3 })
	_, text := c.get(0, "/metrics", "")
	checkNames(t, text)
}
