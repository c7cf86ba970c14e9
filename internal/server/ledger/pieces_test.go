package ledger_test

import (
	"fmt"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// applyInPieces judges a request as often as a leader would, and calls each after each time.
func applyInPieces(t *testing.T, r *replica, request any, each func()) *v1.Result {
	for {
		outcome := r.Apply(command(t, request), r.nowMs, true)
		if each(); !outcome.Unfinished {
			return outcome.Result
		}
	}
}

func TestAnAttemptWithManyCallsEndsInPieces(t *testing.T) {
	t.Parallel()
	const calls, mostInOne = 5000, 2048
	a := &v1.Attempt{Task: key.Name, Step: "mailing", Epoch: 1}
	lateClaim := &v1.ClaimRequest{Attempt: a, ClaimId: "late", Provider: plainProvider, Intent: night(-2, -1)}
	for name, test := range map[string]struct {
		held     bool
		requests []any
		want     string
	}{
		"release":  {requests: []any{&v1.ReleaseRequest{Attempt: a}}, want: "ok"},
		"takeover": {requests: []any{&v1.BeginRequest{Task: key.Name, Step: a.Step, AttemptId: "b", Takeover: true}}, want: "ok"},
		"fence":    {requests: []any{&v1.FenceAttemptRequest{Attempt: a}}, want: "ok"},
		"close":    {requests: []any{&v1.CloseTaskRequest{Task: key.Name}, lateClaim}, want: "FENCED"},
		"hold":     {held: true, requests: []any{lateClaim}, want: "FENCED"},
	} {
		r := newReplica(t, nil)
		r.env.Settings = settingsOfWorld
		r.begin(a.Step, "a")
		var tokens []string
		for n := range int64(calls) {
			token := r.must(&v1.ClaimRequest{Attempt: a, ClaimId: fmt.Sprint(n), Provider: plainProvider, Intent: night(n, n+1)}).GetClaim().Claim.Token
			r.must(&v1.MarkRequest{Attempt: a, Token: token, Read: true})
			tokens = append(tokens, token)
		}
		if test.held {
			r.env.Held, r.env.Floor = true, 100
		}
		left, got := calls, ""
		for _, request := range test.requests {
			got = verdict(applyInPieces(t, r, request, func() {
				before := left
				for left > 0 && r.Claim(tokens[calls-left]).State != v1.ClaimState_CLAIM_STATE_CLAIMED {
					left--
				}
				if before-left > mostInOne {
					t.Errorf("%s: one command ended %d calls", name, before-left)
				}
			}))
		}
		if got != test.want || left > 0 || r.Claim(tokens[0]).Assumed == test.held {
			t.Errorf("%s is answered %s, with %d calls left, and the first is %v", name, got, left, r.Claim(tokens[0]))
		}
	}
}

// freedSlots counts the positions that have gone.
type freedSlots int

func (*freedSlots) AccountSet(string, *v1.SetAccountRequest)         {}
func (*freedSlots) PeriodsBegan(string, string, []*wire.PeriodStart) {}
func (f *freedSlots) PositionMoved(_ ledger.Key, _ ledger.Place, _, after int64) {
	*f += freedSlots(count(after == 0))
}

func TestManySlotsAreReleasedInPieces(t *testing.T) {
	t.Parallel()
	const slots, mostInOne = 20_500, 20_000
	r, freed := newReplica(t, nil), new(freedSlots)
	r.env.Accounts = ledger.AccountEnv{Listener: freed, Rules: func(string) []*v1.AccountRule { return nil }}
	a := r.begin("seats", "a").Attempt
	for n := range slots {
		claim := &v1.ClaimRequest{Attempt: a, ClaimId: fmt.Sprint(n), Provider: "p", Exclusive: true, Intent: &v1.Intent{Kind: "seat", Subject: fmt.Sprint(n)}}
		r.env.Accounts.Answer = &ledger.AccountAnswer{Asks: r.Apply(command(t, claim), r.nowMs, true).Asks}
		token := r.must(claim).GetClaim().Claim.Token
		r.env.Accounts.Answer = nil
		r.must(&v1.CommitRequest{Attempt: a, Token: token})
	}
	var pieces []freedSlots
	got := applyInPieces(t, r, &v1.CloseTaskRequest{Task: key.Name, ReleaseAccounts: true}, func() { pieces = append(pieces, *freed); r.reopen() })
	if verdict(got) != "ok" || len(pieces) != 2 || pieces[0] != mostInOne || pieces[1] != slots {
		t.Errorf("the close is answered %v, and had freed %v", got, pieces)
	}
}
