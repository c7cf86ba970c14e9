package ledger_test

import (
	"fmt"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func joinedBegin(step, attemptID, kind string) *v1.BeginRequest {
	claim := &v1.ClaimRequest{ClaimId: "c", Intent: &v1.Intent{Kind: kind}, Provider: "keyed", StartUnread: v1.StartUnread_START_UNREAD_IF_NEEDED}
	return &v1.BeginRequest{Task: key.Name, Step: step, AttemptId: attemptID, Takeover: true, Claim: claim}
}

func TestABeginWithAClaimDoesWhatItsHalvesDoInTurn(t *testing.T) {
	t.Parallel()
	var grants, leftOut int
	for seed := range uint64(300) {
		g, joined, apart := newTraffic(t, seed), newReplica(t, eager), newReplica(t, nil)
		for i := range 150 {
			cmd := g.next()
			begin := cmd.GetOp().GetBegin()
			if begin != nil && begin.Claim == nil { // Its late copies have the claim too.
				begin.Claim = g.claim(nil)
				begin.Step = oneOf(g, begin.Step, fmt.Sprint("new", i))
			}
			halves := cmd.CloneVT()
			got := joined.Apply(cmd, joined.nowMs, true).Result
			if begin != nil {
				half := halves.GetOp().GetBegin()
				half.Claim, half.Compare = nil, half.Claim
			}
			first := apart.Apply(halves, apart.nowMs, true)
			want := first.Result
			if a := want.GetBegin().GetAttempt(); a != nil {
				claim := begin.Claim.CloneVT()
				claim.Attempt = a
				if got.GetBegin().GetClaim() != nil {
					answer := apart.run(claim)
					want.GetBegin().Claim, grants = answer.GetClaim(), grants+1
					g.hear(answer)
				} else if first.Changed && a.Epoch == 1 {
					if leftOut++; apart.run(claim).GetClaim().GetGranted() || joined.run(claim).GetClaim().GetGranted() {
						t.Fatalf("seed %d: %v was left out, and is granted by itself", seed, claim)
					}
				}
			}
			if !got.EqualVT(want) || joined.Digest() != apart.Digest() {
				t.Fatalf("seed %d: %v\nis answered %v\nand in halves %v", seed, cmd, got, want)
			}
			if g.hear(got); g.chance(10) {
				joined.reopen()
			}
		}
	}
	if grants < 200 || leftOut < 200 {
		t.Errorf("only %d claims were granted, and %d left out", grants, leftOut)
	}
}

func TestOnlyTheFirstCopyOfAFirstBeginClaims(t *testing.T) {
	t.Parallel()
	r := newReplica(t, nil)
	holder := r.must(joinedBegin("holder", "a", "room")).GetBegin()
	if again := r.must(joinedBegin("holder", "a", "room")).GetBegin(); !holder.Claim.GetUnread() || !again.EqualVT(holder) {
		t.Fatalf("the answer is %v, and its repeat's %v", holder, again)
	}
	leftOut := func(what string, begin *v1.BeginRequest) {
		t.Helper()
		open := len(r.getTask().Open)
		if begun := r.must(begin).GetBegin(); begun.Attempt == nil || begun.Claim != nil || len(r.getTask().Open) != open {
			t.Errorf("%s is answered %v", what, begun)
		}
	}
	leftOut("a claim of a held slot", joinedBegin("other", "b", "room"))
	r.must(&v1.FailRequest{Attempt: holder.Attempt, Token: holder.Claim.Claim.Token, Declined: true})
	leftOut("a late copy, once the slot is free", joinedBegin("other", "b", "room"))
	leftOut("a late copy, after its grant was given back", joinedBegin("holder", "a", "room"))
	leftOut("a retry", joinedBegin("other", "c", "room"))
}

func TestABeginNamesTheFaultOfItsClaim(t *testing.T) {
	t.Parallel()
	requireInvalid(t, wire.OpOf(joinedBegin("s", "a", "")), "claim.intent.kind is empty")
	dry := joinedBegin("s", "a", "room")
	dry.Claim.Dry = &v1.DryRun{}
	requireInvalid(t, wire.OpOf(dry), "claim can have no dry")
}

func TestDecisionsRideOnABeginAndOnAFinish(t *testing.T) {
	t.Parallel()
	r := newReplica(t, nil)
	note := func(key, value string) []*v1.Decision { return []*v1.Decision{{Key: key, Value: []byte(value)}} }
	begin := func(id string) *v1.BeginResponse {
		return r.must(&v1.BeginRequest{Task: key.Name, Step: "s", AttemptId: id, Takeover: true, Decisions: note("holder", id)}).GetBegin()
	}
	zombie, a := begin("first").Attempt, begin("second").Attempt
	r.run(&v1.FinishRequest{Attempt: zombie, Decisions: note("zombie", "no")})
	r.run(&v1.FinishRequest{Attempt: a, Decisions: note("why", "unmet"), Requires: []*v1.Intent{{Kind: "room"}}})
	r.must(&v1.FinishRequest{Attempt: a, Decisions: append(note("why", "again"), note("last", "yes")...)})
	r.must(&v1.FinishRequest{Attempt: a, Decisions: note("late", "no")})
	r.reopen()
	got := ""
	for _, e := range r.events(1000, false) {
		if e.Kind == v1.EventKind_EVENT_KIND_DECIDED {
			got += fmt.Sprintf("%s=%s ", e.Key, e.Payload)
		}
	}
	if want := "holder=first holder=second why=unmet last=yes "; got != want {
		t.Errorf("the decisions are %q, want %q", got, want)
	}
}
