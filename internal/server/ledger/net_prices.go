package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/budgets"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/requests"
)

// A caller who takes refunds off a charge itself must get the same price in a retry as at first. So its retry is not shown the refunds
// that it has yet to repeat. If a new charge is made at that price, it starts without them, and they are made anew.

// refundedFor is what a dry run shows: the refunds so far of the effect that it names, or that has its slot, or had it.
func (t rulebook) refundedFor(r *v1.ClaimRequest, v *claimVerdict) int64 {
	if t.graph == nil {
		return 0
	}
	if v.retraces != nil {
		return t.refundedThen(v.retraces, r)
	}
	effect := t.findClaimByText(r.Follows.GetToken())
	if effects := t.effectsFilling(&v.slot); effect == nil && len(effects) > 0 {
		effect = effects[0]
	}
	if effect = t.refundsComeFrom(effect, &v.slot); effect == nil {
		return t.waivedRefunds(nil, r, v)
	}
	effect = t.heir(effect)
	refunded := plus(t.refundedOf(effect), t.waivedRefunds(effect, r, v))
	if refunded == 0 || effect.state != committed || t.outOfDate(effect, r, v) {
		return refunded
	}
	return refunded - t.refundsOf(effect, v.step.awaitsRepeat)
}

// refundsHonoured is how much of an earlier sale's refunds a new one has left out of its price. known is false if its
// caller has left out an amount that the ledger cannot work out.
func (t rulebook) refundsHonoured(c, earlier *claim) (honoured int64, known bool) {
	refunded, known := t.refundedOf(earlier), !earlier.flags.has(flagNeedsNet)
	switch {
	case c.purpose() != unstated && !c.stated.net:
		passesOnFalls := func(at offset) bool { return t.refundsOfFalls(t.claimAt(at), c.step) > 0 } // Its capture will have to be net.
		return max(refunded, t.refundsCarriedBy(c.stated)), known && (c.purpose() != purposeHold || !slices.ContainsFunc(c.stated.refundSources(), passesOnFalls))
	case refunded == 0:
		return 0, known
	case t.env.Held && c.purpose() == purposeCharge && c.amount == t.priceOfNeeds(c):
		return 0, true // It is imported. The lost history took nothing off, so it had done without the earlier sale.
	case !requests.SameCurrency(c.currency(), earlier.currency()):
		return 0, false
	}
	falls := t.refundsOfFalls(earlier, c.step)
	if falls > 0 && c.amount == t.priceOfNeeds(c)-(refunded-falls) {
		return refunded - falls, known
	}
	if own := t.refundsOf(earlier, c.step.mayRepeat); own > 0 && c.amount == t.priceOfNeeds(c)-(refunded-own) {
		return refunded - own, known
	}
	return refunded, known && (falls == 0 || c.amount == t.priceOfNeeds(c)-refunded)
}

// refundsOf adds up what some parts of an effect gave back.
func (t rulebook) refundsOf(effect *claim, counts func(part *claim) bool) (sum int64) {
	for _, part := range t.partsOf(effect)[1:] {
		if counts(part) {
			sum += t.refundOf(part)
		}
	}
	return sum
}

// priceAfter is the price of an amendment's needs, less its base's refunds.
func (t rulebook) priceAfter(c, base *claim) int64 { return t.priceOfNeeds(c) - t.refundedOf(base) }

// priceOfNeeds adds up the COMMITTED effects that a claim's needs name now.
func (t rulebook) priceOfNeeds(c *claim) int64 {
	return totalOf(oldestOf(take(t.namedByNeeds(c), 2*limits.MaxNeeds), noLimit))
}

func totalOf(bases []*claim) int64 {
	var total budgets.Sum
	for _, base := range bases {
		if base.state == committed {
			total.Add(budgets.SumOf(base.amount))
		}
	}
	return total.Shown()
}
