package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/requests"
)

// No money moves while a booking is owed. A retry inherits a room of 300, and asks at once for a room of 900
// and a charge of 900. Whichever arrives first, the charge is not granted until the retry has repeated, kept or
// changed the room. See journal/owed-bookings.md.

// owes reports whether a step's attempt has yet to account for an effect: its own, one that another step
// has amended without a change, or an import with no step.
func (t rulebook) owes(s *step, c *claim) bool {
	if e := s.entry(c.at); e != nil {
		return e.owed()
	}
	return c.state == committed && (t.owesImport(s, c.at) || hasClaim(t.inheritedHeirs(s, true), c))
}

// claimsAtOdds returns the inherited effects over which an attempt was refused, and that it still owes.
func (t rulebook) claimsAtOdds(s *step, dry *dryRun) (owed []*claim) {
	for _, at := range s.linked(linkAtOdds) {
		if e := s.entry(at); e != nil && !e.owed() {
			continue
		}
		if c := t.claimAt(at); t.owes(s, c) && !dry.cancels(c) && !dry.keeps(c) {
			owed = append(owed, c)
		}
	}
	return append(owed, dry.atOdds...)
}

// holdAtOdds makes the drift guard cover every kind, for those of some claims that the attempt owes.
func (x *call) holdAtOdds(s *step, claims []*claim) {
	for _, c := range claims[:min(len(claims), limits.MaxRefusalClaims)] {
		if x.owes(s, c) && !x.mayLeaveOut(s, c) {
			x.link(s, linkAtOdds, c)
		}
	}
}

// owedBookings returns the owed effects that a claim needs. A charge that names no needs is taken to pay for every booking.
func (t rulebook) owedBookings(r *v1.ClaimRequest, v *claimVerdict) []*claim {
	s := v.step
	if t.owesNothing(s) {
		return nil
	}
	var owed []*claim
	switch {
	case len(r.Needs) > 0 || v.losesNeed:
		owed = slices.DeleteFunc(slices.Clone(v.needs), func(c *claim) bool {
			// Only a step that claims its kind owes an import, so a payment step may need one.
			return !t.owes(s, c) || t.owesImport(s, c.at) || v.dry.accountsFor(c) || t.mayLeaveOut(s, c)
		})
	case paysForAll(r), t.lingersAsCharge(r):
		owed = t.firstOwed(s, "", func(c *claim) bool { return t.isBooking(c) && !v.dry.accountsFor(c) && !t.mayLeaveOut(s, c) })
	}
	if len(owed) == 0 || t.knowsPrice(r, v) {
		return nil
	}
	answered := t.firstAnswerTo(r, v)
	if handed := t.firstHandingTo(r, v); handed != 0 && (answered == 0 || handed < answered) {
		answered = handed
	}
	if t.mayPayOldPrice(r, v) {
		answered = 0
	}
	return slices.DeleteFunc(owed, func(c *claim) bool {
		return answered != 0 && answered < t.owedSince(s, c) || hasClaim(v.dry.refusedOver, c)
	})
}

// knowsPrice reports whether a caller asks for just what the bookings cost as they stand, as a model does that was
// briefed on them. That money is right whether or not they stay. An amount that was worked out from the needs shows nothing.
func (t rulebook) knowsPrice(r *v1.ClaimRequest, v *claimVerdict) bool {
	return r.Amount != 0 && !v.pricedFromNeeds(r) && r.Amount == t.priceOfBookingsPaid(r, v)
}

// priceOfBookingsPaid adds up a claim's needs or, for a payment that names none, its step's bookings.
func (t rulebook) priceOfBookingsPaid(r *v1.ClaimRequest, v *claimVerdict) int64 {
	bookings, planned := v.needs, int64(0)
	if paysForAll(r) && len(v.step.claims) <= callsSearched {
		bookings = t.inheritedHeirs(v.step, false)
		for i := range v.step.claims {
			if e := &v.step.claims[i]; e.state == committed {
				bookings = append(bookings, t.claimOf(e))
			}
		}
		bookings = slices.DeleteFunc(bookings, func(c *claim) bool { return !t.isBooking(c) || v.dry.removes(c) })
		for _, p := range v.dry.beside {
			if p.books {
				bookings, planned = slices.DeleteFunc(bookings, v.dry.cancels), plus(planned, p.amount)
			}
		}
	}
	return plus(totalOf(bookings), planned)
}

func paysForAll(r *v1.ClaimRequest) bool { return len(r.Needs) == 0 && asksForPayment(r) }

// lingersAsCharge reports whether a claim could be a charge or a booking, as a deposit or a flight with no purpose could. It counts as a charge for as
// long as it can be held, which lets a parallel call for the owed booking be judged first. An answer from an account would start that time again.
func (t rulebook) lingersAsCharge(r *v1.ClaimRequest) bool {
	unclear := r.Amount > 0 && r.Terms.GetPurpose() == unstated && r.Intent.Span == nil
	canBeHeld := t.env.MayLinger && r.Dry == nil && r.Turn == nil && len(r.Accounts) == 0 && !r.Exclusive && !requests.Amends(r) && !r.InLoop
	return unclear && canBeHeld && r.Strict
}

func (t rulebook) isBooking(c *claim) bool { return t.firstPart(c).books() }

// books reports whether the first part of a sale is a booking. A room that needs a flight is one too.
func (c *claim) books() bool {
	return c.purpose() == purposeBook || c.purpose() == unstated && c.heldSlot().kind != paymentKind
}

// callsSearched bounds how many of a step's claims are read for an exception to the rule.
const callsSearched = 64

// firstAnswerTo returns where an earlier attempt's call for the same slot was committed or failed, or 0. A program that
// holds a card and then books has that answer before it books, so its retry cannot repeat the booking first.
func (t rulebook) firstAnswerTo(r *v1.ClaimRequest, v *claimVerdict) offset {
	s, kind, left := v.step, kindHash(v.slot.kind), callsSearched
	for i := 0; i < len(s.claims) && s.claims[i].at < s.began && left > 0; i++ {
		e := &s.claims[i]
		isBase := v.base != nil && e.at == v.base.at
		if e.kind != kind || e.state == committed && !isBase || (t.graph.amendedBy(e.at) != 0) != requests.Amends(r) {
			continue
		}
		left--
		if c := t.claimOf(e); c.heldSlot() == v.slot {
			return t.endOfCall(c)
		}
	}
	return 0
}

// mayPayOldPrice reports whether a claim has a fixed amount, and the last charge that earlier attempts made in its slot may have
// gone with a need. That amount was for the bookings as they were, and a new charge would pass as being for those that stand.
func (t rulebook) mayPayOldPrice(r *v1.ClaimRequest, v *claimVerdict) bool {
	s, kind := v.step, kindHash(v.slot.kind)
	for i := len(s.claims) - 1; i >= max(len(s.claims)-callsSearched, 0) && !v.pricedFromNeeds(r); i-- {
		e := &s.claims[i]
		if e.kind != kind || e.at > s.began || e.state == void {
			continue
		}
		if c := t.claimOf(e); c.heldSlot() == v.slot {
			if t.hasMadeRoom(s, c) { // Its replacement has cancelled it.
				return false
			}
			goesEarlierInTurn := isTurnsDryRun(r) && v.dry.removes(c) && (v.base == nil || v.base.at != c.at)
			return (c.state == compensated || goesEarlierInTurn) && c.flags&(flagCancelOnLoss|flagEnded) == flagCancelOnLoss && !t.isBooking(c) && !t.onlyHeld(c)
		}
	}
	return false
}

// firstHandingTo is firstAnswerTo for a call that was handed another step's effect. The history does not
// tell that from a keep, so the claim must also be the call that made the effect, at the price of what stands.
func (t rulebook) firstHandingTo(r *v1.ClaimRequest, v *claimVerdict) offset {
	if !v.pricedFromNeeds(r) || requests.Amends(r) || requests.FollowsUp(r) {
		return 0
	}
	handed := v.step.linked(linkRelies)
	for _, at := range handed[:min(len(handed), callsSearched)] {
		first := t.claimAt(t.graph.original(at))
		if first.stepName != v.step.name && first.heldSlot() == v.slot && t.sameButForPrice(first, r) {
			return t.whereHanded(v.step, first)
		}
	}
	return 0
}

// endOfCall returns the fact by which a claim stopped being CLAIMED. If that is far from its grant, its latest fact stands in.
func (t rulebook) endOfCall(c *claim) offset {
	for _, at := range take(t.factsBeyond(c.at, false), callsSearched) {
		var f fact
		if t.read(at, &f); f.kind == factMoved && f.claim == c.at && f.status.state != claimed {
			return at
		}
	}
	return c.last
}

// owedSince returns the grant of the oldest call that led to an effect, and that the attempt has yet to repeat.
func (t rulebook) owedSince(s *step, c *claim) offset {
	since := c.at
	for at := t.graph.at(c.at).follows; at != 0; at = t.graph.at(at).follows {
		if e := s.entry(at); e != nil && !e.accounted {
			since = at
		}
	}
	return since
}

// needBeingReplaced returns an effect that a claim's needs name, and that its own attempt has cancelled for a
// replacement which is not granted yet. Without this a charge could slip in between the two, and leave that room out.
func (t rulebook) needBeingReplaced(r *v1.ClaimRequest, v *claimVerdict) *claim {
	for _, need := range r.Needs {
		if need.Intent == nil {
			continue
		}
		for _, c := range t.ownVacancies(v.step, new(slotOf(need.Intent))) {
			if c.cancelledBy == v.step.began && t.graph.at(c.at).successor < v.step.began && !v.dry.cancels(c) && !t.refilled(c) {
				return c
			}
		}
	}
	return nil
}

// lingers reports whether a refusal may be only because a parallel call of the same attempt has yet to arrive.
func (v *claimVerdict) lingers() bool {
	isEarly := v.ruling == claimUnmet && v.unmet.after != nil && v.unmet.inTheWay == nil
	return isEarly || v.ruling == claimDrifts || v.ruling == claimOwesBooking || v.ruling == claimNeedReplaced || v.ruling == claimInGap || v.objection.isOverBook()
}
