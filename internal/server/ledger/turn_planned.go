package ledger

import (
	"cmp"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/requests"
)

// A call may need or follow up what an earlier call of its turn has yet to make. These judge as much of that as is known.

// judgeBookedNeeds judges the effects that stand already, and match a need of which the turn books another.
func (u *turn) judgeBookedNeeds(c *turnCall) claimRuling {
	v := &c.verdict
	booked := slices.DeleteFunc(slices.Clone(c.Claim.Needs), func(need *v1.Need) bool { return !u.books(need) })
	if len(booked) == 0 {
		return claimGranted
	}
	var standing []*claim
	for _, need := range booked {
		for _, other := range u.firstHolders(new(slotOf(need.Intent)), limits.MaxNeeds+len(v.dry.cancelled)) {
			switch {
			case v.dry.cancels(other) || other.flags.has(flagWrittenOff):
			case !other.meetsNeeds():
				v.unmet = &unmetNeed{inTheWay: other}
				return claimUnmet
			default:
				standing = append(standing, other)
			}
		}
		if len(v.needs)+len(standing) >= limits.MaxNeeds {
			v.unmet = &unmetNeed{intent: need.Intent, tooMany: true}
			return claimUnmet
		}
	}
	if v.objection = cmp.Or(u.needsOutdated(u.step, u.seen, booked, u.notHanded(standing)), u.unseenAmong(u.notHanded(standing))); v.objection != nil {
		return claimObjected
	}
	return claimGranted
}

// notHanded leaves out the effects that the turn's earlier calls will show their caller.
func (u *turn) notHanded(effects []*claim) []*claim {
	return slices.DeleteFunc(slices.Clone(effects), u.dry.keeps)
}

// unseenAmong objects to effects that the view lacks. Once the turn has booked its own, they are additions to a need that is met.
func (u *turn) unseenAmong(effects []*claim) *objection {
	o := objection{kind: viewStale, view: u.viewOf(u.step, u.seen)}
	for _, c := range effects {
		if len(o.claims) < limits.MaxRefusalClaims && !u.hasSeen(o.view, u.step, c) {
			o.claims, o.shown = append(o.claims, c), append(o.shown, c.at)
		}
	}
	return o.ifAny()
}

// judgeFollowUpOfPlanned is judgeAfterPlanned, and counts the change of the sale's total in its budget.
func (u *turn) judgeFollowUpOfPlanned(c *turnCall) claimRuling {
	r, v := c.request, &c.verdict
	p := u.plannedSaleOf(r)
	if p == nil {
		return claimGranted
	}
	if p.standing == nil && u.goesWithNeeds(p) {
		return v.saleWouldBeLost(nil)
	}
	if lost := u.lostSuccessions(u.step, &p.slot, &v.dry); len(lost) > 0 {
		v.others = lost
		return claimSucceeded
	}
	before, parts := p.amount(), len(p.calls)
	ruling := u.judgeAfterPlanned(r, v)
	if len(p.calls) > parts {
		p.adopt(c)
		ruling = u.judgeOwed(c, p.amount())
	}
	i := slices.IndexFunc(v.dry.beside, func(other plannedClaim) bool { return other.slot == p.slot && other.budget != "" })
	if ruling != claimGranted || i < 0 {
		return ruling
	}
	change := plannedClaim{p.slot, v.dry.beside[i].budget, plus(p.amount(), -before), p.currency, v.dry.beside[i].books}
	if change.amount > 0 {
		increase := r.CloneVT()
		increase.Budget, increase.Amount = change.budget, change.amount
		if ruling = u.ruleOnBudget(increase, v); ruling != claimGranted {
			v.request = increase
		}
	}
	v.dry.beside = append(slices.Clip(v.dry.beside), change)
	return ruling
}

// amount is what the sale would count for in its budget.
func (p *plannedSale) amount() int64 {
	var s status
	s.setSums(p.saleTotals)
	return s.amount
}

// refundsFallBefore reports whether a call is a new charge, and the turn has both lowered its price and refunded that from the old one.
func (u *turn) refundsFallBefore(c *turnCall) bool {
	old := c.verdict.base
	if old == nil || c.Claim.Terms.GetPurpose() != purposeCharge || c.Claim.Terms.Net || len(c.Claim.Needs) == 0 {
		return false
	}
	var fall int64
	for _, need := range u.standingNeeds(old) {
		fall = plus(fall, need.amount*int64(count(u.dry.cancels(need))))
	}
	for _, other := range u.planned {
		if slices.ContainsFunc(c.Claim.Needs, other.meets) {
			fall = plus(fall, -u.totalLeftBy(other))
		}
	}
	return fall > 0 && slices.ContainsFunc(u.planned, func(other *turnCall) bool {
		r := other.request
		passesItOn := r.Amount == fall || r.Amount > fall && other.verdict.dry.cancelsNeedOf(u.rulebook, old)
		return r.Terms.GetPurpose() == purposeRefund && other.verdict.slot == old.heldSlot() && passesItOn
	})
}

// judgeOwed is owedBookings for a call that brings its sale to a total, with the needs that the call itself will have.
func (u *turn) judgeOwed(c *turnCall, total int64) claimRuling {
	if u.owesNothing(u.step) {
		return claimGranted
	}
	r, after := c.request.CloneVT(), c.verdict
	r.Needs, r.Amount = c.Claim.Needs, total
	if requests.FollowsUp(r) {
		r.Follows = &v1.Follows{How: v1.Succession_SUCCESSION_AMEND}
	}
	for _, other := range u.planned {
		if slices.ContainsFunc(r.Needs, other.meets) {
			r.Amount = plus(r.Amount, -u.totalLeftBy(other))
		}
	}
	after.needs = slices.DeleteFunc(u.standingFor(r.Needs), after.dry.cancels)
	if owed := u.owedBookings(r, &after); len(owed) > 0 {
		c.verdict.others = owed
		return claimOwesBooking
	}
	return claimGranted
}
