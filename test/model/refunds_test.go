package model

// noteRefunds works out what a new claim gives back, and what it takes over from the effect whose place it will have.
func (m *record) noteRefunds(c *claim, p *plea) {
	b := p.base
	if p.how == amend {
		if b.needs != nil && !m.reprices(c, p) {
			c.refund = max(b.amount-c.amount, 0)
		}
		c.refunded = b.refunded + c.refund
		return
	}
	if b == nil && p.Needs != nil {
		for _, unpaid := range m.where(func(o *claim) bool { return o.loose[lost] && overlap(o.intent(), p.Intent) }) {
			if b == nil || unpaid.refunded > b.refunded {
				b = unpaid
			}
		}
	}
	if b == nil {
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

// reprices reports whether an amendment only follows the price of what its base needs.
func (m *record) reprices(c *claim, p *plea) bool {
	price := m.priceOfNeeds(c) - p.base.refunded
	switch by := m.unfoundedBy(p.base); {
	case !m.unfounded(p.base):
		return p.Needs != nil && c.amount == price
	case p.Needs != nil || c.amount == price:
		return true
	default:
		return by != nil && by.step == p.by.step && price < p.base.amount
	}
}

func (m *record) priceOfNeeds(c *claim) (total int64) {
	named := map[*claim]bool{}
	for _, need := range c.needs {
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
