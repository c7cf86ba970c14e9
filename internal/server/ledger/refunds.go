package ledger

import (
	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/budgets"
	"intentledger/internal/server/wire"
)

// A charge remembers what was given back of it for other reasons than the price of its needs, and passes that
// sum to the claim that takes its place. A new charge can then be priced without taking the refunds back.

// refundedBefore is the refunded of a claim that amends nothing, and whose needs have just been recorded. base may be nil.
func (t rulebook) refundedBefore(c, base *claim) int64 {
	if base == nil {
		base = t.mostRefundedIn(new(c.heldSlot()))
	}
	if base == nil {
		return 0
	}
	// A retry's new charge may leave out the refunds that it has yet to repeat. It then makes them anew.
	refunded := t.graph.at(base.at).refunded
	if own := t.refundsOf(base, c.step.mayRepeat); own > 0 && c.amount == t.priceOfNeeds(c)-(refunded-own) {
		return refunded - own
	}
	return refunded
}

// refundRule says, at an amendment's grant, whether what it takes off is a refund. It is none if it only follows
// its needs, which cost less now. The actual amount may come much later.
func (t rulebook) refundRule(c, base *claim, namesNeeds bool) flags {
	n, unfounded := t.graph.at(base.at), base.unfounded()
	mendsOwnChange := base.blamed != 0 && t.stepNameOf(base.blamed) == c.stepName
	switch {
	case len(n.needs)+len(n.wants) == 0, unfounded && namesNeeds, unfounded && mendsOwnChange && t.priceAfter(c, base) < base.amount:
		return 0
	case unfounded || namesNeeds:
		return flagRefundsUnlessPrice
	}
	return flagRefunds
}

// refundedWith is the refunded of an amendment, at the amount that it has now.
func (t rulebook) refundedWith(c, base *claim, rule flags) int64 {
	total := budgets.SumOf(t.graph.at(base.at).refunded)
	if c.amount < base.amount && (rule.has(flagRefunds) || rule.has(flagRefundsUnlessPrice) && !t.followsPrice(c, base)) {
		total.Add(budgets.SumOf(base.amount - c.amount))
	}
	return total.Shown()
}

// followsPrice reports whether an amendment's total is the price of its needs. That total may come after they have changed, so
// their price at the grant counts too, and it alone once one of them has gone.
func (t rulebook) followsPrice(c, base *claim) bool {
	n := t.graph.at(c.at)
	if n.priced && (c.amount == n.price || n.lostBase) {
		return c.amount == n.price
	}
	return c.amount == t.priceAfter(c, base)
}

// recountRefund follows a change of a claim's amount.
func (x *call) recountRefund(c *claim) {
	if !c.flags.has(flagRefunds | flagRefundsUnlessPrice) {
		return
	}
	own, forFailed := *c, x.correctionForFailedParts(c)
	own.amount -= forFailed
	refunded := max(x.refundedWith(&own, x.baseOf(c), c.flags)-max(forFailed, 0), 0)
	if refunded != x.graph.at(c.at).refunded {
		x.note(0, c.at, &wire.Note{Refunded: refunded, Unrefunded: refunded == 0})
	}
}

// correctionForFailedParts is how much of the change in an amendment's total is due to earlier parts that have ended since its grant.
func (t rulebook) correctionForFailedParts(c *claim) int64 {
	var refunds, additions int64
	for _, part := range t.partsOf(t.baseOf(c))[1:] {
		if part.flags.has(flagEnded) && part.last > c.at {
			refunds, additions = refunds+t.refundOf(part), additions+max(part.amount-t.baseOf(part).amount, 0)
		}
	}
	return min(max(c.amount-t.claimAsOf(c.at).amount, -additions), refunds)
}

// priceAfter is the price of an amendment's needs, less its base's refunds.
func (t rulebook) priceAfter(c, base *claim) int64 {
	return t.priceOfNeeds(c) - t.graph.at(base.at).refunded
}

// priceOfNeeds adds up the COMMITTED effects that a claim's needs name now.
func (t rulebook) priceOfNeeds(c *claim) int64 {
	return totalOf(oldestOf(take(t.namedByNeeds(c), 2*MaxNeeds), noLimit))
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

// refundedFor is what a dry run shows, so that the claim can be priced: the refunds so far of the effect that it names, or
// that has its slot, or had it. A retry is not shown those that it has yet to repeat, so it prices a charge that stands as before.
func (t rulebook) refundedFor(r *v1.ClaimRequest, v *claimVerdict) int64 {
	if t.graph == nil {
		return 0
	}
	effect := t.findClaimByText(r.Follows.GetToken())
	if effects := t.effectsFilling(&v.slot); effect == nil && len(effects) > 0 {
		effect = effects[0]
	} else if effect == nil {
		effect = t.mostRefundedIn(&v.slot)
	}
	if effect == nil {
		return 0
	}
	effect = t.heir(effect)
	refunded := t.graph.at(effect.at).refunded
	if refunded == 0 || effect.state != committed || t.outOfDate(effect, r, v) {
		return refunded
	}
	return refunded - t.refundsOf(effect, v.step.awaitsRepeat)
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

// refundOf is what one amendment gave back.
func (t rulebook) refundOf(part *claim) int64 {
	n := t.graph.at(part.at)
	return max(n.refunded-t.graph.at(n.follows).refunded, 0) // Less after a correction for an earlier part.
}

// refundedSince is what the amendments of an AMENDED claim have given back.
func (t rulebook) refundedSince(c *claim) int64 {
	return t.graph.at(t.heir(c).at).refunded - t.graph.at(c.at).refunded
}

// refundUnseen is nil unless a charge would take the place of one that has had a refund since its caller's view, and would take that back.
func (t rulebook) refundUnseen(r *v1.ClaimRequest, v *claimVerdict) *objection {
	if len(v.needs) == 0 || amends(r) || v.unpriced || t.changeLog == nil {
		return nil
	}
	effect := v.base
	if effect == nil {
		effect = t.mostRefundedIn(&v.slot)
	}
	if effect == nil || r.Amount == totalOf(v.needs)-t.graph.at(effect.at).refunded {
		return nil
	}
	o := objection{kind: viewStale, view: t.viewOf(v.step, r.Seen)}
	for _, part := range t.partsOf(effect)[1:] {
		if ch := t.lastChangeOf(t.baseOf(part)); ch != nil && t.refundOf(part) > 0 {
			o.addIfUnseen(t, v.step, ch, nil)
		}
	}
	return o.ifAny()
}

// isPricedAgain reports whether a request's amount is what a charge that was claimed for another comes to now. That is less once
// there has been a refund. It is another once the charge was amended to follow its needs, or a person has accepted it for new ones.
func (t rulebook) isPricedAgain(c *claim, claimedFor int64, r *v1.ClaimRequest) bool {
	effect := t.heir(c)
	if len(r.PricedOn) > 0 && t.wasAcceptedByHand(effect) {
		return true
	}
	if c.state != amended {
		return false
	}
	refunds := t.refundedSince(c)
	return r.Amount == claimedFor-refunds || len(r.Needs) > 0 && (r.Amount == effect.amount || r.Amount == effect.amount+refunds)
}

// mostRefundedIn picks among the effects whose place a claim for a slot would take. It is nil if none had a refund.
func (t rulebook) mostRefundedIn(s *slot) (most *claim) {
	var refunded int64
	for _, gone := range t.wantedIn(s) {
		if n := t.graph.at(gone.at); n.refunded > refunded {
			most, refunded = gone, n.refunded
		}
	}
	return most
}
