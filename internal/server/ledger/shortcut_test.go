package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// positionLog is an AccountListener.
type positionLog []string

func (l *positionLog) PositionMoved(_ ledger.Key, place ledger.Place, before, after int64) {
	*l = append(*l, fmt.Sprint(place, before, after))
}

func (*positionLog) AccountSet(string, *v1.SetAccountRequest) {}

func (*positionLog) PeriodsBegan(string, string, []*wire.PeriodStart) {}

func TestATaskThatRestsBetweenCallsTellsItsAccountsTheSame(t *testing.T) {
	t.Parallel()
	play := func(tuning *ledger.Tuning) (told positionLog) {
		s := newScript(newReplica(t, tuning))
		s.env.Accounts = ledger.AccountEnv{Listener: &told, Rules: func(string) []*v1.AccountRule { return nil }}
		for night := range int64(4) {
			attempt := s.begin(fmt.Sprint(night), "a").Attempt
			claim := &v1.ClaimRequest{
				Attempt: attempt, ClaimId: "c", Provider: "inn", Amount: 100, Accounts: []string{"card"}, Exclusive: true,
				Intent: &v1.Intent{Kind: "room", Subject: "ann", Span: &v1.Span{From: night, To: night + 1}},
			}
			s.env.Accounts.Answer = &ledger.AccountAnswer{Asks: s.Apply(command(t, claim), s.nowMs, true).Asks}
			token := s.must(claim).GetClaim().Claim.Token
			s.env.Accounts.Answer = nil
			s.must(&v1.CommitRequest{Attempt: attempt, Token: token, Finish: true})
			told = append(told, fmt.Sprint(s.Digest()))
		}
		return told
	}
	if awake, resting := play(nil), play(sleepy); len(awake) != 12 || !slices.Equal(awake, resting) {
		t.Errorf("awake it tells %q, and resting %q", awake, resting)
	}
}
