package ledger

import (
	"iter"
	"math"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/naming"
)

// A key names one call. A refund keeps its key when its sale goes, whatever takes that sale's place.

// salesSearched bounds the search for a refund's key.
const salesSearched = 64

// followUpsOf yields a sale's parts of one purpose, the latest first. Refunds are also found in the earlier sales,
// as far as this one has left them out of its price.
func (t rulebook) followUpsOf(sale *claim, purpose v1.Purpose) iter.Seq[*claim] {
	type source struct {
		at       offset
		honoured int64
	}
	return func(yield func(*claim) bool) {
		sales := []source{{sale.at, math.MaxInt64}}
		for n := 0; n < min(len(sales), salesSearched); n++ {
			parts := t.partsOf(t.claimAt(sales[n].at))
			for _, part := range slices.Backward(parts[1:]) {
				if part.purpose() == purpose && t.refundedOf(part) <= sales[n].honoured && !yield(part) {
					return
				}
				for _, at := range part.stated.refundSources() { // A capture may have taken refunds over.
					if purpose == purposeRefund && t.refundedOf(part) <= sales[n].honoured {
						sales = append(sales, source{at, t.refundedOf(part)})
					}
				}
			}
			first := parts[0]
			earlier := first.stated.refundSources()
			if base := t.graph.at(first.at).follows; earlier == nil && base != 0 {
				earlier = []offset{base}
			}
			for _, at := range earlier {
				if purpose == purposeRefund && t.refundedOf(first) > 0 {
					sales = append(sales, source{at, t.refundedOf(first)})
				}
			}
		}
	}
}

// partWithKey returns the latest of those that has a key, or nil.
func (t rulebook) partWithKey(sale *claim, terms *v1.Terms) *claim {
	for part := range t.followUpsOf(sale, terms.Purpose) {
		if part.hasKey(terms) {
			return part
		}
	}
	return nil
}

func (c *claim) hasKey(followUp *v1.Terms) bool {
	return c.purpose() == followUp.Purpose && naming.SameKey(c.stated.key, followUp.Key)
}

// madeWithKey returns the part that has made a follow-up's call and has not failed, or nil. counted says that the task's payments
// have it in them, so that it can be handed out. A refund of an earlier sale may have gone with that.
func (t rulebook) madeWithKey(sale *claim, terms *v1.Terms, asker *step) (part *claim, counted bool) {
	if part = t.partWithKey(sale, terms); part != nil && !part.failed() {
		first := t.firstPart(sale)
		return part, part.at > first.at || !t.tookNothingOff(first)
	}
	if terms.Purpose != purposeRefund {
		return nil, false
	}
	for _, gone := range slices.Backward(t.refundedBefore(sale)) {
		if part = firstThat(t.partsOf(gone), func(c *claim) bool { return c.hasKey(terms) && c.commitSeq != 0 && !c.failed() }); part == nil {
			continue
		}
		first := t.firstPart(sale)
		if t.leftToRepeat(part, first) {
			if part.stepName == asker.name {
				return nil, false
			}
			return part, false
		}
		carriesIt := func(other *claim) bool {
			carried := t.partWithKey(other, terms)
			return other.state == committed && carried != nil && carried.at == part.at
		}
		return part, first.at > part.at && (t.pricedByCaller(sale) || t.importTookOff(sale, part)) ||
			slices.ContainsFunc(t.holdersWithRefunds(gone.heldSlot().atAnyTime(), gone), carriesIt)
	}
	return nil, false
}

// refundedBefore returns the last parts of the sales with refunds of their own that have left a sale's slot, or a slot that its
// lineage has had, oldest first.
func (t rulebook) refundedBefore(sale *claim) (gone []*claim) {
	if t.changeLog == nil {
		return nil
	}
	var slots []slot
	for c, n := sale, 0; n < salesSearched; n++ {
		first := t.firstPart(c)
		slots = append(slots, c.heldSlot(), first.heldSlot())
		if t.graph.at(first.at).predecessor() == 0 {
			break
		}
		c = t.claimAt(t.graph.at(first.at).predecessor())
	}
	for _, s := range slices.Compact(slots) {
		for _, changes := range t.changesAround(&s, 0) {
			for _, ch := range changes {
				if n := t.graph.at(ch.claim); ch.amends || n.refunded == 0 || n.how != relAmends {
					continue
				}
				if c := t.claimAt(ch.claim); (c.isLeaving() || c.state == duplicate) && c.overlaps(&s) {
					gone = append(gone, c)
				}
			}
		}
	}
	return oldestOf(gone, noLimit)
}

// leftToRepeat reports whether a retry has priced a new charge without its own earlier refund, in order to make that anew. See refundsHonoured.
func (t rulebook) leftToRepeat(refund, charge *claim) bool {
	return charge.stepName == refund.stepName && charge.epoch > refund.epoch && t.refundedOf(charge) < t.refundedOf(refund) &&
		(charge.stated.refundSources() != nil || charge.purpose() == unstated) && !charge.flags.has(flagNeedsNet) && !refund.mayPassOnFall()
}

// pricedByCaller reports whether a sale's caller has said that it took earlier refunds off by itself.
func (t rulebook) pricedByCaller(sale *claim) bool {
	return slices.ContainsFunc(t.partsOf(sale), func(part *claim) bool {
		return (part.purpose() == purposeCharge || part.purpose() == purposeCapture) && part.stated.net && !part.madeOutside() && !part.imported()
	})
}

// importTookOff reports whether a sale is imported, carries a refund on, and was not charged in full.
func (t rulebook) importTookOff(sale, refund *claim) bool {
	parts := t.partsOf(sale)
	if !parts[0].imported() || t.refundedOf(parts[0]) < t.refundedOf(refund) {
		return false
	}
	payment := parts[0]
	for _, part := range parts {
		if part.purpose() == purposeCapture && !part.failed() {
			payment = part
		}
	}
	isNet := func(part *claim) bool { return plus(part.totals().paid, t.refundedOf(refund)) <= t.priceOfNeeds(part) }
	followsPrice := plus(sale.totals().paid, t.refundedOf(sale)) == t.priceOfNeeds(sale) // The bookings may have got cheaper since.
	return payment.purpose() == purposeHold || isNet(payment) || followsPrice
}
