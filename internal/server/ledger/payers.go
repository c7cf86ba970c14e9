package ledger

import (
	"math"
	"slices"

	"intentledger/internal/server/ledger/requests"
)

// One part of a sale has paid for each booking: the first whose needs had it. A part that names no booking has paid for those that
// its amount covers. So a charge of 500 with no needs has paid for the room of 300 and the flight of 200 that stood then, and an add
// of 200 with no needs for the flight that its own step had booked. See journal/who-has-paid.md.

// pays reports whether a part has moved money for bookings. A refund is goodwill.
func (c *claim) pays() bool { return !c.failed() && !c.givesBack() && c.purpose() != purposeHold }

// payerOf returns the part of a sale that has paid for a booking at its present price, or nil. sure is false if only amounts say so.
func (t rulebook) payerOf(booking *claim, parts []*claim) (payer *claim, sure bool) {
	sale := parts[len(parts)-1]
	isNeeded := t.hasBase(sale.at, t.heir(booking))
	isIt := func(at offset) bool { return at >= booking.at && t.graph.original(at) == t.graph.original(booking.at) }
	for _, part := range parts {
		switch {
		case part.at < booking.at || !part.pays():
		case isNeeded && slices.ContainsFunc(t.partsNeededAtGrant(part), isIt):
			return t.payerFor(booking.stepName, part, sale)
		case (part.stepName == booking.stepName || t.opensPayment(part)) && slices.ContainsFunc(t.paidSilentlyBy(part), func(c *claim) bool { return isIt(c.at) }):
			return part, false
		case !isNeeded && part.details().own == booking.amount && t.paidSilentlyForAnother(part, booking):
			return part, false
		}
	}
	return nil, false
}

// paidSilentlyForAnother is for a follow-up of just the price of another step's booking. It has not paid for that if its own step may
// have a booking to pay for, as each of 100 sub-agents has a flight of 200.
func (t rulebook) paidSilentlyForAnother(part, booking *claim) bool {
	if part.commitSeq > callsSearched+1 && t.effectsAfter(part.commitSeq-callsSearched-1, 1)[0] > t.mustFindStep(part.stepName).order() {
		return false // Its step began before the entries that are searched.
	}
	paid := t.paidSilentlyBy(part)
	return hasClaim(paid, booking) && !slices.ContainsFunc(paid, func(c *claim) bool { return c.stepName == part.stepName })
}

// paidSilentlySince adds up the follow-ups after a fit that were just the price of bookings other than the named ones.
func (t rulebook) paidSilentlySince(then fit, sale *claim, named []*claim) (sum int64) {
	for part := sale; part.at > then.part.at; part = t.baseOf(part) {
		isItsPrice := func(c *claim) bool {
			return c.state == committed && c.amount == part.details().own && !hasClaim(named, c)
		}
		if slices.ContainsFunc(t.paidSilentlyBy(part), isItsPrice) {
			sum += part.details().own
		}
	}
	return sum
}

// payerOfLoss returns the part by which a sale stopped paying for a booking that was cancelled, or nil.
func (t rulebook) payerOfLoss(booking *claim, parts []*claim) (payer *claim, sure bool) {
	sale := parts[len(parts)-1]
	payer = firstThat(parts, func(part *claim) bool { return part.at > t.changedAt(booking.at) && part.pays() })
	if payer == nil || sale.ends.has(endsOfBasis) {
		return nil, false
	}
	return t.payerFor(t.cancellerOf(booking), payer, sale)
}

// payerFor judges a part that has made a sale fit some step's change. Another step's follow-up has not paid for that if it leaves
// some of the price open. If it is just what its own step has booked, nobody knows. Say that Ann's room rises by 50 and Bob's falls
// by 50. Cy's add for her own room then makes the total the price, and both of their adds may yet come.
func (t rulebook) payerFor(stepName string, part, sale *claim) (payer *claim, sure bool) {
	switch {
	case part.stepName == stepName || !requests.IsFollowUp(part.purpose()):
		return part, true
	case !t.coversItsNeeds(sale):
		return nil, false
	}
	return part, part.stated.asked != t.priceChangeBy(part.stepName, sale)
}

func (t rulebook) coversItsNeeds(sale *claim) bool {
	return plus(sale.totals().paid, t.refundedOf(sale)) >= totalOf(t.standingNeeds(sale))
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

// opensPayment reports whether a part is a charge, or the first capture of a hold.
func (t rulebook) opensPayment(part *claim) bool {
	return part.purpose() == purposeCharge || part.purpose() == purposeCapture && t.onlyHeld(t.baseOf(part))
}

// paidSilentlyBy returns the bookings that a part has paid for without naming any. A follow-up may be for one of its own step, or
// of its very amount. A discount may take up to half of the cheapest one's price.
func (t rulebook) paidSilentlyBy(part *claim) []*claim {
	if !part.pays() || part.purpose() == unstated || len(t.newNeedsOf(part)) > 0 {
		return nil
	}
	opens, amount := t.opensPayment(part), part.details().own
	bookings := slices.DeleteFunc(t.bookingsAround(part), func(booking *claim) bool {
		mayBeForIt := opens || amount == booking.amount || amount > booking.amount/2 && part.stepName == booking.stepName
		if booking.at > part.at {
			mayBeForIt = opens && t.paidInAdvance(part, booking) || !opens && amount == booking.amount && part.stepName == booking.stepName
		}
		return !mayBeForIt || !requests.SameCurrency(booking.currency(), part.currency()) || !t.leftUnpaidBy(part)(booking)
	})
	price, cheapest := int64(0), int64(math.MaxInt64)
	for _, booking := range bookings {
		price, cheapest = plus(price, booking.amount), min(cheapest, booking.amount)
	}
	if opens && price-plus(amount, t.refundedOf(part)) > cheapest/2 {
		return nil
	}
	return bookings
}

// bookingsAround returns the latest bookings that stood when a part was granted, and the first that came after it.
func (t rulebook) bookingsAround(part *claim) (bookings []*claim) {
	after := max(part.commitSeq, callsSearched+1) - callsSearched - 1
	for _, at := range slices.Backward(t.effectsAfter(after, 2*callsSearched)) {
		c := t.claimAt(t.claimAsOf(at).at)
		isLaterPart := func(later *claim) bool { return t.graph.original(later.at) == t.graph.original(c.at) }
		stood := c.state == committed || c.state == amended || t.changedAt(c.at) > part.at
		changesOlderOne := c.at > part.at && t.graph.at(c.at).predecessor() != 0
		if c.commitSeq != 0 && stood && !changesOlderOne && t.isBooking(c) && !slices.ContainsFunc(bookings, isLaterPart) {
			bookings = append(bookings, c)
		}
	}
	return bookings
}

// droppedSilently returns the bookings that a sale had paid for without naming them, and that the charge in its place cannot have in
// its amount. One that is worked out from its needs has nothing else in it.
func (t rulebook) droppedSilently(c, earlier *claim, priced bool) (dropped []*claim) {
	for _, part := range t.partsOf(earlier) {
		for _, booking := range t.paidSilentlyBy(part) {
			if now := t.lastMade(t.graph.latestOf(booking.at)); now.state == committed && t.leftUnpaidBy(c)(now) && !hasClaim(dropped, now) {
				dropped = append(dropped, now)
			}
		}
	}
	if !priced && plus(c.amount, t.refundedOf(c))-totalOf(t.standingNeeds(c)) >= totalOf(dropped) {
		return nil
	}
	return dropped
}

// stopWatchingPaidSilently follows the commit of a charge with no needs. If that is just the price of what another has dropped, it
// answers for those bookings from now on.
func (x *call) stopWatchingPaidSilently(c *claim) {
	if x.changeLog == nil || x.graph == nil || c.purpose() != purposeCharge || x.hasNeeds(c) {
		return
	}
	bookings := x.paidSilentlyBy(c)
	if totalOf(bookings) != c.amount {
		return
	}
	for _, booking := range bookings {
		for _, at := range x.graph.followersOf(booking.at) {
			if other := x.claimAt(at); other.state == committed && other.ends&endsOfBasis == endPresumed {
				b := x.graph.basisOf(at)
				b.lineages = withoutOffset(b.lineages, x.graph.lineageOf(booking.at))
				x.noteBasis(other, b)
				x.relist(at)
			}
		}
	}
}
