package turns

import (
	"bytes"
	"strconv"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/naming"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/wire"
)

// SameAsk reports whether two calls claim one slot, for one purpose and with one key.
func SameAsk(a, b *wire.CallTerms) bool {
	return a.Unmade.GetIntent().EqualVT(b.Unmade.GetIntent()) && samePart(a.Money, b.Money)
}

// samePart compares the sales of two follow-ups only if both name one.
func samePart(a, b *v1.Terms) bool {
	return a.GetPurpose() == b.GetPurpose() && naming.SameKey(a.GetKey(), b.GetKey()) && (a.GetOf() == b.GetOf() || a.GetOf() == "" || b.GetOf() == "")
}

// SameTerms compares amounts only if both calls have one.
func SameTerms(then, now *wire.CallTerms) bool {
	sameAmount := then.Amount == nil || now.Amount == nil || *then.Amount == *now.Amount
	return SameAsk(then, now) && sameAmount && then.Unmade.EqualVT(now.Unmade) && then.Provider == now.Provider &&
		then.Money.GetCurrency() == now.Money.GetCurrency() && sameContent(then, now)
}

// sameContent compares the requests and the tools of two calls, as far as both are known.
func sameContent(then, now *wire.CallTerms) bool {
	sameRequest := len(then.Request) == 0 || len(now.Request) == 0 || bytes.Equal(then.Request, now.Request)
	return sameRequest && (then.Tool == 0 || now.Tool == 0 || then.Tool == now.Tool)
}

// mayHaveMeant reports whether a question had no amount for a call, which has now asked for something.
func mayHaveMeant(then, now *wire.CallTerms) bool {
	return then.Id == now.Id && then.Wording != 0 && then.Amount == nil && (then.Unmade == nil || SameAsk(then, now))
}

// LessonsOf returns those of some refused calls that their question had no amount for.
func LessonsOf(asked []*wire.CallTerms, refused ...*wire.CallTerms) (learned []*wire.CallTerms) {
	for _, now := range refused {
		if then := firstThat(asked, func(then *wire.CallTerms) bool { return mayHaveMeant(then, now) }); then != nil && now.Amount != nil {
			now = now.CloneVT()
			now.Wording = then.Wording
			learned = append(learned, now)
		}
	}
	return learned
}

// sizeOf is how much a call moves. An addition below 0 gives that back.
func sizeOf(terms *wire.CallTerms) uint64 { return uint64(max(terms.GetAmount(), -terms.GetAmount())) }

// competes reports whether two calls would open a sale in overlapping slots, or make the same follow-up there.
func competes(a, b *wire.CallTerms) bool {
	bothOpen := !requests.IsFollowUp(a.Money.GetPurpose()) && !requests.IsFollowUp(b.Money.GetPurpose())
	return requests.Overlap(a.Unmade.Intent, b.Unmade.Intent) && (bothOpen || samePart(a.Money, b.Money))
}

// GuardedName stands for the id of a call that has none.
func GuardedName(terms *wire.CallTerms) string {
	asked := &wire.CallTerms{Unmade: terms.Unmade, Provider: terms.Provider, Amount: terms.Amount, Money: terms.Money}
	return "guard " + strconv.FormatUint(xxhash.Sum64(wire.Encode(asked)), 16)
}

// OutcomeOf returns the failure by which a Finish judges a call that was not made.
func OutcomeOf(unmade *wire.CallTerms) *v1.CallOutcome {
	outcome := unmade.Unmade.CloneVT()
	outcome.Terms = unmade.Money
	return outcome
}
