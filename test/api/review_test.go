package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

// doubt leaves a claim at a provider in doubt, and returns its token.
func (k caller) doubt(task, provider string) string {
	k.t.Helper()
	attempt := k.begin(task, "pay", "a1")
	token := k.ok("Ledger/Claim", `{"attempt":%s,"claim_id":"c","provider":%q,"intent":{"kind":"payment"},`+
		`"terms":{"purpose":"PURPOSE_CHARGE","currency":"usd"}}`, attempt, provider).get("claim.token")
	k.ok("Ledger/Release", `{"attempt":%s}`, attempt)
	return token
}

func reviewRespectsRolesAndNamespaces(t *testing.T, c *localcluster.Cluster) {
	root := callerOf(t, c, 0)
	reader, agent := root.newKey("review-r", "review", "READER"), root.newKey("review-a", "review", "AGENT")
	operator, stranger := root.newKey("review-o", "review", "OPERATOR"), root.newKey("review-s", "elsewhere", "OPERATOR")
	operator.ok("Ledger/SetProvider", `{"name":"cards"}`)
	token := agent.doubt("trip", "cards")

	reader.ok("Review/ListWaiting", `{}`).has("total", "1", "claims.0.claim.token", token)
	reader.ok("Review/ListProviders", `{}`).has("providers.0.name", "cards", "providers.1", "")
	stranger.ok("Review/ListWaiting", `{}`).has("total", "", "claims", "")
	stranger.ok("Review/ListProviders", `{}`).has("providers", "")
	stranger.ok("Review/GetHistory", `{"task":"trip"}`).has("events", "")
	stranger.ok("Review/CloseTask", `{"task":"trip","cancel":true,"note":"mine"}`)
	reader.ok("Review/DescribeTask", `{"task":"trip"}`).has("known", "true", "closure", "")

	reader.call("Review/CloseTask", `{"task":"trip"}`).fails("permission_denied", "agent")
	agent.call("Review/CloseTask", `{"task":"trip","cancel":true,"note":"n"}`).fails("permission_denied", "operator")
	agent.call("Review/CloseTask", `{"task":"trip","retention_ms":1000}`).fails("permission_denied", "operator")
	operator.call("Review/CloseTask", `{"task":"trip","cancel":true}`).fails("invalid_argument", "note")
	operator.call("Review/CloseTask", `{"task":"trip","retention_ms":"18446744073709551615"}`).fails("invalid_argument", "retention_ms")
	reader.call("Review/GetHistory", `{"task":"trip","cursor":3}`).fails("invalid_argument", "cursor")
	reader.call("Review/ListWaiting", `{"cursor":"x"}`).fails("invalid_argument", "cursor")
	reader.call("Review/DescribeTask", `{}`).fails("invalid_argument", "task")

	agent.ok("Review/CloseTask", `{"task":"trip","retention_ms":604800000}`).has("closure.actor", "review-a", "closure.waiting", "1")
	operator.ok("Ledger/Settle", `{"findings":[{"task":"trip","token":%q,"outcome":"OUTCOME_BARRED","manual":true,"note":"phoned"}]}`, token)
	reader.ok("Review/GetHistory", `{"task":"trip","newest_first":true}`).
		has("events.0.actor", "review-o", "events.0.note", "phoned", "events.1.kind", "EVENT_KIND_CLOSED", "events.1.actor", "review-a")
}

func TestWaitingClaimsSayWhy(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3)
	k, sdk := callerOf(t, c, 1), sdkOf(t, c)
	answering := func(outcome v1.Outcome) func(context.Context, *client.Claim) (client.Finding, error) {
		return func(context.Context, *client.Claim) (client.Finding, error) {
			return client.Finding{Outcome: outcome}, nil
		}
	}
	slow := func(ctx context.Context, _ *client.Claim) (client.Finding, error) {
		<-ctx.Done()
		return client.Finding{}, ctx.Err()
	}
	providers := []client.Provider{
		{Name: "NO_WORKER"},
		{Name: "CHECK_PENDING", Check: slow},
		{Name: "NO_BOUND", Check: answering(client.Absent)},
		{Name: "BOUND_NOT_PASSED", Check: answering(client.Absent), LateCallBound: time.Hour},
		{Name: "PROVIDER_UNSURE", Check: answering(client.Unknown)},
		{Name: "PROVIDER_THROTTLES", Check: answering(client.Throttled)},
		{Name: "NOT_ADOPTED", Check: answering(client.Exists)},
		{Name: "CANCELLATION_PENDING", Check: answering(client.Exists), Cancel: slow},
		{Name: "DUPLICATE", Check: answering(client.Barred), Cancel: answering(client.Kept)},
	}
	tokens := map[string]string{}
	for _, p := range providers {
		if err := sdk.SetProvider(t.Context(), p); err != nil {
			t.Fatal(err)
		}
		if tokens[p.Name] = k.doubt(p.Name, p.Name); p.Check != nil {
			go sdk.Serve(t.Context(), p) //nolint:errcheck // It ends with the test.
		}
	}
	k.ok("Review/CloseTask", `{"task":"CANCELLATION_PENDING","cancel":true,"note":"n"}`)
	eventually(t, "the claim is voided", func() bool { return k.ok("Ledger/GetTask", `{"task":"DUPLICATE"}`).get("open") == "" })
	k.call("Ledger/Commit", `{"attempt":{"task":"DUPLICATE","step":"pay","epoch":1},"token":%q}`, tokens["DUPLICATE"]).fails("failed_precondition", "FENCED")
	for _, p := range providers {
		eventually(t, "the claim waits as "+p.Name, func() bool {
			a := k.ok("Review/ListWaiting", `{"provider":%q}`, p.Name)
			return a.get("claims.0.wait") == "WAIT_"+p.Name && a.get("total") == "1" && a.get("claims.0.why") != "" && a.get("claims.0.remedy") != ""
		})
	}
	k.ok("Review/ListWaiting", `{"min_age_ms":3600000}`).has("claims", "", "total", fmt.Sprint(len(providers)))
}

func TestWaitingClaimsArePagedAndLostPartitionsNamed(t *testing.T) {
	t.Parallel()
	const claims = 300
	ctx := t.Context()
	c := clustertest.StartWith(t, localcluster.Options{Nodes: 3, Partitions: 30, Replicas: 1})
	sdk, review := sdkOf(t, c), must(apiclient.New(c.Nodes[0].Addr, c.Credentials)).Review
	fill(t, claims, func(i int) error { return effect(ctx, sdk, fmt.Sprint("t", i), "s", false) })
	list := func() (all []*v1.WaitingClaim, unreached []uint32) {
		for request := (&v1.ListWaitingRequest{Limit: 7}); ; {
			page := must(review.ListWaiting(ctx, request))
			all, unreached = append(all, page.Claims...), page.Unreached
			if request.Cursor = page.NextCursor; request.Cursor == "" {
				return all, unreached
			}
		}
	}
	all, unreached := list()
	distinct := map[string]bool{}
	for _, w := range all {
		distinct[w.Claim.Token] = true
	}
	if len(all) != claims || len(distinct) != claims || len(unreached) > 0 ||
		!slices.IsSortedFunc(all, func(a, b *v1.WaitingClaim) int { return int(a.SinceMs - b.SinceMs) }) {
		t.Fatalf("%d claims, %d distinct, unreached %v, or out of order", len(all), len(distinct), unreached)
	}

	if err := c.Nodes[2].Kill(); err != nil {
		t.Fatal(err)
	}
	page := must(review.ListWaiting(ctx, &v1.ListWaitingRequest{Limit: 1000}))
	if len(page.Unreached) != 10 || len(page.Claims) == 0 || len(page.Claims) == claims {
		t.Fatalf("with a third of the partitions lost: %d claims, unreached %v", len(page.Claims), page.Unreached)
	}
	(&shell{t: t, dir: t.TempDir()}).want(1, "did not answer", "claims --addr %s", c.Nodes[0].Addr)
	if err := errors.Join(c.Nodes[2].Start(), c.WaitServing(ctx)); err != nil {
		t.Fatal(err)
	}
	if again, _ := list(); !slices.EqualFunc(all, again, func(a, b *v1.WaitingClaim) bool { return a.Claim.EqualVT(b.Claim) && a.SinceMs == b.SinceMs }) {
		t.Fatalf("after the restart the list has %d claims, or others", len(again))
	}
}

func TestOperatorFindsSettlesAndClosesFromTheCommandLine(t *testing.T) {
	s := newShell(t)
	c := clustertest.Start(t, 3)
	k, addr := callerOf(t, c, 0), c.Nodes[1].Addr
	s.want(0, "2m0s", "provider set hotels --late-call-bound 2m --addr %s", addr)
	s.want(0, "2m0s", "provider set hotels --max-checks 8 --addr %s", addr)
	s.want(0, `"max_checks"`, "provider list --json --addr %s", addr)
	booked, token := k.book("trip"), k.doubt("trip", "hotels")

	s.want(0, token, "claims --provider hotels --addr %s", addr)
	s.want(1, "no provider", "claims --provider hotel --addr %s", addr)
	s.want(0, "IN_DOUBT", "task show trip --addr %s", addr)
	s.want(1, "nothing is recorded", "task show trap --addr %s", addr)
	s.want(1, "nothing is recorded", "task history trap --addr %s", addr)
	s.want(1, "--unknown", "task close trap --keep --addr %s", addr)
	s.want(2, "--keep", "task close trip --addr %s", addr)
	s.want(2, "--note", "settle trip %s --outcome exists --addr %s", token, addr)
	s.want(1, "not recorded", "settle trip %s --outcome cancelled --note n --addr %s", token, addr)
	s.want(1, "not recorded", "settle trip %s --outcome kept --note n --addr %s", booked, addr)
	s.want(0, "is FOUND", "settle trip %s --outcome exists --receipt R-1 --note \x1b[2J\u009b\u202eloud --addr %s", token, addr)
	for _, form := range []string{"", " --json"} {
		if out := s.want(0, "loud", "task history trip%s --addr %s", form, addr); strings.ContainsAny(out, "\x1b\u009b\u202e") {
			t.Fatalf("a note reached the terminal raw: %q", out)
		}
	}
	var last struct{ Note string }
	if err := json.Unmarshal([]byte(s.want(0, "", "task history trip --newest-first --limit 1 --json --addr %s", addr)), &last); err != nil || last.Note != "\x1b[2J\u009b\u202eloud" {
		t.Fatalf("the note came back as %q: %v", last.Note, err)
	}

	s.want(1, "waiting claims: 1", "task close trip --cancel --note ill --retention 1ms --timeout 2s --addr %s", addr)
	s.want(1, "CONFLICT", "task close trip --keep --addr %s", addr)
	s.want(0, "COMPENSATED", "settle trip %s --outcome cancelled --note n --addr %s", token, addr)
	s.want(0, "COMPENSATED", "settle trip %s --outcome cancelled --amount 5 --note n --addr %s", booked, addr)
	s.want(0, "Cancelled: 2", "task close trip --cancel --note ill --retention 1ms --addr %s", addr)
	eventually(t, "the task shrinks", func() bool {
		_, stdout, _ := s.try("task show trip --addr %s", addr)
		return strings.Contains(stdout, "Only a tombstone")
	})
	s.want(0, "shrunk_at_ms", "task show trip --json --addr %s", addr)
	s.want(1, "tombstone", "task history trip --addr %s", addr)
}
