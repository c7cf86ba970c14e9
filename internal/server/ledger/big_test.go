package ledger_test

import (
	"fmt"
	"testing"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
)

func night(from, to int64) *v1.Intent {
	return &v1.Intent{Kind: "room", Span: &v1.Span{From: from, To: to}}
}

// calendar commits a night in each of many steps, and returns the tokens. The task is archived.
func calendar(r *replica, nights int64) (tokens []string) {
	for n := range nights {
		a := r.begin(fmt.Sprint("night ", n), "a").Attempt
		claim := &v1.ClaimRequest{Attempt: a, ClaimId: "c", Provider: "p", Intent: night(n, n+1), Request: make([]byte, 200)}
		tokens = append(tokens, r.must(claim).GetClaim().Claim.Token)
		r.must(&v1.CommitRequest{Attempt: a, Token: tokens[n], Finish: true})
		if n%500 == 0 {
			r.flush()
		}
	}
	r.reopen()
	return tokens
}

// A node does nothing else while it judges a request.
func TestNoRequestReadsMuchOfABigTask(t *testing.T) {
	t.Parallel()
	r := newReplica(t, nil)
	r.env.Floor = 1000 // So no step begins with epoch 1, at which a search could stop.
	r.must(&v1.SetTaskRequest{Task: key.Name, Budgets: map[string]int64{"usd": 1}})
	long := r.begin("long", "a").Attempt
	var own []string
	for _, kind := range []string{"seat", "car"} {
		own = append(own, r.claimKind(long, kind))
		r.must(&v1.CommitRequest{Attempt: long, Token: own[len(own)-1]})
	}
	calendar(r, 20_000)
	r.must(&v1.FinishRequest{Attempt: long})
	change := r.begin("change", "a").Attempt
	r.run(&v1.ResolveRequest{Attempt: change, Token: own[0], Resolution: v1.Resolution_RESOLUTION_CANCEL})
	r.must(settlement(own[0], v1.Outcome_OUTCOME_CANCELLED))

	dry := &v1.ClaimRequest{Attempt: change, ClaimId: "c", Provider: "p", Intent: &v1.Intent{Kind: "table"}, Budget: "usd", Dry: &v1.DryRun{}}
	for n := range int64(20) {
		dry.Dry.Beside = append(dry.Dry.Beside, &v1.PlannedClaim{Intent: night(n*1000, 20_000), Budget: "usd"})
	}
	for _, c := range []struct {
		request any
		want    string
	}{
		{&v1.BeginRequest{Task: key.Name, Step: "long", AttemptId: "b"}, "UNDONE"},
		{&v1.BeginRequest{Task: key.Name, Step: "long", AttemptId: "b", Reopen: long.Epoch}, "ok"},
		{dry, "granted"},
		{&v1.ImportRequest{Task: key.Name, Intent: night(0, 20_000), Provider: "p"}, "CONFLICT"},
	} {
		r.reopen()
		before := r.store.reads
		if got := verdict(r.run(c.request)); got != c.want || r.store.reads-before > 100 {
			t.Errorf("%v is answered %s, after %d reads", c.request, got, r.store.reads-before)
		}
	}
	if inherited := r.begin("long", "c").Inherited; len(inherited) != 1 || inherited[0].Token != own[1] {
		t.Errorf("the reopened step inherits %v", inherited)
	}
}

// A search of the archive stops early, and must not stop among effects that a dry run takes away.
func TestADryRunSeesPastAllThatItCancels(t *testing.T) {
	t.Parallel()
	r := newReplica(t, eager)
	tokens := calendar(r, 50)
	dry := &v1.ClaimRequest{Attempt: r.begin("change", "a").Attempt, ClaimId: "c", Provider: "p", Intent: night(0, 50)}
	for cancelled, want := range map[int]string{49: "CONFLICT", 50: "granted"} {
		dry.Dry = &v1.DryRun{Cancelled: tokens[:cancelled]}
		if got := verdict(r.run(dry)); got != want {
			t.Errorf("with %d of 50 nights cancelled, the answer is %s", cancelled, got)
		}
	}
}

func TestAnAttemptHasOnlySoManyCallsUnderWay(t *testing.T) {
	t.Parallel()
	r := newReplica(t, nil)
	a := r.begin("mailing", "a").Attempt
	claim := func(n int64) *v1.ClaimRequest {
		return &v1.ClaimRequest{Attempt: a, ClaimId: fmt.Sprint(n), Provider: "p", Intent: night(n, n+1)}
	}
	var last string
	for n := range int64(limits.MaxCallsUnderWay - 1) {
		last = r.must(claim(n)).GetClaim().Claim.Token
	}
	expect := func(request any, want connect.Code) {
		t.Helper()
		if got := r.run(request).GetError(); connect.Code(got.GetCode()) != want {
			t.Fatalf("%v is answered %v", request, got)
		}
	}
	expect(&v1.ClaimAllRequest{Claims: []*v1.ClaimRequest{claim(-1), claim(-2)}}, connect.CodeResourceExhausted)
	expect(claim(-1), 0)
	expect(claim(-1), 0) // A repeat adds none.
	expect(claim(-2), connect.CodeResourceExhausted)
	r.must(&v1.CommitRequest{Attempt: a, Token: last})
	expect(claim(-2), 0)
}
