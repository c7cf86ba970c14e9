package ledger

import (
	"cmp"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/requests"
)

// A caller may ask for an amount that was right for what it believed. If the amount is just that one, the call is refused. Any
// other may have a tax or a discount in it, so the call is granted, and its sale is listed unless it comes to the exact price.

// ruleOnBeliefs follows the search for a claim's needs.
func (t rulebook) ruleOnBeliefs(r *v1.ClaimRequest, v *claimVerdict) claimRuling {
	purpose, asked := r.Terms.GetPurpose(), r.Amount
	if requests.FollowsUp(r) {
		asked = v.stated.asked
	}
	switch {
	case v.unpriced || asked == 0:
	case purpose == purposeCharge:
		return t.ruleOnKeptBookings(asked, r, v)
	case (purpose == purposeAdd || purpose == purposeCapture) && t.isPayment(v.base):
		if later := t.paidBackSince(v); later != nil {
			v.objection = &objection{kind: laterEffect, claims: []*claim{v.base}, laterStep: later.stepName}
			return claimObjected
		}
		if ruling := t.ruleOnDifference(asked, v); ruling != claimGranted {
			return ruling
		}
		return t.ruleOnKeptBookings(asked, r, v)
	}
	return claimGranted
}

// ruleOnKeptBookings is for a retry that asks for the Ritz at 900, is handed the Savoy at 450, and then asks to pay a fixed amount.
func (t rulebook) ruleOnKeptBookings(asked int64, r *v1.ClaimRequest, v *claimVerdict) claimRuling {
	isAdd := r.Terms.Purpose == purposeAdd
	if v.step.book == nil && v.step.links == nil || v.pricedFromNeeds(r) || isAdd && v.base.ends.has(endBaseLost|endPresumed) { // inheritBasis judges a difference.
		return claimGranted
	}
	kept, believed := t.keptAtOtherPrices(r, v)
	if len(kept) == 0 {
		return claimGranted
	}
	price, total := int64(0), t.priceOfBookingsPaid(r, v)
	for _, booking := range kept {
		price = plus(price, booking.amount) // As it was kept, without what has been added since.
	}
	forAnother, paidBefore := t.otherWorkOf(v.step, asked, kept)
	switch namesNeeds := len(r.Needs) > 0; {
	case asked == total, forAnother && !namesNeeds:
	case believed != 0 && (asked == total-price+believed || asked == believed && asked != price):
		v.others = kept
		return claimPaysOtherPrice
	case asked != price && (namesNeeds || !isAdd && !paidBefore):
		v.doubtful = true
	}
	return claimGranted
}

// keptAtOtherPrices returns the unpaid bookings that the live attempt was handed in place of dearer or cheaper ones, and that a
// payment may be for. believed is what it had asked for them, or 0 if the book does not say.
func (t rulebook) keptAtOtherPrices(r *v1.ClaimRequest, v *claimVerdict) (kept []*claim, believed int64) {
	s := v.step
	isPaid := func(booking *claim) bool {
		paysForIt := func(part *claim) bool {
			isOwn := part.stepName == s.name && part.purpose() != purposeHold && !part.givesBack() // Another's add may only have named all rooms.
			return (isOwn || part.purpose() == purposeCharge) && !part.failed() && t.wasFirstFor(part, booking)
		}
		return slices.ContainsFunc(t.dependentsOfChain(booking), func(at offset) bool {
			c := t.claimAt(at)
			return c.state == committed && t.isPayment(c) && (v.leaving() == nil || v.base.at != at) && slices.ContainsFunc(t.partsOf(c), paysForIt)
		})
	}
	mayBePaidFor := func(at offset, kind uint64) bool {
		isIt := func(c *claim) bool { return t.graph.original(c.at) == t.graph.original(at) }
		return kind != topicOf(&v.slot).kind && (len(r.Needs) == 0 || slices.ContainsFunc(v.needs, isIt))
	}
	isKnown := true
	for _, k := range t.keptUnasked(s, mayBePaidFor) {
		if booking := k.effect; t.isBooking(booking) && !isPaid(booking) {
			kept, believed, isKnown = append(kept, booking), plus(believed, k.asked), isKnown && k.asked != 0
		}
	}
	return kept, believed * int64(count(isKnown))
}

// otherWorkOf reports whether a step has a booking of just some amount besides those that it has kept, and whether it has paid.
func (t rulebook) otherWorkOf(s *step, amount int64, kept []*claim) (hasBooking, hasPaid bool) {
	for i := max(len(s.claims)-callsSearched, 0); i < len(s.claims); i++ {
		if c := t.claimOf(&s.claims[i]); c.state == committed && !hasClaim(kept, c) {
			hasBooking, hasPaid = hasBooking || t.isBooking(c) && c.amount == amount, hasPaid || t.isPayment(c) && !t.onlyHeld(c) && c.at > s.began
		}
	}
	return hasBooking, hasPaid
}

// paidBackSince returns a later step's add below 0, if the step's own add is for no booking of its own. That step may have called
// the trip off, and the later request wins.
func (t rulebook) paidBackSince(v *claimVerdict) *claim {
	s := v.step
	if v.stated.purpose != purposeAdd || len(v.needs) > 0 || len(t.cancellationsOf(s)) > 0 || len(s.linked(linkRival)) > 0 {
		return nil
	}
	for part := v.base; part.at > s.order() && requests.IsFollowUp(part.purpose()); part = t.baseOf(part) {
		if part.purpose() == purposeAdd && part.stated.asked < 0 && !part.failed() && t.mustFindStep(part.stepName).order() > s.order() {
			if !slices.ContainsFunc(s.claims[max(len(s.claims)-callsSearched, 0):], func(e stepClaim) bool { return t.isBooking(t.claimOf(&e)) }) {
				return part
			}
		}
	}
	return nil
}

// listIfDoubtful follows the grant of a claim, and returns how well its sale fits.
func (x *call) listIfDoubtful(c *claim, v *claimVerdict, misfit ends) ends {
	if !v.doubtful || misfit == 0 && x.hasNeeds(c) && x.paysExactly(c, x.refundedOf(c)) {
		return misfit
	}
	x.doubtAmount(c)
	return cmp.Or(misfit, endPresumed)
}
