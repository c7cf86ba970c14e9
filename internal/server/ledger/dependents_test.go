package ledger_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/limits"
)

const manyDependents, maxReads = 10_000, 300

// withDependents commits a base and many effects that need it, each in a step of its own. The task is archived.
func withDependents(t *testing.T, cancelOnLoss bool) (r *replica, base string, dependents []string) {
	r = newReplica(t, nil)
	base = r.finishStep("base", "hall")[0]
	for n := range int64(manyDependents) {
		a := r.begin(fmt.Sprint("guest ", n), "a").Attempt
		claim := &v1.ClaimRequest{
			Attempt: a, ClaimId: "c", Provider: "p", Intent: night(n, n+1), Request: make([]byte, 200),
			Needs: []*v1.Need{{Token: base}}, CancelOnLoss: cancelOnLoss,
		}
		dependents = append(dependents, r.must(claim).GetClaim().Claim.Token)
		r.must(&v1.CommitRequest{Attempt: a, Token: dependents[n], Finish: true})
		if n%500 == 0 {
			r.flush()
		}
	}
	r.reopen()
	return r, base, dependents
}

// bounded applies a command, and fails the test if that read or wrote much.
func (r *replica) bounded(request any, want string) ledger.Outcome {
	r.tb.Helper()
	reads, end := r.store.reads, r.End()
	outcome := r.Apply(command(r.tb, request), r.nowMs, true)
	reads, written := r.store.reads-reads, r.End()-end
	if got := verdict(outcome.Result); got != want || reads > maxReads || written > 8<<10 {
		r.tb.Fatalf("%T is answered %s, after %d reads and %d bytes of facts", request, got, reads, written)
	}
	return outcome
}

// A node does nothing else while it judges a command, and runs other tasks' commands between two upkeeps.
func TestTheLossOfABaseIsSpreadOverManyCommands(t *testing.T) {
	t.Parallel()
	for cancelOnLoss, refusal := range map[bool]string{false: "UNFOUNDED", true: "UNRESOLVED"} {
		r, base, dependents := withDependents(t, cancelOnLoss)
		change := r.begin("change", "a").Attempt
		finish := &v1.FinishRequest{Attempt: change}
		r.bounded(&v1.ResolveRequest{Attempt: change, Token: base, Resolution: v1.Resolution_RESOLUTION_CANCEL}, "UNRESOLVED")
		outcome := r.bounded(settlement(base, v1.Outcome_OUTCOME_CANCELLED), "ok")
		r.reopen()
		if len(r.due()) != 1 {
			t.Fatal("a new leader would not take up the work")
		}
		for n := 0; outcome.NeedsUpkeep; n++ {
			r.bounded(finish, refusal)
			if r.bounded(&v1.BeginRequest{Task: key.Name, Step: fmt.Sprint("other ", n), AttemptId: "a"}, "ok").NeedsUpkeep {
				t.Fatal("another change asked for a second upkeep")
			}
			outcome = r.bounded(upkeep, "ok")
			r.flush()
		}
		r.reopen()
		reads := r.store.reads
		open, standing := r.getTask().Open, r.must(&v1.GetStandingRequest{Task: key.Name}).GetGetStanding()
		if len(open) != manyDependents || r.Stalled() || standing.NextSeq == 0 || r.store.reads-reads > maxReads {
			t.Fatalf("%d dependents are listed, and %d on a page, after %d reads", len(open), len(standing.Effects), r.store.reads-reads)
		}
		for i, token := range dependents {
			if i == manyDependents-1 {
				r.bounded(finish, refusal)
			}
			if cancelOnLoss {
				r.bounded(settlement(token, v1.Outcome_OUTCOME_CANCELLED), "ok")
			} else {
				r.bounded(&v1.ResolveRequest{Attempt: change, Token: token, Resolution: v1.Resolution_RESOLUTION_ADOPT, Rebase: &v1.Rebase{}}, "ok")
			}
		}
		r.bounded(finish, "ok")
	}
}

func TestPagesOfStandingEffectsCoverThemAllOnce(t *testing.T) {
	t.Parallel()
	r, base, dependents := withDependents(t, false)
	var tokens []string
	for after := uint64(0); len(tokens) == 0 || after != 0; {
		page := r.must(&v1.GetStandingRequest{Task: key.Name, AfterSeq: after}).GetGetStanding()
		for _, e := range page.Effects {
			tokens = append(tokens, e.Claim.Token)
		}
		after = page.NextSeq
	}
	if !slices.Equal(tokens, append([]string{base}, dependents...)) {
		t.Errorf("the pages have %d effects", len(tokens))
	}
}

func TestAClaimOrAGroupCannotNeedTooMuch(t *testing.T) {
	t.Parallel()
	r := newReplica(t, nil)
	calendar(r, limits.MaxNeeds+20)
	a := r.begin("pay", "a").Attempt
	needing := func(id string, from, to, width int64) *v1.ClaimRequest {
		claim := &v1.ClaimRequest{Attempt: a, ClaimId: id, Provider: "p", Intent: &v1.Intent{Kind: id}}
		for n := from; n < to; n += width {
			claim.Needs = append(claim.Needs, &v1.Need{Intent: night(n, n+width)})
		}
		return claim
	}
	for _, request := range []any{
		needing("wide", 0, 1001, 1001),
		needing("many", 0, 1020, 20),
		&v1.ClaimAllRequest{Claims: []*v1.ClaimRequest{needing("first", 0, 520, 20), needing("second", 0, 500, 20)}},
	} {
		if code := connect.Code(r.run(request).GetError().GetCode()); code != connect.CodeInvalidArgument {
			t.Errorf("%T is answered %v", request, code)
		}
	}
	for _, width := range []int64{20, 1000} {
		if needs := r.must(needing(fmt.Sprint("most", width), 0, 1000, width)).GetClaim().Needs; len(needs) != limits.MaxNeeds {
			t.Errorf("a grant shows %d needs", len(needs))
		}
	}
}

func TestTheDecisionsOfAGroupCountTogether(t *testing.T) {
	t.Parallel()
	r := newReplica(t, nil)
	a, group := r.begin("s", "a").Attempt, &v1.ClaimAllRequest{}
	for member := range int64(limits.MaxStepDecisions/limits.MaxClaimDecisions + 1) {
		claim := &v1.ClaimRequest{Attempt: a, ClaimId: fmt.Sprint(member), Provider: "p", Intent: night(member, member+1)}
		for n := range limits.MaxClaimDecisions {
			claim.Decisions = append(claim.Decisions, &v1.Decision{Key: fmt.Sprint(member, "/", n)})
		}
		group.Claims = append(group.Claims, claim)
	}
	if outcome := r.Apply(command(t, group), r.nowMs, true); outcome.Changed || outcome.Result.GetError() == nil {
		t.Error("the group took its step past the limit")
	}
}

// One fact tells a dependent of all its lost bases, and it may have several while the upkeep runs.
func TestAStepAnswersForItsBaseThoughAnotherWasLostFirst(t *testing.T) {
	t.Parallel()
	r := newReplica(t, nil)
	bases := r.finishStep("bases", "hall", "band")
	a := r.begin("guests", "a").Attempt
	var first string
	for n := range int64(300) {
		claim := &v1.ClaimRequest{Attempt: a, ClaimId: fmt.Sprint(n), Provider: "p", Intent: night(n, n+1), Needs: []*v1.Need{{Token: bases[0]}}}
		if n == 0 { // It is told last.
			claim.Needs = append(claim.Needs, &v1.Need{Token: bases[1]})
		}
		token := r.must(claim).GetClaim().Claim.Token
		r.must(&v1.CommitRequest{Attempt: a, Token: token})
		first = cmp.Or(first, token)
	}
	change := r.begin("change", "a").Attempt
	r.run(&v1.ResolveRequest{Attempt: change, Token: bases[1], Resolution: v1.Resolution_RESOLUTION_CANCEL})
	r.must(&v1.ReportRequest{Task: key.Name, Token: bases[0], Outcome: v1.Report_REPORT_ENDED})
	r.must(settlement(bases[1], v1.Outcome_OUTCOME_CANCELLED))
	for r.Stalled() {
		r.must(upkeep)
	}
	if owed := r.run(&v1.FinishRequest{Attempt: change}).GetError().GetRefusal().GetClaims(); len(owed) != 1 || owed[0].Token != first {
		t.Errorf("the step must deal with %v", owed)
	}
}

func TestAGroupWhoseAnswerWouldBeTooLargeIsRefused(t *testing.T) {
	t.Parallel()
	r := newReplica(t, nil)
	a, group := r.begin("s", "a").Attempt, &v1.ClaimAllRequest{}
	base := r.claimKind(a, "hall")
	r.must(&v1.CommitRequest{Attempt: a, Token: base, Receipt: make([]byte, limits.MaxPayloadBytes)})
	for n := range int64(limits.MaxGroupClaims) {
		group.Claims = append(group.Claims, &v1.ClaimRequest{
			Attempt: a, ClaimId: fmt.Sprint(n), Provider: "p", Intent: night(n, n+1), Needs: []*v1.Need{{Token: base}},
		})
	}
	if outcome := r.Apply(command(t, group), r.nowMs, true); outcome.Changed || outcome.Result.GetError() == nil {
		t.Errorf("the answer has %d bytes", outcome.Result.SizeVT())
	}
	r.must(&v1.ClaimAllRequest{Claims: group.Claims[:31]})
}

func TestANewLeaderKnowsSinceWhenAnEffectIsUnfounded(t *testing.T) {
	t.Parallel()
	s := newScript(newReplica(t, eager))
	for line := range strings.Lines(`begin s a
		claim s/1 H hotel
		commit s/1 H
		claim s/1 F flight
		commit s/1 F
		claim s/1 P charge needs=H,F
		commit s/1 P finish
		clock 5000
		report H ENDED
		clock 700
		report F ENDED`) {
		s.line(strings.Fields(line))
	}
	s.reopen()
	heard := slices.DeleteFunc(s.replay(), func(e event) bool { return !e.claim.Unfounded })
	if len(heard) != 1 || s.nowMs-heard[0].claim.MovedAtMs != 700 {
		t.Errorf("at %d a new leader hears %+v", s.nowMs, heard)
	}
}

// A list of waiting claims shows each by its token. Those reads must not count against the next page's limit.
func TestAPageOfStandingEffectsIsNotCutShortByEarlierReads(t *testing.T) {
	t.Parallel()
	r, _, dependents := withDependents(t, false)
	for _, token := range dependents {
		r.Claim(token)
	}
	if page := r.must(&v1.GetStandingRequest{Task: key.Name}).GetGetStanding(); len(page.Effects) == 0 {
		t.Errorf("nothing stands, and the next page is %d", page.NextSeq)
	}
}
