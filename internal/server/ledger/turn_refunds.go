package ledger

import (
	"cmp"
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// A new charge takes off the refunds of the old one, also when its own turn has cancelled or refunded that.

// judgeCarriedRefunds is for a call that would otherwise be granted.
func (u *turn) judgeCarriedRefunds(c *turnCall) claimRuling {
	v := &c.verdict
	if c.Claim.Terms.GetPurpose() != purposeCharge || c.Claim.Terms.Net || len(c.Claim.Needs) == 0 {
		return claimGranted
	}
	old := v.base
	if old == nil {
		if old = u.cancelledBefore(c); old == nil {
			return u.judgeWaivedRefunds(c)
		}
		if ruling := u.ruleOnRefundsOf(old, c.request, v); ruling != claimGranted {
			return ruling
		}
	}
	if u.causesRefundedFall(old) {
		return v.misstated(v1.Reason_REASON_CONFLICT, []*claim{old}, "the turn lowers the price by what was refunded, so that may be in this amount already; take off what is still due, and set net")
	}
	refunded := u.refundedOf(old)
	for _, refund := range u.plannedRefundsOf(old) {
		if refunded = plus(refunded, refund.Claim.Amount); u.passesOnEarlierFall(refund, old, refunded) {
			return v.misstated(v1.Reason_REASON_CONFLICT, nil, refundsAFall)
		}
	}
	if amount := plus(c.Claim.Amount, -refunded); amount < v.atGrant.amount {
		v.atGrant = statusOf(v.stated, saleTotals{}, amount)
		return u.ruleOnLowering(c.Claim, amount, v)
	}
	return claimGranted
}

// judgeWaivedRefunds is for a charge whose bookings the turn changes, and which an earlier step's cancelled charge had paid for.
func (u *turn) judgeWaivedRefunds(c *turnCall) claimRuling {
	var refunded int64
	for _, gone := range u.waivedFor(slices.DeleteFunc(u.standingFor(c.Claim.Needs), u.dry.removes), &c.verdict.slot, nil) {
		refunded = plus(refunded, u.refundedOf(gone))
	}
	return u.ruleOnLowering(c.Claim, plus(c.Claim.Amount, -refunded), &c.verdict)
}

const refundsAFall = "the turn refunds a fall in price, which may be in this amount already; leave the refund out, or set net"

// cancelledBefore returns the charge that the turn has cancelled, and whose refunds a new one would carry on, or nil.
func (u *turn) cancelledBefore(c *turnCall) *claim {
	return firstThat(u.dry.cancelled, func(old *claim) bool {
		if !old.stands() || !old.overlaps(&c.verdict.slot) || !u.isStatedPayment(old) {
			return false
		}
		tookThemOff := func(other *turnCall) bool {
			return other.Claim.Terms.GetPurpose() == purposeCharge && len(other.Claim.Needs) > 0 && old.overlaps(&other.verdict.slot) && other.verdict.ruling == claimGranted
		}
		if slices.ContainsFunc(u.planned, tookThemOff) {
			return false
		}
		paidFor := func(booking *claim) bool { return u.hasBase(old.at, booking) }
		return old.unfounded() || u.dry.cancelsNeedOf(u.rulebook, old) || slices.ContainsFunc(u.standingFor(c.Claim.Needs), paidFor)
	})
}

func (u *turn) plannedRefundsOf(sale *claim) []*turnCall {
	return slices.DeleteFunc(slices.Clone(u.planned), func(c *turnCall) bool {
		return c.Claim.Terms.GetPurpose() != purposeRefund || c.sale == nil || c.sale.standing == nil || c.sale.standing.at != sale.at
	})
}

// passesOnEarlierFall is refundsOfFalls for a planned refund, which brings the sale's refunds to a total, and a fall from before the turn.
func (u *turn) passesOnEarlierFall(refund *turnCall, sale *claim, total int64) bool {
	amount := refund.Claim.Amount
	isIt := func(fall priceFall) bool { return fall.is(amount) || fall.is(total) }
	planned := &claim{at: u.history.End()}
	planned.editDetails(func(d *details) { d.own = amount })
	falls := fallsBefore(planned, u.fallsNotAdded(sale))
	if slices.ContainsFunc(falls, isIt) {
		return true
	}
	if refund.verdict.dry.changesNeedOf(u.rulebook, sale) {
		return false
	}
	if !sale.unfounded() {
		return len(falls) > 0
	}
	price := u.priceOfNeeds(sale) - (total - amount)
	return price < plus(refund.paidAfter, amount) && (len(refund.Claim.Needs) > 0 || u.mayBringToPrice(sale, u.step.name, refund.paidAfter, price))
}

// causesRefundedFall is refundsOfFalls for a refund from before the turn, and a planned fall.
func (u *turn) causesRefundedFall(sale *claim) bool {
	lowers := func(part *claim) bool {
		return part.purpose() == purposeAdd && !part.failed() && part.details().own < 0
	}
	if u.refundedOf(sale) == 0 || slices.ContainsFunc(u.partsOf(sale), lowers) {
		return false
	}
	refunds := slices.DeleteFunc(slices.Collect(u.followUpsOf(sale, purposeRefund)), (*claim).failed)
	return slices.ContainsFunc(u.standingNeeds(sale), func(need *claim) bool {
		if !u.loses(need) {
			return false
		}
		fall := priceFall{amount: need.amount}
		takesItsPlace := func(c *turnCall) bool { return need.overlaps(&c.verdict.slot) }
		if next := cmp.Or(u.plannedFor(need), firstThat(u.planned, takesItsPlace)); next != nil {
			fall.amount, fall.isDifference = need.amount-u.totalLeftBy(next), true
		}
		return slices.ContainsFunc(refunds, func(refund *claim) bool {
			return (!fall.isDifference || refund.stepName == u.step.name) && (fall.is(u.refundOf(refund)) || fall.is(u.refundedOf(sale)))
		})
	})
}
