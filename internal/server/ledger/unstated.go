package ledger

import (
	"cmp"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/wire"
)

// From level 7 on, a claim is refused if the rules would have to guess at its money. That is judged where it would be granted,
// so a program meets the refusal in its first run, and a retry is still handed what an earlier release has granted.
//
// An amount with no purpose and no needs is a plain price. Nothing is guessed about it, and it is never added to another.

func (t rulebook) wantsMoneyStated() bool { return t.env.Level >= wire.StatedLevel }

// asCalled returns a request as its caller made it. A turn judges a copy, without priced_on and the needs that the turn books.
func (v *claimVerdict) asCalled(r *v1.ClaimRequest) *v1.ClaimRequest { return cmp.Or(v.inTurn, r) }

func (v *claimVerdict) namesAmount(r *v1.ClaimRequest) bool {
	return r.Amount != 0 || v.unpriced || len(v.asCalled(r).PricedOn) > 0 && r.AmountIsZero
}

// ruleOnStatement takes the currency that the claim would have, which may be its budget's or its sale's.
func (t rulebook) ruleOnStatement(r *v1.ClaimRequest, currency string, v *claimVerdict) claimRuling {
	switch why := t.whatIsUnstated(r, currency, v); {
	case why == "" || !t.wantsMoneyStated():
		return claimGranted
	case r.Budget != "" && t.budgets.Find(r.Budget) == nil: // It may have been meant to give the currency.
		return claimUnknownBudget
	default:
		return v.misdefined("%s", why)
	}
}

const (
	stateAPurpose  = "give it the purpose charge, hold or book, and a currency"
	stateACurrency = "the call has no currency; give it one, such as usd"
)

func (t rulebook) whatIsUnstated(r *v1.ClaimRequest, currency string, v *claimVerdict) string {
	switch purpose := r.Terms.GetPurpose(); {
	case requests.IsFollowUp(purpose):
	case requests.Amends(r):
		return t.whatAmendmentLacks(r, currency, v)
	case purpose == unstated && r.Intent.Kind == paymentKind:
		return "a payment must say what it does with money; " + stateAPurpose
	case purpose == unstated && v.namesAmount(r) && len(v.asCalled(r).Needs) > 0:
		return "an amount with needs may be a charge for them or a booking's price; " + stateAPurpose
	case purpose != unstated && currency == "" && (purpose != purposeBook || v.namesAmount(r)):
		return stateACurrency
	}
	return ""
}

func (t rulebook) whatAmendmentLacks(r *v1.ClaimRequest, currency string, v *claimVerdict) string {
	purpose, hasMoney := t.firstPart(v.base).purpose(), v.base.amount != 0 || v.base.flags.has(flagAmountUnknown) || v.namesAmount(r)
	switch {
	case t.mayHoldGuesses() && !t.isPayment(v.base), purpose == unstated && !hasMoney:
	case purpose != purposeBook:
		return "a new total does not say what became of the money; in place of amends, give the purpose add or refund, a key and the call's own amount"
	case hasMoney && currency == "":
		return stateACurrency
	}
	return ""
}

// A price is what is known of the money of an effect that a payment needs.
type price struct{ isPriced, isPlain bool }

func (t rulebook) pricesOf(needs []*claim) (prices []price) {
	for _, need := range needs {
		prices = append(prices, price{need.amount != 0, need.currency() == "" && !t.firstPart(need).imported()})
	}
	return prices
}

// ruleOnPrices refuses a payment for several priced effects if one has no currency. Its total could add yen to euros.
func (t rulebook) ruleOnPrices(r *v1.ClaimRequest, prices []price, v *claimVerdict) claimRuling {
	prices = slices.DeleteFunc(prices, func(p price) bool { return !p.isPriced })
	pays := r.Terms.GetPurpose() != unstated && asksForPayment(r) && r.Terms.Purpose != purposeRefund
	if !pays || len(prices) < 2 || t.mayHoldGuesses() || !slices.ContainsFunc(prices, func(p price) bool { return p.isPlain }) {
		return claimGranted
	}
	return v.misstated(v1.Reason_REASON_CONFLICT, v.needs, "the call pays for several effects, and not all of their amounts have a currency, so they cannot be added up; "+
		"give each booking the purpose book and a currency, and pay for these ones apart")
}

// ruleOnLowering is for a call that earlier refunds would bring down to an amount. A tool whose amount is fixed has that number
// at hand, and may send it in place of the grant's. The books would then say 430 where 450 was paid.
func (t rulebook) ruleOnLowering(r *v1.ClaimRequest, lowered int64, v *claimVerdict) claimRuling {
	if r = v.asCalled(r); lowered >= r.Amount || v.unpriced || len(r.PricedOn) > 0 || !t.wantsMoneyStated() {
		return claimGranted
	}
	return v.misstated(v1.Reason_REASON_CONFLICT, nil, "earlier refunds leave only %d of the %d to pay, and the call's amount is fixed; "+
		"work it out from the call's needs and send the grant's amount, or ask for %d and set net", lowered, r.Amount, lowered)
}

// turnsIntoCharge reports whether an amount is the first of a claim that has needs and no purpose.
func (t rulebook) turnsIntoCharge(c *claim, amount int64) bool {
	first := t.firstPart(c)
	return amount != 0 && c.amount == 0 && c.purpose() == unstated && first.purpose() == unstated && t.hasNeeds(c) && !t.mayHoldGuesses() && !first.imported()
}
