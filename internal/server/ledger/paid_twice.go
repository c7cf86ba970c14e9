package ledger

import (
	"cmp"
	"math"
	"slices"

	"intentledger/internal/server/ledger/requests"
)

// An add or a capture is for what its step has done to the bookings. A step moves Ann from a room of 300 to one of 450. Before it
// adds the 150, another step charges the total anew, and that has the 150 in it. So the add is compared with what is still due.

// A priceChange is something that a step has done to a booking, or has asked for and found done.
type priceChange struct {
	before, after *claim // One may be nil.
	isOld         bool   // It was done before the step began, so the step may not mean to pay for it.
}

func (ch priceChange) price() int64 { return cmp.Or(ch.after, &claim{}).amount }
func (ch priceChange) rise() int64  { return ch.price() - cmp.Or(ch.before, &claim{}).amount }

// A stepBill adds up a step's changes by who has paid for them.
type stepBill struct {
	due int64 // For those that nobody has paid.
	// A difference would not be enough for one of those: the sale has replaced another, and has not paid for the booking before it either.
	lacksOldPrice bool

	price, rise int64    // Of those that another step has paid.
	changed     bool     // One of them is more than a new booking.
	presumed    []*claim // The bookings among them whose payer is only presumed.

	oldAmounts []int64 // The prices and rises of old changes that are in a replacing charge.
}

// mayRepeatOldAmount allows a quarter for a tax or a discount, unless the step has several such changes. One is near almost any amount.
func (bill *stepBill) mayRepeatOldAmount(asked int64) bool {
	return slices.ContainsFunc(bill.oldAmounts, func(amount int64) bool {
		return amount == asked || len(bill.oldAmounts) == 2 && math.Abs(float64(asked)/float64(amount)-1) <= 0.25
	})
}

// ruleOnDifference refuses the one amount that is known to be paid already, and doubts others.
func (t rulebook) ruleOnDifference(asked int64, v *claimVerdict) claimRuling {
	sale := v.base
	bill := t.billOf(v)
	v.doubtful = v.doubtful || bill.lacksOldPrice && asked < bill.due || bill.due == 0 && bill.mayRepeatOldAmount(asked)
	unpaid := slices.DeleteFunc(slices.Clone(v.needs), func(c *claim) bool { return t.hasBase(sale.at, c) || hasClaim(bill.presumed, c) })
	if twin := cmp.Or(t.mendedMeanwhile(asked, v), t.paidInReplacedSale(v)); twin != nil && (len(unpaid) == 0 || !t.hasNeeds(sale)) {
		bill, unpaid = stepBill{price: twin.stated.asked, rise: twin.stated.asked, changed: true}, nil
	}
	// Needs that name all rooms may reach another step's new one, which the add is for only if that is its price.
	isForAnother := len(unpaid) > 0 && len(unpaid) == len(v.needs) || slices.ContainsFunc(unpaid, func(c *claim) bool { return c.amount == asked })
	makesExact := plus(v.atGrant.totals().paid, t.refundedOf(sale)) == totalOf(t.standingNeeds(sale))
	if bill.price == 0 && bill.rise == 0 || asked == bill.due || isForAnother || makesExact {
		return claimGranted
	}
	isPaid := asked == bill.due+bill.rise || asked == bill.due+bill.price
	if seen := t.viewOf(v.step, v.request.Seen); isPaid && len(bill.presumed) == 0 && !slices.Contains(seen.known, sale.at) {
		v.objection = &objection{kind: differencePaid, claims: []*claim{sale}, view: seen, shown: []offset{sale.at}}
		return claimObjected
	}
	v.doubtful = v.doubtful || isPaid || bill.rise != 0 && bill.changed || asked > bill.due+bill.price/2
	return claimGranted
}

func (t rulebook) billOf(v *claimVerdict) (bill stepBill) {
	changes := t.priceChangesOf(v.step, v.needs)
	if len(changes) == 0 {
		return bill
	}
	parts := t.partsOf(v.base)
	replaced := t.graph.at(parts[0].at).predecessor()
	var paidFor, paidForEarlier []offset
	if slices.ContainsFunc(changes, func(ch priceChange) bool { return ch.before != nil }) {
		if paidFor = append(t.everNeededBy(parts), t.graph.at(v.base.at).needs...); replaced != 0 {
			paidForEarlier = t.everNeededBy(t.partsOf(t.claimAt(replaced)))
		}
		for _, part := range parts {
			for _, booking := range t.paidSilentlyBy(part) {
				paidFor = append(paidFor, booking.at)
			}
		}
	}
	for _, ch := range changes {
		hadOldPrice := ch.before != nil && (t.graph.anyOfLineage(paidFor, ch.before.at) || t.stoodForSilentCharge(ch.before, parts[0]))
		payer, sure := (*claim)(nil), true
		switch {
		case ch.after != nil:
			payer, sure = t.payerOf(ch.after, parts)
		case hadOldPrice || t.graph.anyOfLineage(paidForEarlier, ch.before.at):
			payer, sure = t.payerOfLoss(ch.before, parts)
		}
		switch {
		case payer == nil && hadOldPrice:
			bill.due += ch.rise()
		case payer == nil:
			bill.due += ch.price()
			bill.lacksOldPrice = bill.lacksOldPrice || replaced != 0 && ch.after != nil && t.claimAt(t.graph.lineageOf(ch.after.at)).stepName != ch.after.stepName
		case payer.stepName == v.step.name:
		case !ch.isOld:
			bill.price, bill.rise = bill.price+ch.price(), bill.rise+ch.rise()
			if bill.changed = bill.changed || ch.before != nil; !sure {
				bill.presumed = append(bill.presumed, cmp.Or(ch.after, ch.before))
			}
		case payer.at == parts[0].at && t.wasLeftToATotal(cmp.Or(ch.after, ch.before), payer): // A turn is judged before its calls are handed anything, so this refuses nothing.
			bill.oldAmounts = append(bill.oldAmounts, ch.price(), ch.rise())
		}
	}
	return bill
}

// wasLeftToATotal reports whether a booking's step never paid for it, and another's charge took it on in replacing the sale. A payment
// for it may then be on its way.
func (t rulebook) wasLeftToATotal(booking, charge *claim) bool {
	since := max(booking.at, t.changedAt(booking.at))
	for range salesSearched {
		before := t.graph.at(charge.at).predecessor()
		if before == 0 {
			return false
		}
		parts := t.partsOf(t.heir(t.claimAt(before)))
		if parts[0].at < since {
			paysForIt := func(part *claim) bool {
				return part.at > since && part.pays() && (part.stepName == booking.stepName || t.wasFirstFor(part, booking))
			}
			return charge.stepName != booking.stepName && !slices.ContainsFunc(parts, paysForIt)
		}
		charge = parts[0]
	}
	return true
}

// stoodForSilentCharge reports whether a booking stood when a sale was opened with no needs. Its change then lists that sale.
func (t rulebook) stoodForSilentCharge(booking, first *claim) bool {
	return booking.at < first.at && t.changedAt(booking.at) > first.at && len(t.partsNeededAtGrant(first)) == 0
}

// priceChangesOf returns a step's latest changes, one for each lineage. A step that has none pays for what its call names.
func (t rulebook) priceChangesOf(s *step, named []*claim) (changes []priceChange) {
	add := func(c *claim, gone bool, at offset) {
		isKnown := func(ch priceChange) bool {
			return t.graph.lineageOf(cmp.Or(ch.after, ch.before).at) == t.graph.lineageOf(c.at)
		}
		if c.commitSeq == 0 || t.heir(c).isLeaving() != gone || !t.isBooking(c) || slices.ContainsFunc(changes, isKnown) {
			return
		}
		ch := priceChange{after: c, isOld: at < s.order()}
		if before := t.graph.at(c.at).predecessor(); gone {
			ch.before, ch.after = c, nil
		} else if before != 0 {
			ch.before = t.lastMade(before)
		}
		changes = append(changes, ch)
	}
	for i := len(s.claims) - 1; i >= max(len(s.claims)-callsSearched, 0); i-- {
		add(t.claimOf(&s.claims[i]), false, s.order())
	}
	for _, at := range lastOf(s.linked(linkRelies), callsSearched) {
		add(t.claimAt(at), false, at)
	}
	for _, ch := range lastOf(t.cancellationsOf(s), callsSearched) {
		if c := t.changedEffect(ch); c != nil {
			add(c, true, ch.at)
		}
	}
	for _, at := range lastOf(s.linked(linkRival), callsSearched) {
		add(t.claimAt(at), true, t.changedAt(at))
	}
	if len(changes) == 0 {
		for _, c := range lastOf(named, callsSearched) {
			add(c, false, 0)
		}
	}
	return changes
}

func lastOf[T any](list []T, n int) []T { return list[max(len(list)-n, 0):] }

// mendedMeanwhile is for two steps that each find a sale short of 150. It returns another step's add or capture, if that has made the
// sale fit since this step began, and the step has booked nothing that is still to be paid. It must be of the very amount that is
// asked, unless a booking had changed. Several amounts mend that, so half to twice as much may be the same difference.
func (t rulebook) mendedMeanwhile(asked int64, v *claimVerdict) *claim {
	s, sale := v.step, v.base
	if sale.ends.has(endsOfBasis) || !t.coversItsNeeds(sale) {
		return nil
	}
	for part := sale; part.at > s.order() && part.stepName != s.name && requests.IsFollowUp(part.purpose()); part = t.baseOf(part) {
		share := float64(asked) / float64(part.stated.asked)
		if !part.pays() || part.stated.asked != asked && (share < 0.5 || share > 2 || !t.followsChange(part)) {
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

// followsChange reports whether a booking that a part's sale had paid for was changed or cancelled before that part.
func (t rulebook) followsChange(part *claim) bool {
	base := t.baseOf(part)
	return t.hasLostNeedOf(base) || slices.ContainsFunc(t.paidSilentlyBy(base), func(c *claim) bool { return t.unchangedHeir(c).gone() })
}

// hasUnneededBooking reports whether a step has made a priced booking that no payment needs. Its add may be for that.
func (t rulebook) hasUnneededBooking(s *step) bool {
	return slices.ContainsFunc(lastOf(s.claims, callsSearched), func(e stepClaim) bool {
		c := t.claimOf(&e)
		return c.amount != 0 && t.isBooking(c) && t.unaccompanied(c) && t.graph.at(c.at).predecessor() == 0
	})
}

// paidInReplacedSale is for an add whose key another step has used on a sale that this one has replaced. The new total has that
// step's room in it, but its keys are new. It returns that step's add or capture.
func (t rulebook) paidInReplacedSale(v *claimVerdict) *claim {
	sale := v.base
	isPaidFor := func(part *claim) bool {
		bookings := append(t.standingNeeds(v.base), t.paidSilentlyBy(t.firstPart(v.base))...)
		return slices.ContainsFunc(bookings, func(c *claim) bool { return c.stepName == part.stepName || c.amount == part.stated.asked })
	}
	for range callsSearched {
		before := t.graph.at(t.graph.original(sale.at)).predecessor()
		if before == 0 || v.stated.key == "" {
			break
		}
		sale = t.heir(t.claimAt(before))
		for _, part := range t.partsOf(sale) {
			isTwin := part.stated != nil && part.stated.key == v.stated.key && part.stepName != v.step.name && !part.failed() && !part.givesBack()
			if isTwin && isPaidFor(part) {
				return part
			}
		}
	}
	return nil
}
