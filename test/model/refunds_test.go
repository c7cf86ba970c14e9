package model

import (
	"cmp"
	"slices"
)

// noteRefunds works out what a new claim gives back, and what it takes over from the effect whose place it will have.
func (m *record) noteRefunds(c *claim, p *plea) {
	b := p.base
	if p.how == amend {
		reprices := m.reprices(c, p)
		c.loose[refundUnclear] = b.loose[refundUnclear]
		c.countRefund = func() {
			if c.refund = 0; b.needs != nil && !reprices() {
				c.refund = max(b.amount-c.amount, 0)
			}
			c.refunded = b.refunded + c.refund
		}
		c.countRefund()
		return
	}
	if b = m.predecessor(p); b == nil {
		return
	}
	c.refunded, c.loose[refundUnclear] = b.refunded, b.loose[refundUnclear]
	lessOwn := b.refunded
	for part := b; part.how == amend; part = part.base {
		if p.by.mayRepeat(part) {
			lessOwn -= part.refund
		}
	}
	if c.amount == m.priceOfNeeds(c)-lessOwn {
		c.refunded = lessOwn
	}
	for part := b; part.how == amend; part = part.base {
		c.loose[refundUnclear] = c.loose[refundUnclear] || part.unclearFall && part.refund > 0 && c.refunded > 0 && c.amount != m.priceOfNeeds(c)
	}
}

// predecessor returns the effect whose refunds a claim would take over, or nil.
func (m *record) predecessor(p *plea) *claim {
	b := p.base
	if b == nil && p.Needs != nil {
		inPlace := func(o *claim) bool { return o.wanted && overlap(o.intent(), p.Intent) }
		for _, unpaid := range m.where(inPlace) {
			if b == nil || unpaid.refunded > b.refunded {
				b = unpaid
			}
		}
	}
	return b
}

// refundsTakenBack returns the parts that were refunded since a charge's view, unless its amount honours every refund.
func (m *record) refundsTakenBack(p *plea, bases []*claim) (unseen []*claim) {
	b := m.predecessor(p)
	if b == nil || bases == nil || p.how == amend {
		return nil
	}
	price := -b.refunded
	for _, base := range m.where(func(c *claim) bool { return slices.Contains(bases, c) }) {
		price += base.amount
	}
	for part := b; part.how == amend && p.Amount != price; part = part.base {
		if part.refund > 0 && !p.view.knows(part.base, part.base.goneAt, part.by) {
			unseen = append(unseen, part.base)
		}
	}
	return unseen
}

// reprices returns the test of whether an amendment only follows the price of what its base needs.
func (m *record) reprices(c *claim, p *plea) func() bool {
	price := func() int64 { return m.priceOfNeeds(c) - p.base.refunded }
	unfounded, by := m.unfounded(p.base), m.unfoundedBy(p.base)
	atAnyAmount := unfounded && (p.Needs != nil || by != nil && by.step == p.by.step && price() < p.base.amount)
	raised := false
	for part := p.base; part.how == amend; part = part.base {
		raised = raised || part.amount > part.base.amount
	}
	c.unclearFall = !unfounded && p.base.amount > price() && !raised
	atThePrice := unfounded || p.Needs != nil || c.unclearFall
	atGrant, goneAtGrant := price(), len(m.goneBases(c))
	return func() bool {
		return atAnyAmount || atThePrice && (c.amount == atGrant || len(m.goneBases(c)) <= goneAtGrant && c.amount == price())
	}
}

// setAmount takes an actual amount, which is also the word on what an amendment gave back.
func (c *claim) setAmount(amount int64) {
	changed := amount != c.amount
	c.amount, c.amountUnknown = amount, false
	if changed && c.countRefund != nil {
		c.countRefund()
	}
}

func (m *record) priceOfNeeds(c *claim) (total int64) {
	named := map[*claim]bool{}
	for _, need := range m.needsOf(c) {
		for _, b := range m.namedBy(need) {
			named[b] = true
		}
	}
	for b := range named {
		if b.in(committed) {
			total += b.amount
		}
	}
	return total
}

// takeOut removes an amendment that has ended from the totals of its effect.
func (m *record) takeOut(failed *claim) {
	change, refund := failed.amount-failed.base.amount, failed.refund
	failed.refund, failed.hadAltered = 0, change != 0
	for _, part := range m.where(func(c *claim) bool { return c.n >= failed.n && c.wasCommitted() && m.latest(c) == m.latest(failed) }) {
		if part.repricings == nil {
			part.repricings = map[int]int64{}
		}
		part.repricings[m.clock] = -min(change, part.amount)
		part.amount, part.refunded = max(part.amount-change, 0), part.refunded-refund
	}
	for _, next := range m.followers(m.latest(failed)) {
		if refund > 0 && next.how != amend { // It may have been priced on that refund.
			next.loose[refundUnclear] = true
		}
	}
}

// equalRefund returns another step's amendment of a payment that gave back what a claim would, for the same request.
func (m *record) equalRefund(p *plea, bases []*claim) (equal *claim) {
	b := p.base
	if p.how != amend || m.unfounded(b) || b.needs == nil && b.intent().Kind != "payment" {
		return nil
	}
	price := -b.refunded
	for _, base := range bases {
		price += base.amount
	}
	for part := b; part.how == amend && (p.Needs == nil || p.Amount != price); part = part.base {
		gaveBack := part.base.amount - part.amount
		if gaveBack > 0 && gaveBack == b.amount-p.Amount && part.by.step != p.by.step && string(part.asked.Request) == string(p.Request) {
			equal = part
		}
	}
	return equal
}

// risesToPrice reports whether an amendment raises an unfounded charge to the price of the needs that it names.
func (m *record) risesToPrice(p *plea) bool {
	bases, met := m.meetNeeds(p.Needs, nil)
	price := -p.base.refunded
	for _, base := range bases {
		price += base.amount
	}
	return m.unfounded(p.base) && p.Needs != nil && met && p.Amount > p.base.amount && p.Amount == price
}

// repricedBases returns the bases whose amounts have changed since a claim was made to fit them.
func (m *record) repricedBases(c *claim) []*claim {
	return filter(m.standingBases(c), func(b *claim) bool {
		var change int64
		for at, by := range b.repricings {
			if at > cmp.Or(c.fittedAt, c.claimedAt) {
				change += by
			}
		}
		return change != 0
	})
}
