package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

func (r *replica) claimKind(a *v1.Attempt, kind string) string {
	return r.must(&v1.ClaimRequest{Attempt: a, ClaimId: kind, Provider: "p", Intent: &v1.Intent{Kind: kind}}).GetClaim().Claim.Token
}

// finishStep commits an effect of each kind in a new step, and returns their tokens.
func (r *replica) finishStep(step string, kinds ...string) (tokens []string) {
	a := r.begin(step, "first").Attempt
	for _, kind := range kinds {
		tokens = append(tokens, r.claimKind(a, kind))
		r.must(&v1.CommitRequest{Attempt: a, Token: tokens[len(tokens)-1]})
	}
	r.must(&v1.FinishRequest{Attempt: a, Result: []byte(step)})
	return tokens
}

func TestTheFinishedIndexTellsApartWhatSharesAMark(t *testing.T) {
	t.Parallel()
	var done, fresh string
	for seen := map[uint32]string{}; done == ""; seen[ledger.StepMark(fresh)] = fresh {
		fresh = fmt.Sprint("s", len(seen))
		done = seen[ledger.StepMark(fresh)]
	}
	r := newReplica(t, nil)
	token := r.finishStep(done, "room")[0]
	if r.begin(fresh, "first").Done {
		t.Errorf("%s passes for %s, which is done", fresh, done)
	}
	last := len(token) - 1
	twin := token[:last] + strings.Replace("AB", token[last:], "", 1)[:1]
	if got := r.run(settlement(twin, v1.Outcome_OUTCOME_EXISTS)); got.GetError().GetCode() != uint32(connect.CodeNotFound) {
		t.Errorf("%s passes for %s: %v", twin, token, got)
	}
}

func TestAClaimThatMovedInTheFinishedIndexIsArchivedAsItIsNow(t *testing.T) {
	t.Parallel()
	// With 40 effects in a step, the table of claims is no longer flat.
	for _, effects := range []int{1, 40} {
		for _, packedAgain := range []bool{false, true} {
			r := newReplica(t, eager)
			var kinds []string
			for i := range effects {
				kinds = append(kinds, fmt.Sprint("k", i))
			}
			token := r.finishStep("book", kinds...)[0]
			bystander, undo := r.begin("bystander", "first").Attempt, r.begin("undo", "first").Attempt
			r.run(&v1.ResolveRequest{Attempt: undo, Token: token, Resolution: v1.Resolution_RESOLUTION_CANCEL})
			if got := r.run(&v1.FinishRequest{Attempt: undo}); got.GetError() == nil {
				t.Fatal("a step finished while its cancellation was under way")
			}
			r.must(&v1.FinishRequest{Attempt: bystander})
			r.must(settlement(token, v1.Outcome_OUTCOME_CANCELLED))
			if packedAgain {
				r.must(&v1.FinishRequest{Attempt: undo})
			}
			r.Save(r.store)
			r.finishStep("again", kinds[0]) // The slot is free while the archive is on its way.
			r.store.land()
			for _, next := range []func(){r.Saved, r.reopen} {
				next()
				retry := r.run(&v1.BeginRequest{Task: key.Name, Step: "book", AttemptId: "second"})
				if r.Claim(token).State != v1.ClaimState_CLAIM_STATE_COMPENSATED || verdict(retry) != "UNDONE" {
					t.Fatalf("%d effects, packed again %v: the step is not UNDONE, or the claim is %v", effects, packedAgain, r.Claim(token))
				}
			}
		}
	}
}

func TestAWatchedClaimOfAFinishedStepStaysResident(t *testing.T) {
	t.Parallel()
	r := newReplica(t, nil)
	token := r.claimKind(r.begin("book", "first").Attempt, "room")
	second := r.begin("book", "second").Attempt
	absent := settlement(token, v1.Outcome_OUTCOME_ABSENT)
	absent.PastBound = true
	r.must(absent)
	r.must(&v1.FinishRequest{Attempt: second})
	r.finishStep("next", "seat")
	if events := r.replay(); len(events) != 1 || events[0].claim.Token != token || !events[0].claim.Watched {
		t.Fatalf("a new leader would hear %v", events)
	}
}

// One replica archives all the time, and so has no finished index. The other does only at the very end.
func TestTheFinishedIndexChangesNoAnswer(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		g, bare, packing := newTraffic(t, seed), newReplica(t, eager), newReplica(t, eager)
		for i := range 150 {
			cmd := g.next()
			if len(g.attempts) > 0 && g.chance(15) {
				cmd = command(t, &v1.FinishRequest{Attempt: recent(g, g.attempts)})
			}
			want, got := bare.applyFromLog(cmd, true).Result, packing.applyFromLog(cmd, true).Result
			if !got.EqualVT(want) {
				t.Fatalf("seed %d, command %d: %v\ngot  %v\nwant %v", seed, i, cmd, got, want)
			}
			g.hear(want)
			bare.flush()
		}
		packing.reopen()
		differs := func(c *v1.Claim) bool { return !bare.Claim(c.Token).EqualVT(packing.Claim(c.Token)) }
		if what := difference(bare, packing, g); what != "" || slices.ContainsFunc(g.claims, differs) {
			t.Fatalf("seed %d: once archived, a claim differs, or else %q", seed, what)
		}
	}
}
