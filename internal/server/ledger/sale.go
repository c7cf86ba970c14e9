package ledger

import (
	"cmp"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/budgets"
	"intentledger/internal/server/ledger/requests"
)

// These rules judge the money of a claim that is otherwise fit to be granted. Two currencies are never added.

// asJudged returns the request as the ledger has worked it out from the caller's terms.
func (v *claimVerdict) asJudged(r *v1.ClaimRequest) *v1.ClaimRequest { return cmp.Or(v.request, r) }

// ruleOnMoney follows the search for a claim's needs. It fills in the terms and the status that its grant would have.
func (t rulebook) ruleOnMoney(r *v1.ClaimRequest, v *claimVerdict) claimRuling {
	currency := r.Terms.GetCurrency()
	if requests.Amends(r) {
		if ruling := t.ruleOnAmendedMoney(r, v); ruling != claimGranted {
			return ruling
		}
		currency = cmp.Or(v.base.currency(), currency)
	}
	if b := t.budgets.Find(r.Budget); b != nil {
		planned := *b
		if planned.Currency = v.dry.currencyOf(b); !requests.SameCurrency(planned.Currency, currency) {
			return v.misstated(v1.Reason_REASON_CONFLICT, nil, "%s", otherCurrency(&planned, currency))
		}
		currency = cmp.Or(currency, planned.Currency)
	}
	if ruling := t.ruleOnStatement(r, currency, v); ruling != claimGranted {
		return ruling
	}
	if ruling := t.ruleOnPrices(r, t.pricesOf(v.needs), v); ruling != claimGranted {
		return ruling
	}
	if v.stated != nil { // It is a follow-up.
		v.stated.currency = currency
		if ruling := t.ruleOnNeedsOfSale(r, v); ruling != claimGranted {
			return ruling
		}
		return t.ruleOnSumOfNeeds(v.stated.asked, currency, v)
	}
	v.atGrant = status{amount: r.Amount}
	if ruling := t.ruleOnSumOfNeeds(r.Amount, currency, v); ruling != claimGranted {
		return ruling
	}
	purpose := r.Terms.GetPurpose()
	if purpose != unstated || currency != "" {
		v.stated = &stated{purpose: purpose, net: r.Terms.GetNet(), asked: r.Amount, currency: currency}
	}
	if purpose == unstated {
		return claimGranted
	}
	return t.priceSale(r, v)
}

func otherCurrency(b *budgets.Account, currency string) string {
	return "budget " + b.Name + " is in " + b.Currency + ", and cannot count an amount in " + currency
}

// termsOfImport returns the terms and the first status of an effect that was made outside. Its amount is what has moved.
func (t rulebook) termsOfImport(r *v1.ImportRequest, base *claim, amount int64) (*stated, status) {
	call := &stated{purpose: r.Terms.GetPurpose(), net: true, asked: amount, currency: r.Terms.GetCurrency()}
	if r.Follows.GetHow() == v1.Succession_SUCCESSION_AMEND {
		call.currency = cmp.Or(call.currency, base.currency())
	}
	if b := t.budgets.Find(r.Budget); b != nil {
		call.currency = cmp.Or(call.currency, b.Currency)
	}
	switch {
	case call.purpose != unstated:
		return call, statusOf(call, saleTotals{}, amount)
	case call.currency == "":
		call = nil
	}
	return call, status{amount: amount}
}

// ruleOnAmendedMoney refuses an amendment whose purpose is not stated, and too unclear to guess.
func (t rulebook) ruleOnAmendedMoney(r *v1.ClaimRequest, v *claimVerdict) claimRuling {
	if requests.FollowsUp(r) {
		return claimGranted
	}
	if why := t.whyNotAmend(v.base, r.Terms); why != "" {
		return v.misstated(v1.Reason_REASON_CONFLICT, []*claim{v.base}, "%s", why)
	}
	if part := t.equalRefund(r, v); part != nil && !t.wantsMoneyStated() {
		return v.misstated(v1.Reason_REASON_CONFLICT, []*claim{part}, "step %s has made this very refund, so it is not made again; "+
			"if this is another, state its purpose and give it a key of its own", part.stepName)
	}
	return claimGranted
}

// whyNotAmend is empty if a sale can be given a new total with no purpose.
func (t rulebook) whyNotAmend(sale *claim, terms *v1.Terms) string {
	switch {
	case !requests.SameCurrency(sale.currency(), terms.GetCurrency()):
		return "the sale is in " + sale.currency() + ", and not in " + terms.Currency
	case sale.stated != nil && t.firstPart(sale).purpose() == purposeHold:
		return "a new total does not say what became of a hold; state a capture, a release or a refund"
	}
	return ""
}

// ruleOnSumOfNeeds refuses an amount that is the plain sum of needs in other currencies, such as 30,200 for 30,000 yen and 200 euros.
func (t rulebook) ruleOnSumOfNeeds(amount int64, currency string, v *claimVerdict) claimRuling {
	var priced []string
	for _, need := range v.needs {
		if named := need.currency(); need.amount != 0 && named != "" && !slices.Contains(priced, named) {
			priced = append(priced, named)
		}
	}
	if len(priced) == 0 || v.unpriced || amount != totalOf(v.needs) || len(priced) == 1 && requests.SameCurrency(priced[0], currency) {
		return claimGranted
	}
	return v.misstated(v1.Reason_REASON_CONFLICT, v.needs, "%d is the sum of amounts in %s, which are not all in the claim's currency; convert them, or pay for each currency apart",
		amount, strings.Join(priced, " and "))
}

// statesOtherwise reports whether a claim and a request name different purposes or currencies.
func (c *claim) statesOtherwise(terms *v1.Terms) bool {
	a, b := c.purpose(), terms.GetPurpose()
	// A call with no purpose may be a booking or a charge. It is no repeat of a hold, which has paid nothing.
	mustBeStated := requests.IsFollowUp(a) || requests.IsFollowUp(b) || a == purposeHold
	return a != b && (mustBeStated || a != unstated && b != unstated) || !requests.SameCurrency(c.currency(), terms.GetCurrency())
}
