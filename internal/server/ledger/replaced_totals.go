package ledger

import "slices"

// A charge that replaces another is worked out from what stands then. So an add that was right for the old charge may be wrong for it.

// paidInReplacedSale is for an add whose key another step has used on a sale that this one has replaced. The new total has that
// step's room in it, but its keys are new. It returns that step's add or capture.
func (t rulebook) paidInReplacedSale(v *claimVerdict) *claim {
	sale, needs := v.base, t.standingNeeds(v.base)
	for range callsSearched {
		before := t.graph.at(t.graph.original(sale.at)).predecessor()
		if before == 0 || v.stated.key == "" {
			break
		}
		sale = t.heir(t.claimAt(before))
		for _, part := range t.partsOf(sale) {
			isTwin := part.stated != nil && part.stated.key == v.stated.key && part.stepName != v.step.name && !part.failed() && !part.givesBack()
			if isTwin && slices.ContainsFunc(needs, func(c *claim) bool { return c.stepName == part.stepName || c.amount == part.stated.asked }) {
				return part
			}
		}
	}
	return nil
}

// chargeHasItsBooking reports whether a step would add the price of its booking, or more, or the rise in it, although a replacing
// charge has paid for the booking in full. The step may have made the booking, or been handed it.
func (t rulebook) chargeHasItsBooking(asked int64, v *claimVerdict) (made, wasHanded bool) {
	charge := t.graph.original(v.base.at)
	if t.graph.at(charge).predecessor() == 0 || plus(v.base.totals().paid, t.refundedOf(v.base)) < totalOf(t.standingNeeds(v.base)) {
		return false, false
	}
	s := v.step
	isInIt := func(c *claim) bool {
		return c.state == committed && t.isBooking(c) && t.hasBase(charge, c) &&
			(c.amount == asked || c.stepName == s.name && (c.amount < asked || t.priceChangeBy(s.name, v.base) == asked))
	}
	handed, own := s.linked(linkRelies), s.claims[max(len(s.claims)-callsSearched, 0):]
	made = s.entry(charge) == nil && slices.ContainsFunc(own, func(e stepClaim) bool { return isInIt(t.claimOf(&e)) })
	return made, slices.ContainsFunc(handed[:min(len(handed), callsSearched)], func(at offset) bool { return isInIt(t.claimAt(at)) })
}

// differsFromUnpaid reports whether an add may be the 150 by which a room of 450 is dearer than the one that it follows, although
// a replacing charge has paid for neither.
func (t rulebook) differsFromUnpaid(asked int64, v *claimVerdict) bool {
	sale := v.base
	if t.graph.at(t.graph.original(sale.at)).predecessor() == 0 {
		return false
	}
	paidFor := append(t.everNeededBy(t.partsOf(sale)), t.graph.at(sale.at).needs...)
	return slices.ContainsFunc(v.needs, func(c *claim) bool {
		return asked < c.amount && t.graph.at(t.graph.original(c.at)).predecessor() != 0 && !t.graph.anyOfLineage(paidFor, c.at)
	})
}
