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
	if v.step.book == nil || v.pricedFromNeeds(r) || isAdd && v.base.ends.has(endBaseLost|endPresumed) { // inheritBasis judges a difference.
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
	for _, b := range s.book.all() {
		mayBeKept := b.reachedBy == s.began && !b.refused && b.base == 0 && b.place > b.part && b.topic.kind != topicOf(&v.slot).kind
		if !mayBeKept || len(r.Needs) > 0 && !slices.ContainsFunc(v.needs, func(c *claim) bool { return t.graph.original(c.at) == t.graph.original(b.part) }) {
			continue
		}
		n, booking := t.noteOf(b), t.claimAt(b.part)
		samePrice := n.AskedAmount != nil && *n.AskedAmount == booking.amount
		if wasKept(n) && !samePrice && booking.amount != 0 && t.heir(booking).state == committed && t.isBooking(booking) && !hasClaim(kept, booking) && !isPaid(booking) {
			kept, believed = append(kept, booking), plus(believed, n.GetAskedAmount())
		}
	}
	return kept, believed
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

// ruleOnDifference is for a step that moves Ann from a room of 300 to one of 450. Before it adds the 150, another step charges
// the total anew, and that has the 150 in it.
func (t rulebook) ruleOnDifference(asked int64, v *claimVerdict) claimRuling {
	s, sale := v.step, v.base
	difference, changed := t.paidMeanwhile(s, sale)
	if twin := cmp.Or(t.paidByChanger(s, sale), t.mendedMeanwhile(asked, v), t.paidInReplacedSale(v)); twin != nil {
		difference, changed = twin.stated.asked, true
	}
	forNothingElse := !slices.ContainsFunc(v.needs, func(c *claim) bool { return !t.hasBase(sale.at, c) })
	made, wasHanded := t.chargeHasItsBooking(asked, v)
	if made {
		difference, changed = asked, true
		// Needs that name all rooms may reach another step's new one, which the add is for only if that is its price.
		isItsPrice := func(c *claim) bool { return c.amount == asked && !t.hasBase(sale.at, c) }
		forNothingElse = forNothingElse || !slices.ContainsFunc(v.needs, isItsPrice) && !t.hasUnneededBooking(s)
	}
	// A turn is judged before its calls are handed anything, so a handed booking can only list the sale.
	v.doubtful = v.doubtful || wasHanded || t.differsFromUnpaid(asked, v)
	if difference == 0 || plus(v.atGrant.totals().paid, t.refundedOf(sale)) == totalOf(t.standingNeeds(sale)) {
		return claimGranted
	}
	if forNothingElse {
		if seen := t.viewOf(s, v.request.Seen); asked == difference && !slices.Contains(seen.known, sale.at) {
			v.objection = &objection{kind: differencePaid, claims: []*claim{sale}, view: seen, shown: []offset{sale.at}}
			return claimObjected
		}
		v.doubtful = v.doubtful || changed || asked > difference/2
	}
	return claimGranted
}

// paidByChanger is for a step that asked for a change, and found that another had made it since the step began. It returns that
// other step's add or capture, if there is one and the step has made none since.
func (t rulebook) paidByChanger(s *step, sale *claim) *claim {
	if len(s.linked(linkRelies))+len(s.linked(linkRival)) == 0 {
		return nil
	}
	for _, part := range slices.Backward(t.partsOf(sale)) {
		if part.failed() || part.purpose() != purposeAdd && part.purpose() != purposeCapture {
			continue
		}
		if part.stepName == s.name || part.at < s.order() {
			break
		}
		isItsChange := func(at offset) bool {
			c := t.claimAt(at)
			made := at > s.order() && c.stepName == part.stepName
			return t.isBooking(c) && (made || c.isLeaving() && t.changedAt(at) > s.order() && t.cancellerOf(c) == part.stepName)
		}
		if slices.ContainsFunc(s.linked(linkRelies), isItsChange) || slices.ContainsFunc(s.linked(linkRival), isItsChange) {
			return part
		}
	}
	return nil
}

// mendedMeanwhile is for two steps that each find a sale short of 150. It returns another step's add or capture of the very amount
// that is asked, if that has made the sale fit since this step began, and the step has booked nothing that is still to be paid.
func (t rulebook) mendedMeanwhile(asked int64, v *claimVerdict) *claim {
	s, sale := v.step, v.base
	if sale.ends.has(endsOfBasis) || plus(sale.totals().paid, t.refundedOf(sale)) < totalOf(t.standingNeeds(sale)) {
		return nil
	}
	for part := sale; part.at > s.order() && part.stepName != s.name && requests.IsFollowUp(part.purpose()); part = t.baseOf(part) {
		if part.failed() || part.givesBack() || part.stated.asked != asked {
			continue
		}
		wasUnfounded := t.graph.at(t.graph.amendedBy(part.at)).unfoundedAt != 0 || t.graph.basisOf(part.at).since != part.at
		tookThemOn := len(v.needs) > 0 && !slices.ContainsFunc(v.needs, func(c *claim) bool { return !t.wasFirstFor(part, c) })
		if (wasUnfounded || tookThemOn) && !t.hasUnneededBooking(s) {
			return part
		}
	}
	return nil
}

// hasUnneededBooking reports whether a step has made a priced booking that no payment needs. Its add may be for that.
func (t rulebook) hasUnneededBooking(s *step) bool {
	return slices.ContainsFunc(s.claims[max(len(s.claims)-callsSearched, 0):], func(e stepClaim) bool {
		c := t.claimOf(&e)
		return c.amount != 0 && t.isBooking(c) && t.unaccompanied(c) && t.graph.at(c.at).predecessor() == 0
	})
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

// paidMeanwhile returns by how much a step has changed the price of a sale's bookings, as far as other steps' calls have since
// made the sale fit that. changed is false if the step has only added bookings.
func (t rulebook) paidMeanwhile(s *step, sale *claim) (difference int64, changed bool) {
	isOwn := func(need *claim) bool { return need.stepName == s.name || s.entry(t.graph.original(need.at)) != nil }
	if !t.hasNeeds(sale) || sale.ends.has(endsOfBasis) || len(t.cancellationsOf(s)) == 0 && !slices.ContainsFunc(t.standingNeeds(sale), isOwn) {
		return 0, false
	}
	parts, own, others := t.partsOf(sale), s.order(), offset(0)
	for _, part := range parts {
		switch {
		case part.failed() || part.givesBack() || part.purpose() == purposeHold:
		case part.stepName == s.name:
			own = max(own, part.at)
		case part.at > s.order() && requests.IsFollowUp(part.purpose()) && part.stated.asked == t.priceChangeBy(part.stepName, sale):
		default:
			others = part.at
		}
	}
	if others < own {
		return 0, false
	}
	needs := t.standingNeeds(sale)
	if plus(sale.totals().paid, t.refundedOf(sale)) < totalOf(needs) { // Additions that leave some of the price open were for other bookings.
		others = parts[0].at
	}
	for _, need := range needs {
		for _, part := range t.partsOf(need) {
			if part.stepName == s.name && own < part.at && part.at < others {
				difference, changed = difference+part.amount-t.totalsBefore(part).paid, changed || t.graph.amendedBy(part.at) != 0
			}
		}
	}
	cancellations := since(t.cancellationsOf(s), own)
	if len(cancellations) == 0 {
		return difference, changed
	}
	if before := t.graph.at(parts[0].at).predecessor(); before != 0 {
		parts = append(t.partsOf(t.claimAt(before)), parts...)
	}
	paidFor := append(t.everNeededBy(parts), t.graph.at(sale.at).needs...)
	for _, ch := range cancellations {
		if ch.at > others || !t.graph.anyOfLineage(paidFor, ch.claim) {
			continue
		}
		if c := t.changedEffect(ch); c != nil && (c.stepName != s.name || c.at < own) {
			difference, changed = difference-c.amount, true
		}
	}
	return difference, changed
}

// priceChangeBy adds up what a step has booked of a sale's needs, less the bookings that it has cancelled.
func (t rulebook) priceChangeBy(stepName string, sale *claim) (change int64) {
	for _, need := range t.standingNeeds(sale) {
		for _, part := range t.partsOf(need) {
			if part.stepName == stepName {
				change += part.amount - t.totalsBefore(part).paid
			}
		}
	}
	cancellations := t.cancellationsOf(t.mustFindStep(stepName))
	for _, ch := range cancellations[:min(len(cancellations), callsSearched)] {
		if c := t.changedEffect(ch); c != nil && c.stepName != stepName && t.isBooking(c) {
			change -= c.amount
		}
	}
	return change
}

// listIfDoubtful follows the grant of a claim, and returns how well its sale fits.
func (x *call) listIfDoubtful(c *claim, v *claimVerdict, misfit ends) ends {
	if !v.doubtful || misfit == 0 && x.hasNeeds(c) && x.paysExactly(c, x.refundedOf(c)) {
		return misfit
	}
	x.doubtAmount(c)
	return cmp.Or(misfit, endPresumed)
}
