package ledger

import (
	"slices"

	"intentledger/internal/server/ledger/requests"
)

// A flight of 200 is dropped, and its price goes back by a refund. The next charge leaves the flight out, so the refund must not come
// off it as well. The refund may come before the flight's cancellation or long after it, so this is judged at that next charge.

// mayPassOnFall is what was seen at a refund's grant. See mayFollowPrice.
func (c *claim) mayPassOnFall() bool { return c.purpose() == purposeRefund && c.fall == fallIsUnclear }

// A priceFall is a change by which a booking went, or came to cost less.
type priceFall struct {
	*change
	amount, fee  int64
	isDifference bool // Another booking has taken its place.
	currency     string
	rebooked     *claim // If a later step has booked its place anew.
}

// is reports whether some money is just what a fall would give back.
func (f priceFall) is(money int64) bool {
	return money > 0 && (money == f.amount || money == f.amount-f.fee)
}

// refundsOfFalls is how much of a sale's refunds may only have passed on falls in the price of its bookings. payer is about to pay anew.
func (t rulebook) refundsOfFalls(sale *claim, payer *step) (sum int64) {
	refunds := slices.DeleteFunc(slices.Collect(t.followUpsOf(sale, purposeRefund)), (*claim).failed)
	if len(refunds) == 0 {
		return 0
	}
	everyFall, first, keptAt := t.fallsNotAdded(sale), t.graph.original(sale.at), t.lastKeptAt(sale)
	for _, refund := range refunds {
		// Goodwill of 20 may happen to equal what a later room costs less. The charge has not been kept since, so only the new one passes that on.
		falls := slices.DeleteFunc(fallsBefore(refund, everyFall), func(fall priceFall) bool {
			return fall.isDifference && keptAt < fall.at && refund.at < fall.at && !t.madeBoth(refund, fall)
		})
		var all priceFall
		for _, fall := range falls {
			all.amount, all.fee = plus(all.amount, fall.amount), plus(all.fee, fall.fee)
		}
		isIt := func(fall priceFall) bool {
			return fall.is(t.refundOf(refund)) || fall.is(t.refundedOf(sale)) || !requests.SameCurrency(fall.currency, sale.currency())
		}
		followsIt := func(fall priceFall) bool { return refund.at > first && t.settlesUp(refund, fall, payer) }
		// A step that keeps the charge, and passes nothing on, may hold that an earlier refund has settled the fall.
		leftToIt := func(fall priceFall) bool {
			passesItOn := func(other *claim) bool { return fall.is(t.refundOf(other)) }
			return max(refund.at, fall.at) < keptAt && !slices.ContainsFunc(refunds, passesItOn)
		}
		mayBeFor := func(fall priceFall) bool {
			return isIt(fall) || followsIt(fall) || leftToIt(fall) || refund.at > first && t.standsInForChanger(refund, fall, sale, payer)
		}
		if refund.at > first && refund.mayPassOnFall() || isIt(all) || slices.ContainsFunc(falls, mayBeFor) {
			sum = plus(sum, t.refundOf(refund))
		}
	}
	return min(sum, t.refundedOf(sale))
}

// lastKeptAt returns where a sale last fitted its bookings. One that has gone has forgotten its basis, so it goes by its parts.
func (t rulebook) lastKeptAt(sale *claim) offset {
	if since := t.graph.basisOf(sale.at).since; since != sale.at {
		return since
	}
	for _, part := range slices.Backward(t.partsOf(sale)) {
		if t.fittedAtCommit(part) {
			return part.at
		}
	}
	return t.graph.original(sale.at)
}

func (t rulebook) fittedAtCommit(part *claim) bool {
	return part.commitSeq != 0 && !t.claimAsOf(t.effectsAfter(part.commitSeq-1, 1)[0]).unfounded()
}

// fallsBefore returns what was left of some falls at a refund's grant, by which time a room that had gone may have been booked anew.
func fallsBefore(refund *claim, all []priceFall) (falls []priceFall) {
	for _, fall := range all {
		if fall.rebooked != nil && fall.rebooked.at < refund.at && !fall.is(refund.details().own) {
			fall.amount, fall.isDifference = fall.amount-fall.rebooked.amount, true
		}
		if fall.amount > 0 {
			falls = append(falls, fall)
		}
	}
	return falls
}

// settlesUp reports whether a refund of any amount may be for a fall: the charge had been kept after the fall, or the
// step that caused the fall has made the refund in place of a new charge.
func (t rulebook) settlesUp(refund *claim, fall priceFall, payer *step) bool {
	if t.madeBoth(refund, fall) && refund.stepName != payer.name {
		return true
	}
	return refund.at > fall.at && t.fittedAtCommit(refund)
}

// standsInForChanger reports whether a refund during a change may have covered its fall after all, since the changing step has not
// paid anew. That step has finished, or it has dropped a booking and another pays.
func (t rulebook) standsInForChanger(refund *claim, fall priceFall, sale *claim, payer *step) bool {
	if fall.attempt == 0 || refund.at < fall.at || t.refundOf(refund) < fall.amount-fall.fee {
		return false
	}
	changer := t.stepOf(fall.attempt)
	paysAnew := changer.name == payer.name || t.cancellerOf(sale) == changer.name
	return !paysAnew && (changer.done() || !fall.isDifference)
}

// madeBoth reports whether one step has made a refund and caused a fall.
func (t rulebook) madeBoth(refund *claim, fall priceFall) bool {
	return fall.attempt != 0 && t.stepNameOf(fall.attempt) == refund.stepName
}

// fallsNotAdded returns the falls of a sale's bookings since it was made, but for those that an addition below 0 has passed on.
func (t rulebook) fallsNotAdded(sale *claim) (falls []priceFall) {
	parts := t.partsOf(sale)
	bookings := t.everNeededBy(parts)
	added := t.givenBackBeside(sale, bookings)
	for _, part := range parts {
		if part.purpose() == purposeAdd && !part.failed() {
			added = plus(added, max(-part.details().own, 0))
		}
	}
	for _, booking := range bookings {
		falls = append(falls, t.fallsSince(booking)...)
	}
	return slices.DeleteFunc(falls, func(fall priceFall) bool {
		due := max(fall.amount-fall.fee, 0)
		if added < due {
			return false
		}
		added -= due
		return true
	})
}

// givenBackBeside adds up the additions below 0 since a sale was made, in the other halves of its split: the sales whose changed
// bookings are all among its own.
func (t rulebook) givenBackBeside(sale *claim, bookings []offset) (sum int64) {
	if len(bookings) == 0 {
		return 0
	}
	isAnother := func(booking offset) bool {
		return !slices.ContainsFunc(bookings, func(own offset) bool { return t.graph.lineageOf(own) == t.graph.lineageOf(booking) })
	}
	first := t.graph.original(sale.at)
	anyTime := sale.heldSlot().atAnyTime()
	for _, other := range oldestOf(append(t.firstHolders(&anyTime, salesSearched), t.latelyGoneFrom(&anyTime)...), noLimit) {
		if other.commitSeq == 0 || t.graph.original(other.at) == first {
			continue
		}
		for _, part := range t.partsOf(other) {
			if part.at < first || part.purpose() != purposeAdd || part.failed() || part.details().own >= 0 {
				continue
			}
			if theirs := t.everNeededBy(t.partsOf(part)); len(theirs) > 0 && !slices.ContainsFunc(theirs, isAnother) {
				sum = plus(sum, -part.details().own)
			}
		}
	}
	return sum
}

// fallsSince returns the latest falls in the lineage of a booking, from that booking on.
func (t rulebook) fallsSince(booking offset) (falls []priceFall) {
	var next *claim
	for _, c := range take(t.members(t.graph.latestOf(booking)), salesSearched) {
		if c.at < booking || c.commitSeq == 0 {
			continue
		}
		if ch := t.lastChangeOf(c); ch != nil && (c.gone() || c.state == cancelling) {
			fall := priceFall{change: ch, amount: c.amount, currency: c.currency()}
			if next != nil && (t.graph.at(next.at).follows != 0 || ch.attempt != 0 && t.stepNameOf(ch.attempt) == next.stepName) {
				fall.amount, fall.isDifference = c.amount-next.amount, true
			} else if next != nil && requests.SameCurrency(c.currency(), next.currency()) {
				fall.rebooked = next
			}
			if fall.amount > 0 && c.state == compensated && !c.flags.has(flagFeeAwaited) {
				fall.fee = t.feeOf(c)
			}
			if fall.amount > 0 {
				falls = append(falls, fall)
			}
		}
		next = c
	}
	return falls
}

// factsAroundNeeds bounds how far from a grant, or from each other, the facts of its needs lie.
const factsAroundNeeds = 16

// everNeededBy returns the bookings that some parts needed at their grants: the first of each lineage that has changed since.
// The graph forgets a need that has gone, so they are read from the history.
func (t rulebook) everNeededBy(parts []*claim) (bookings []offset) {
	if t.changeLog == nil {
		return nil
	}
	seen := map[offset]bool{}
	for _, part := range parts {
		others := 0
		for at := range t.factsBeyond(part.at, false) {
			var f fact
			if t.read(at, &f); f.kind != factRelated || f.claim != part.at || f.relation != relNeeds {
				if others++; others == factsAroundNeeds {
					break
				}
			} else if lineage := t.graph.lineageOf(f.other); !seen[lineage] && t.changeLog.latestOfEffect[t.graph.original(f.other)] != nil {
				seen[lineage], bookings = true, append(bookings, f.other)
			}
		}
	}
	return bookings
}
