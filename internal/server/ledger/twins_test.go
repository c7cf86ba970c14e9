package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

// restore gives the task the new cluster id and the floor that a restore does.
func (r *replica) restore() {
	r.reopen()
	r.env.Cluster += "'"
	r.env.Floor += 1_000_000
}

// statementRow is how a provider would list an effect, if it keeps no tokens.
func statementRow(c *v1.Claim) *v1.ImportRequest {
	return &v1.ImportRequest{Task: key.Name, Intent: c.Intent.CloneVT(), Provider: c.Provider, Receipt: slices.Clone(c.Receipt), Amount: c.Amount}
}

func TestAnImportOfWhatWasEverOnRecordChangesNothing(t *testing.T) {
	t.Parallel()
	answers := map[string]int{}
	for seed := range uint64(60) {
		g, r := newTraffic(t, seed), newReplica(t, []*ledger.Tuning{nil, eager, sleepy}[seed/3%3])
		var rows []*v1.ImportRequest
		var listed uint64
		for n := range 600 {
			cmd := g.next()
			result := r.Apply(cmd, r.nowMs, true).Result
			g.hear(result)
			if row := cmd.GetReview().GetImport(); row != nil && result.GetError() == nil {
				rows = append(rows, row)
			}
			for _, effect := range r.list(listed, 0).Effects {
				rows, listed = append(rows, statementRow(effect.Claim)), effect.Seq
			}
			if n%20 != 0 {
				continue
			}
			oneOf(g, r.flush, r.reopen, r.restore)()
			for _, row := range rows {
				again := r.Apply(command(t, row), r.nowMs, true)
				if again.Changed {
					t.Fatalf("seed %d, after %d commands: %v is recorded again", seed, n, row)
				}
				answers[fmt.Sprint(verdict(again.Result), " ", again.Result.GetResolve().GetClaim().GetState())]++
			}
		}
	}
	for _, state := range []string{"COMMITTED", "CANCELLING", "COMPENSATED"} {
		if answers["ok CLAIM_STATE_"+state] == 0 {
			t.Errorf("no repeat met an effect that was %s: %v", state, answers)
		}
	}
}

func TestAnImportFindsItsTwinInABigTaskAFewReadsAtATime(t *testing.T) {
	t.Parallel()
	r := newReplica(t, nil)
	calendar(r, 10_000)
	row := &v1.ImportRequest{Task: key.Name, Intent: &v1.Intent{Kind: "car"}, Provider: "p", Receipt: []byte("C-1")}
	send := func(row *v1.ImportRequest) (result *v1.Result, tries int) {
		for ; tries == 0 || connect.Code(result.GetError().GetCode()) == connect.CodeUnavailable && tries < 100; tries++ {
			before := r.store.reads
			result = r.run(row)
			if reads := r.store.reads - before; reads > 100 {
				t.Fatalf("%v made %d reads", row, reads)
			}
		}
		return result, tries
	}
	first, _ := send(row)
	car := first.GetResolve().GetClaim().GetToken()
	r.run(&v1.ResolveRequest{Attempt: r.begin("change", "a").Attempt, Token: car, Resolution: v1.Resolution_RESOLUTION_CANCEL})
	r.must(settlement(car, v1.Outcome_OUTCOME_CANCELLED))
	r.restore()

	again, tries := send(row)
	if c := again.GetResolve().GetClaim(); c.GetToken() != car || c.State != v1.ClaimState_CLAIM_STATE_COMPENSATED || tries < 2 {
		t.Errorf("after %d tries, the repeat of %s is answered %v", tries, car, again)
	}
	row.Receipt = []byte("C-2")
	if next, tries := send(row); next.GetResolve().GetClaim().GetState() != v1.ClaimState_CLAIM_STATE_COMMITTED || tries != 1 {
		t.Errorf("after %d tries, another booking is answered %v", tries, next)
	}
}
