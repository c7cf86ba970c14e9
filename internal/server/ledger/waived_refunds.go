package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/requests"
)

// A step cancels a room's charge, which had a refund of 20, and finishes. The task now does without that charge, so the 20 come
// off no other payment than one for the same room. A hold need not say what it is for, so there its capture decides.

// waivedFor returns the partly refunded charges for some bookings, which a step has cancelled and whose refunds no later sale has taken over.
// hold is the sale that is to be captured, or nil.
func (t rulebook) waivedFor(bookings []*claim, s *slot, hold *claim) []*claim {
	return slices.DeleteFunc(t.latelyGoneFrom(s), func(gone *claim) bool {
		if t.refundedOf(gone) == 0 || gone.totals().paid == 0 || !t.isStatedPayment(gone) {
			return true
		}
		paidFor := t.needsAtGrant(gone)
		if !slices.ContainsFunc(bookings, func(c *claim) bool { return slices.Contains(paidFor, t.graph.original(c.at)) }) {
			return true
		}
		left := new(gone.heldSlot())
		later := slices.Concat(t.latelyGoneFrom(left), t.holders(left), take(t.members(t.graph.latestOf(gone.at)), salesSearched))
		return slices.ContainsFunc(later, func(other *claim) bool {
			isCaptured := hold != nil && t.graph.original(other.at) == t.graph.original(hold.at)
			return other.commitSeq != 0 && t.graph.original(other.at) > gone.at && t.mayHaveTakenOver(t.heir(other), gone, paidFor, isCaptured)
		})
	})
}

// mayHaveTakenOver reports whether a sale carries on the refunds of a charge that has gone, or its caller may have taken them off.
// A payment for other bookings has not. Nor has a capture of the hold that is being captured, unless that was net.
func (t rulebook) mayHaveTakenOver(sale, gone *claim, paidFor []offset, isCaptured bool) bool {
	if first := t.firstPart(sale); first.purpose() == unstated || t.refundedOf(first) > 0 && first.stated.refundSources() == nil {
		return true
	}
	isGone := func(at offset) bool { return t.graph.original(at) == t.graph.original(gone.at) }
	return slices.ContainsFunc(append(t.partsBeside(sale), t.partsOf(sale)...), func(part *claim) bool {
		if slices.ContainsFunc(part.stated.refundSources(), isGone) {
			return true
		}
		if part.purpose() != purposeCharge && part.purpose() != purposeCapture || part.failed() || isCaptured && !part.stated.net {
			return false
		}
		needs := t.needsAtGrant(part)
		return len(needs) == 0 || slices.ContainsFunc(needs, func(at offset) bool { return slices.Contains(paidFor, at) })
	})
}

// passesNothingOn reports whether a sale has no refunds, and no doubt about any.
func (t rulebook) passesNothingOn(sale *claim) bool {
	return t.refundedOf(sale) == 0 && !sale.flags.has(flagNeedsNet|flagRefundUnclear)
}

// refundsForCapture returns terms with only the sales whose refunds a follow-up takes over. It is nil for most.
func (t rulebook) refundsForCapture(hold *claim, r *v1.ClaimRequest) *stated {
	if r.Terms.Purpose != purposeCapture || len(r.Needs) == 0 || t.changeLog == nil {
		return nil
	}
	bookings, _ := t.findNeeds(r.Needs, nil)
	waived := t.waivedFor(bookings, new(hold.heldSlot()), hold)
	if len(waived) == 0 {
		return nil
	}
	return &stated{refundsFrom: waived[0].at, alsoFrom: t.mergedWith(waived[0], nil, waived)}
}

// waivedRefunds is what the caller of a dry run is to take off for such charges. effect has the slot or had it, and may be nil.
func (t rulebook) waivedRefunds(effect *claim, r *v1.ClaimRequest, v *claimVerdict) int64 {
	if !r.Terms.GetNet() || r.Terms.Purpose == purposeBook || len(v.needs) == 0 {
		return 0
	}
	if requests.FollowsUp(r) {
		if effect == nil {
			return 0
		}
		return t.refundsCarriedBy(t.refundsForCapture(effect, r))
	}
	if waived := t.waivedFor(v.needs, &v.slot, nil); len(waived) > 0 && (effect == nil || t.passesNothingOn(effect)) {
		return t.refundedOf(waived[0])
	}
	return 0
}
