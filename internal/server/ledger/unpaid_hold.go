package ledger

import (
	"slices"

	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/requests"
)

// A hold that has gone uncaptured excuses a failed capture only if nothing is left to pay for.

// leavesUnpaid reports whether the bookings that a hold was for stand, and other payments do not cover their price.
// A hold or a payment with no needs may be for any booking near it.
func (u stepTurns) leavesUnpaid(hold *claim) bool {
	needed := u.neededBy(hold)
	if u.wasPaidByAnother(hold, needed) || len(u.graph.at(hold.at).wants) > 0 && u.arePaid(needed, nil, hold) {
		return false
	}
	bookings := u.standingNear(hold, func(c *claim) bool { return c.amount > 0 && u.isBooking(c) && !hasClaim(needed, c) })
	forAnything := u.standingNear(hold, func(c *claim) bool { return len(u.graph.at(c.at).wants) == 0 })
	return !u.arePaid(append(needed, bookings...), forAnything, hold)
}

// wasPaidByAnother reports whether the step has followed its last failed capture of a hold with a payment of that kind and
// amount. That must need the hold's bookings too, or else be a new sale with no needs.
func (u stepTurns) wasPaidByAnother(hold *claim, needed []*claim) bool {
	var since []*claim
	for i := len(u.step.claims) - 1; i >= max(len(u.step.claims)-callsSearched, 0); i-- {
		switch c := u.claimOf(&u.step.claims[i]); {
		case c.purpose() != purposeCapture && c.purpose() != purposeCharge || c.heldSlot().kind != hold.heldSlot().kind:
		case c.state == void && c.purpose() == purposeCapture && u.graph.original(c.at) == u.graph.original(hold.at):
			return slices.ContainsFunc(since, func(paid *claim) bool {
				paysFor := u.standingNeeds(u.heir(paid))
				leftOut := func(booking *claim) bool { return !hasClaim(paysFor, booking) }
				inItsPlace := len(paysFor) > 0 && !slices.ContainsFunc(needed, leftOut) || len(paysFor) == 0 && u.graph.original(paid.at) > c.at
				return inItsPlace && paid.stated.asked == c.stated.asked && requests.SameCurrency(paid.currency(), c.currency())
			})
		case c.commitSeq != 0 && !c.failed() && u.heir(c).state == committed:
			since = append(since, c)
		}
	}
	return false
}

// arePaid counts some payments, and all that need the bookings. What was refunded of them has been paid all the same.
func (t rulebook) arePaid(bookings, payments []*claim, hold *claim) bool {
	var due int64
	for _, booking := range bookings {
		due += booking.amount
		for _, at := range t.dependentsOfChain(booking) {
			payments = append(payments, t.heir(t.claimAt(at)))
		}
	}
	counted := map[offset]bool{}
	for _, c := range payments {
		if counted[c.at] || c.state != committed || !t.isPayment(c) || t.onlyHeld(c) {
			continue
		}
		counted[c.at] = true
		if len(bookings) == 0 || requests.SameCurrency(c.currency(), bookings[0].currency()) {
			due -= c.totals().paid + t.refundedOf(c)
		} else if c.at > hold.at && c.heldSlot().kind == hold.heldSlot().kind { // No sum can be compared, but it has the hold's place.
			return true
		}
	}
	return len(bookings) == 0 || due <= 0 && len(counted) > 0
}

// neededBy returns what stands of a hold's needs.
func (t rulebook) neededBy(hold *claim) (bookings []*claim) {
	for _, wanted := range t.graph.at(hold.at).wants {
		for _, c := range t.firstHolders(&wanted, limits.MaxNeeds-len(bookings)) {
			if c.state == committed && !hasClaim(bookings, c) {
				bookings = append(bookings, c)
			}
		}
	}
	for _, at := range t.needsAtGrant(t.firstPart(hold)) { // It has no wants for those that it named by token.
		if c := t.heir(t.claimAt(at)); c.state == committed && !hasClaim(bookings, c) {
			bookings = append(bookings, c)
		}
	}
	return bookings
}

// standingNear picks from the effects of this step, those of a hold's, and the next that came after the hold.
func (u stepTurns) standingNear(hold *claim, fits func(*claim) bool) (effects []*claim) {
	hold = u.firstPart(hold)
	seen := map[offset]bool{}
	consider := func(part *claim) {
		if c := u.heir(part); c.state == committed && !seen[c.at] && fits(c) {
			effects, seen[c.at] = append(effects, c), true
		}
	}
	for i := range u.step.claims {
		if e := &u.step.claims[i]; e.state == committed || e.state == amended {
			consider(u.claimOf(e))
		}
	}
	for _, at := range u.effectsAfter(max(hold.commitSeq, limits.MaxNeeds)-limits.MaxNeeds, 2*limits.MaxNeeds) {
		if c := u.claimAsOf(at); c.at > hold.at || c.stepName == hold.stepName {
			consider(u.claimAt(c.at))
		}
	}
	return effects
}
