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
		if ruling := t.ruleOnDifference(asked, v); ruling != claimGranted {
			return ruling
		}
		return t.ruleOnKeptBookings(asked, r, v)
	}
	return claimGranted
}

// ruleOnKeptBookings is for a retry that asks for the Ritz at 900, is handed the Savoy at 450, and then asks to pay a fixed amount.
func (t rulebook) ruleOnKeptBookings(asked int64, r *v1.ClaimRequest, v *claimVerdict) claimRuling {
	s := v.step
	if s.book == nil || v.pricedFromNeeds(r) {
		return claimGranted
	}
	var kept []*claim
	var price, believed int64
	for _, b := range s.book.all() {
		mayBeKept := b.reachedBy == s.began && !b.refused && b.base == 0 && b.place > b.part && b.topic.kind != topicOf(&v.slot).kind
		if !mayBeKept || len(r.Needs) > 0 && !slices.ContainsFunc(v.needs, func(c *claim) bool { return t.graph.original(c.at) == t.graph.original(b.part) }) {
			continue
		}
		n, booking := t.noteOf(b), t.claimAt(b.part)
		samePrice := n.AskedAmount != nil && *n.AskedAmount == booking.amount
		if wasKept(n) && !samePrice && booking.amount != 0 && t.isBooking(booking) && t.heir(booking).state == committed && !hasClaim(kept, booking) {
			kept, price, believed = append(kept, booking), plus(price, booking.amount), plus(believed, n.GetAskedAmount())
		}
	}
	if len(kept) == 0 {
		return claimGranted
	}
	total := t.priceOfBookingsPaid(r, v)
	switch {
	case asked == total || asked == price:
	case believed != 0 && (asked == believed || asked == total-price+believed):
		v.others = kept
		return claimPaysOtherPrice
	default:
		v.doubtful = true
	}
	return claimGranted
}

// ruleOnDifference is for a step that moves Ann from a room of 300 to one of 450. Before it adds the 150, another step charges
// the total anew, and that has the 150 in it.
func (t rulebook) ruleOnDifference(asked int64, v *claimVerdict) claimRuling {
	s, sale := v.step, v.base
	difference, changed := t.paidMeanwhile(s, sale)
	if twin := t.paidByChanger(s, sale); twin != nil {
		difference, changed = twin.stated.asked, true
	}
	if difference == 0 || plus(v.atGrant.totals().paid, t.refundedOf(sale)) == totalOf(t.standingNeeds(sale)) {
		return claimGranted
	}
	if !slices.ContainsFunc(v.needs, func(c *claim) bool { return !t.hasBase(sale.at, c) }) { // Or it is for something else.
		if seen := t.viewOf(s, v.request.Seen); asked == difference && !slices.Contains(seen.known, sale.at) {
			v.objection = &objection{kind: differencePaid, claims: []*claim{sale}, view: seen, shown: []offset{sale.at}}
			return claimObjected
		}
		v.doubtful = changed || asked > difference/2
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

// paidMeanwhile returns by how much a step has changed the price of a sale's bookings, as far as other steps' calls have since
// made the sale fit that. changed is false if the step has only added bookings.
func (t rulebook) paidMeanwhile(s *step, sale *claim) (difference int64, changed bool) {
	if !t.hasNeeds(sale) || sale.ends.has(endsOfBasis) {
		return 0, false
	}
	parts, own, others := t.partsOf(sale), s.order(), offset(0)
	for _, part := range parts {
		switch {
		case part.failed() || part.givesBack() || part.purpose() == purposeHold:
		case part.stepName == s.name:
			own = max(own, part.at)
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

// listIfDoubtful follows the grant of a claim, and returns how well its sale fits.
func (x *call) listIfDoubtful(c *claim, v *claimVerdict, misfit ends) ends {
	if !v.doubtful || misfit == 0 && x.hasNeeds(c) && x.paysExactly(c, x.refundedOf(c)) {
		return misfit
	}
	x.doubtAmount(c)
	return cmp.Or(misfit, endPresumed)
}
