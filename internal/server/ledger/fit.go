package ledger

import (
	"math"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/requests"
)

// Only the right amount makes a payment fit bookings that have changed. A room of 300 was charged 330 with its tax, and has become
// one of 450. An add of 150 ends the listing, since the total has moved as far as the price. So do one of 120, which makes the
// total the price, and one of 165, which has the same tax. After any other the payment stays listed. See journal/needs-of-a-sale.md.

// inheritBasis is for an amendment that keeps its sale's needs, and may name more. It returns how well the sale then fits, and the
// attempt that must still deal with that.
func (x *call) inheritBasis(c, base *claim, needs []*v1.Need, named []*claim, priced bool) (misfit ends, blamed offset) {
	misfit, namesNeeds := base.ends&endsOfBasis, len(needs) > 0
	if c.purpose() == unstated {
		misfit &^= endPresumed // A new total is for the bookings as they are.
	}
	if misfit == 0 {
		return 0, 0
	}
	x.noteBasis(c, x.graph.basisOf(base.at))
	byBlamed := base.blamed != 0 && x.stepNameOf(base.blamed) == c.stepName
	pays := c.purpose() == purposeAdd || c.purpose() == purposeCapture // Another step's refund is goodwill.
	mayMend := byBlamed || namesNeeds || pays && !x.hasUnneededBooking(c.step)
	switch {
	case mayMend && x.mendByAmount(c, base, namesNeeds):
		misfit = 0
	case !namesNeeds:
		return misfit, base.blamed
	case !c.givesBack() && !x.isPayment(base), misfit.has(endBaseLost) && (byBlamed || priced) && x.takesWordFor(c, base, named, priced):
		x.setBases(c, oldestOf(append(x.standingNeeds(c), slices.DeleteFunc(slices.Clone(named), func(need *claim) bool { return need.at == base.at })...), noLimit))
		x.noteBasis(c, basis{since: x.history.End()})
		misfit = x.misfitOf(c)
	case !misfit.has(endBaseLost):
		misfit = x.misfitOf(c)
	case byBlamed || !c.givesBack() && (base.blamed == 0 || x.stepOf(base.blamed).done()):
		for _, booking := range named { // Its amount may have a tax or a discount in it, which is for a person to judge.
			if !x.hasBase(c.at, booking) && booking.at != base.at {
				x.relate(c.at, relNeeds, booking.at)
			}
		}
		x.doubtAmount(c)
		return x.misfitOf(c), 0
	default:
		return misfit, base.blamed
	}
	if misfit == 0 {
		x.noteBasis(c, basis{since: x.history.End()})
		if namesNeeds {
			x.forgetEmptyWants(c, needs)
		}
	}
	return misfit, 0
}

// doubtAmount lists the sale of a part, by putting the part among its own presumed bookings. That lasts until the sale is kept, or
// a later part brings it to the right amount.
func (x *call) doubtAmount(c *claim) {
	b := x.graph.basisOf(c.at)
	b.presumed = withOffset(b.presumed, c.at)
	x.noteBasis(c, b)
}

// firstDoubted returns the first such part, or 0.
func (t rulebook) firstDoubted(sale *claim, b basis) offset {
	for _, at := range b.presumed {
		if t.graph.original(at) == t.graph.original(sale.at) {
			return at
		}
	}
	return 0
}

// mendByAmount reports whether an amendment's amount makes its sale fit, and if so gives it the bookings that it pays for.
// The amount may go on leaving out a flight which the sale has dropped. goOnWatching then lists it for that.
func (x *call) mendByAmount(c, base *claim, namesNeeds bool) bool {
	bookings := x.namedNow(c)
	if !x.paysExactly(c, x.refundedOf(base)) {
		if !requests.IsFollowUp(c.purpose()) || !x.isPayment(base) {
			return false
		}
		then := x.lastFitOf(c)
		paidApart, isShared := x.paidApartForLost(then, base, bookings)
		isDropped := func(booking *claim) bool {
			return slices.Contains(then.lineages, x.graph.lineageOf(booking.at)) && !x.graph.anyOfLineage(then.needs, booking.at)
		}
		switch {
		case c.givesBack() && !namesNeeds && !isShared: // It may be goodwill.
			return false
		case paidApart > 0 && x.paidSince(then, c, base) == -paidApart, x.movesWithPrice(then, c, base, bookings):
		default:
			if bookings = slices.DeleteFunc(bookings, isDropped); !x.movesWithPrice(then, c, base, bookings) {
				return false
			}
		}
	}
	x.setBases(c, bookings)
	return true
}

// paidApartForLost is for a sale whose parts each paid for their own bookings, with or without tax. If some of those have gone
// since a fit, and nothing else has changed, it adds up the parts that were only for them.
func (t rulebook) paidApartForLost(then fit, sale *claim, bookings []*claim) (sum int64, isShared bool) {
	var lost []offset
	for _, at := range then.needs {
		if !hasClaim(bookings, t.unchangedHeir(t.claimAt(at))) {
			lost = append(lost, t.graph.original(at))
		}
	}
	if len(then.needs)-len(lost) != len(bookings) || len(then.presumed) > 0 {
		lost = nil
	}
	left := len(lost)
	for _, part := range t.partsOf(sale) {
		if part.failed() || part.givesBack() || part.purpose() == purposeHold || part.purpose() == unstated {
			continue
		}
		own := t.newNeedsOf(part)
		isShared = isShared || len(own) > 0 && part.stated.key != ""
		if len(own) > 0 && !slices.ContainsFunc(own, func(at offset) bool { return !slices.Contains(lost, at) }) {
			sum, left = sum+part.details().own, left-len(own)
		}
	}
	return sum * int64(count(left == 0)), isShared
}

// takesWordFor reports whether an add that names its changed bookings counts as their difference, although the sums do not show
// that. Either the bookings have no prices in its currency, or it was worked out from them and is half to twice their difference.
func (t rulebook) takesWordFor(c, base *claim, named []*claim, priced bool) bool {
	if c.givesBack() || c.details().own == 0 || t.firstDoubted(c, t.graph.basisOf(c.at)) != 0 {
		return false
	}
	then, bookings := t.lastFitOf(c), t.namedNow(c)
	price, priceThen := totalOf(bookings), t.priceAt(then, then.needs)
	if price == 0 && priceThen == 0 || slices.ContainsFunc(named, func(booking *claim) bool { return !requests.SameCurrency(booking.currency(), c.currency()) }) {
		return true
	}
	share := float64(t.paidSince(then, c, base)) / float64(price-priceThen)
	return priced && c.stated.asked != totalOf(named) && 0.5 <= share && share <= 2
}

// refitAfterAmount follows a move in which a follow-up turns out to have had another amount than it was granted.
func (x *call) refitAfterAmount(c *claim, was *status) {
	pays := c.purpose() == purposeAdd || c.purpose() == purposeCapture
	if !pays || c.state != committed || !x.isPayment(c) {
		return
	}
	judged := was.details().own
	if was.commitSeq == 0 {
		var granted fact
		x.readKind(c.at, factGranted, &granted)
		judged = granted.status.details().own
	}
	if c.details().own == judged {
		return
	}
	base := x.baseOf(c)
	switch {
	case c.ends.has(endsOfBasis):
		if x.mendByAmount(c, base, false) {
			x.noteBasis(c, basis{since: x.history.End()})
			f := x.move(c, c.state, causeNoted)
			f.status.ends, f.status.blamed = c.ends&^endsOfBasis, 0
			x.record(&f, nil, c)
		}
	case x.graph.at(base.at).unfoundedAt != 0 && !x.onlyHeld(base) && judged != 0 && !x.paysExactly(c, x.refundedOf(c)) && x.hasLostNeedOf(base):
		x.doubtAmount(c)
		x.setEnds(c, c.ends|endPresumed)
	}
}

// hasLostNeedOf reports whether a booking that a part was granted for has changed or gone.
func (t rulebook) hasLostNeedOf(part *claim) bool {
	return slices.ContainsFunc(t.partsNeededAtGrant(part), func(at offset) bool { return t.unchangedHeir(t.claimAt(at)).gone() })
}

// anyOfLineage reports whether one of some claims is of the same lineage as another.
func (g *graph) anyOfLineage(claims []offset, member offset) bool {
	return slices.ContainsFunc(claims, func(at offset) bool { return g.lineageOf(at) == g.lineageOf(member) })
}

// paysExactly reports whether a claim's total is the final price of all that its needs name now, less earlier refunds.
func (t rulebook) paysExactly(c *claim, refunded int64) bool {
	total := c.totals().paid
	if t.onlyHeld(c) {
		total = c.amount
	}
	price, known := priceFor(c, t.namedNow(c))
	return known && total == max(price-refunded, 0)
}

// priceFor adds some bookings up, if that can be compared with a payment's total.
func priceFor(payment *claim, bookings []*claim) (price int64, known bool) {
	unclear := func(c *claim) bool {
		return c.state != committed || c.flags.has(flagPending|flagDisputed|flagAmountUnknown) || !requests.SameCurrency(c.currency(), payment.currency())
	}
	return totalOf(bookings), !payment.flags.has(flagAmountUnknown) && !slices.ContainsFunc(bookings, unclear)
}

// A fit is a sale as it was when it last fitted its bookings.
type fit struct {
	basis
	part  *claim // Its last part then.
	needs []offset
}

func (t rulebook) lastFitOf(sale *claim) fit {
	then := fit{basis: t.graph.basisOf(sale.at), part: sale}
	for then.part.at > then.since && t.graph.amendedBy(then.part.at) != 0 {
		then.part = t.baseOf(then.part)
	}
	then.needs = t.needsNotedAfter(then.since, then.part, t.needsNotedAfter(then.part.at, then.part, nil))
	return then
}

// needsNotedAfter applies to a claim's needs the facts about them that follow a position. The graph forgets a need that has gone.
func (t rulebook) needsNotedAfter(position offset, c *claim, needs []offset) []offset {
	others := 0
	for at := range t.factsBeyond(position, false) {
		var f fact
		t.read(at, &f)
		switch isAboutIt := f.kind == factRelated && f.claim == c.at; {
		case isAboutIt && f.relation == relNeeds:
			needs = withOffset(needs, f.other)
		case isAboutIt && f.relation == relNoNeeds:
			needs = nil
		case others == factsAroundNeeds:
			return needs
		default:
			others++
		}
	}
	return needs
}

// paidSince is how far a follow-up takes its sale's total from that of a fit. Earlier refunds are goodwill, and do not count.
func (t rulebook) paidSince(then fit, c, base *claim) int64 {
	return plus(c.totals().paid, t.refundedOf(base)) - plus(then.part.totals().paid, t.refundedOf(then.part))
}

// priceAt adds up what some bookings cost at the time of a fit.
func (t rulebook) priceAt(then fit, bookings []offset) (price int64) {
	for _, at := range bookings {
		price = plus(price, t.amountAsOf(at, then.since))
	}
	return price
}

// movesWithPrice reports whether a follow-up leaves its sale as far from the price of its bookings as it was when it last fitted
// them: in money, with or without the fees for those that were cancelled, or as a share.
func (t rulebook) movesWithPrice(then fit, c, base *claim, bookings []*claim) bool {
	doubted := t.firstDoubted(base, then.basis)
	if t.onlyHeld(then.part) || len(then.presumed) >= limits.MaxRefusalClaims || doubted != 0 && doubted <= then.part.at {
		return false
	}
	was, now := slices.Clip(then.needs), slices.Clip(bookings)
	for _, at := range then.presumed {
		if t.graph.anyOfLineage(was, at) || t.graph.original(at) == t.graph.original(base.at) {
			continue
		}
		if last := t.lastMade(t.graph.latestOf(at)); last.state != compensated && !hasClaim(now, last) {
			now = append(now, last)
		}
		was = append(was, at)
	}
	price, known := priceFor(c, now)
	priceThen, moved := t.priceAt(then, was), t.paidSince(then, c, base)
	surplus, paidThen := moved-(price-priceThen), plus(then.part.totals().paid, t.refundedOf(then.part))
	return known && len(was) > 0 && (surplus == 0 || surplus == t.feesOf(was) || keepsTaxRate(paidThen, priceThen, moved, price) ||
		surplus > 0 && doubted == 0 && surplus == t.paidSilentlySince(then, base, now))
}

// keepsTaxRate reports whether a payment that was over its price has moved to the same share of a new price, but for rounding.
// Over 30% more is no tax, and may be for a booking that the payment does not name.
func keepsTaxRate(paidThen, priceThen, moved, price int64) bool {
	return priceThen < paidThen && float64(paidThen) <= 1.3*float64(priceThen) && math.Abs(float64(price-priceThen)*float64(paidThen)/float64(priceThen)-float64(moved)) < 1
}

func (t rulebook) feesOf(bookings []offset) (fees int64) {
	for _, at := range bookings {
		if c := t.heir(t.claimAt(at)); c.state == compensated {
			fees += t.feeOf(c)
		}
	}
	return fees
}
