package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

type observedCall = *v1.ImportRequest

func observed(letter string, purpose v1.Purpose, amount int64, changes ...func(observedCall)) observedCall {
	call := &v1.ImportRequest{
		Task: key.Name, Step: "book", Token: strings.Repeat(letter, 20), Intent: &v1.Intent{Kind: "room"}, Provider: "p", Receipt: []byte(letter),
		Amount: amount, ClaimedAmount: &amount, Observed: true, Terms: &v1.Terms{Purpose: purpose, Currency: "usd"},
	}
	for _, change := range changes {
		change(call)
	}
	return call
}

func (r *replica) openInWords() string {
	var all []string
	for _, c := range r.getTask().Open {
		all = append(all, fmt.Sprint(c.Token[:1], " ", c.State, c.LooseEnds))
	}
	return strings.NewReplacer("CLAIM_STATE_", "", "LOOSE_END_", "", " []", "").Replace(strings.Join(all, "; "))
}

func TestNoObservedCallIsForgottenOrTakenAsMade(t *testing.T) {
	lost := func(c observedCall) {
		c.Receipt, c.Amount, c.AmountUnknown, c.TokenRead, c.SentAmount = nil, 0, true, true, c.ClaimedAmount
	}
	noToken := func(c observedCall) { c.TokenRead = false }
	swapping := func(c observedCall) { c.IfDiffers = v1.IfDiffers_IF_DIFFERS_KEEP_OR_SWAP }
	room := func(letter string, amount int64, changes ...func(observedCall)) observedCall {
		return observed(letter, v1.Purpose_PURPOSE_BOOK, amount, changes...)
	}
	refund := func(letter, refundKey string, amount int64, changes ...func(observedCall)) observedCall {
		return observed(letter, v1.Purpose_PURPOSE_REFUND, amount, append(changes, func(c observedCall) { c.Terms.Key = refundKey })...)
	}
	check := func(letter string, outcome v1.Outcome) *wire.Settlement {
		return &wire.Settlement{Finding: &v1.Finding{Task: key.Name, Token: strings.Repeat(letter, 20), Outcome: outcome}}
	}
	const barred, exists = v1.Outcome_OUTCOME_BARRED, v1.Outcome_OUTCOME_EXISTS
	for name, c := range map[string]struct {
		requests []any
		open     string
		paid     int64
	}{
		"a lost call is in doubt":                  {[]any{room("A", 300, lost)}, "A IN_DOUBT", 0},
		"a check frees it":                         {[]any{room("A", 300, lost), check("A", barred)}, "", 0},
		"but not if it had no token":               {[]any{room("A", 300, lost, noToken), check("A", barred)}, "A IN_DOUBT", 0},
		"nor if its retry was lost too":            {[]any{room("A", 300, lost), room("B", 300, lost), check("A", barred)}, "A IN_DOUBT", 0},
		"a retry that is made takes its place":     {[]any{room("A", 300, lost), room("B", 300), check("A", barred), check("A", exists)}, "A VOID [CONTRADICTED]", 300},
		"a retry adopts what was found":            {[]any{room("A", 300, lost), check("A", exists), room("B", 300)}, "", 300},
		"a refund's retry takes its place":         {[]any{room("A", 300), refund("B", "1", 80, lost), refund("C", "1", 80)}, "B VOID [CONTRADICTED]", 220},
		"a refund follows one that was found":      {[]any{room("A", 300), refund("B", "1", 80, lost), check("B", exists), refund("C", "2", 20)}, "", 200},
		"a refund beside one in doubt":             {[]any{room("A", 300), refund("B", "1", 80, lost), refund("C", "2", 20), check("B", barred)}, "A COMMITTED [DISPUTED]", 300},
		"a key is used for another amount":         {[]any{room("A", 300), refund("B", "1", 80), refund("C", "1", 20)}, "B COMMITTED [DISPUTED]", 220},
		"a swap went out while the ledger was off": {[]any{room("A", 300), room("B", 450, swapping)}, "B DUPLICATE [CANCEL_REFUSED]", 300},
		"a pending refund fails": {
			[]any{room("A", 300), refund("B", "1", 80, func(c observedCall) { c.Pending = true }), check("B", v1.Outcome_OUTCOME_ENDED)}, "B COMMITTED [PART_FAILED]", 300,
		},
		"a release went out with no amount": {
			[]any{observed("A", v1.Purpose_PURPOSE_HOLD, 500), observed("B", v1.Purpose_PURPOSE_RELEASE, 0)}, "B COMPENSATED [CANCEL_UNPROVEN]", 0,
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplica(t, eager)
			for _, request := range c.requests {
				r.must(request)
				r.reopen()
				r.must(request) // Its answer was lost.
			}
			paid := r.must(&v1.GetStandingRequest{Task: key.Name}).GetGetStanding().Totals["room"]
			if open := r.openInWords(); open != c.open || paid != c.paid {
				t.Errorf("%d is paid, and the list has %q; want %d and %q", paid, open, c.paid, c.open)
			}
		})
	}
}

func TestAnObservedCallOutlastsAProtectedOneThatFails(t *testing.T) {
	r := newReplica(t, nil)
	claim := &v1.ClaimRequest{Attempt: r.begin("book", "a").Attempt, ClaimId: "1", Intent: &v1.Intent{Kind: "room"}, Provider: "p"}
	token := r.must(claim).GetClaim().Claim.Token
	r.must(observed("A", v1.Purpose_PURPOSE_BOOK, 300))
	r.must(&v1.FailRequest{Attempt: claim.Attempt, Token: token, Declined: true})
	if claim.ClaimId = "2"; r.run(claim).GetClaim().GetGranted() {
		t.Errorf("the room is granted again, and the list has %q", r.openInWords())
	}
}

func TestAnObservedCallIsJudgedByItsAccounts(t *testing.T) {
	for _, c := range []struct {
		because          wire.NoBecause
		verdict, counted string
	}{
		{wire.NoBecause_NO_BECAUSE_FULL, "over_budget", "[card firm]"},
		{wire.NoBecause_NO_BECAUSE_CURRENCY, "conflict", "[firm]"},
		{wire.NoBecause_NO_BECAUSE_RECOUNTING, "unjudged", "[card firm]"},
	} {
		r := newReplica(t, nil)
		call := command(t, observed("A", v1.Purpose_PURPOSE_BOOK, 300, func(c observedCall) { c.Accounts = []string{"card", "firm"} }))
		got := r.Apply(call, r.nowMs, true)
		for ; got.Asks != nil; got = r.Apply(call, r.nowMs, true) {
			r.env.Accounts.Answer = &ledger.AccountAnswer{Asks: got.Asks}
			if first := got.Asks[0]; first.Account == "card" && first.Amount > 0 {
				r.env.Accounts.Answer.No = &wire.AccountNo{Because: c.because}
			}
		}
		if counted := fmt.Sprint(got.Result.GetResolve().GetClaim().GetAccounts()); got.Verdict != c.verdict || counted != c.counted {
			t.Errorf("after %v it is %q, and counts against %s; want %q and %s", c.because, got.Verdict, counted, c.verdict, c.counted)
		}
	}
}
