package model

import "slices"

// noteRefunds works out what a new claim gives back, and what it takes over from the effect whose place it will have.
func (m *record) noteRefunds(c *claim, p *plea) {
	b := p.base
	if p.how == amend {
		reprices := m.reprices(c, p)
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
	c.refunded = b.refunded
	lessOwn := b.refunded
	for part := b; part.how == amend; part = part.base {
		if p.by.mayRepeat(part) {
			lessOwn -= part.refund
		}
	}
	if c.amount == m.priceOfNeeds(c)-lessOwn {
		c.refunded = lessOwn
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
	atThePrice := unfounded || p.Needs != nil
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
