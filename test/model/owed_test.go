package model

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// No money moves while a booking is owed.

// owedBookings returns what a claim needs and its attempt has yet to account for, less what was
// booked only after an earlier attempt had the answer to this same call.
func (m *record) owedBookings(p *plea, bases []*claim) []*claim {
	var price int64
	for _, c := range m.where(func(c *claim) bool { return slices.Contains(bases, c) }) {
		price += c.amount
	}
	if p.Amount == price && price != 0 && p.PricedOn == nil {
		return nil // Its caller knows what stands.
	}
	earlier := m.where(func(c *claim) bool {
		sameSort := c.intent().EqualVT(p.Intent) && (c.how == amend) == (p.how == amend)
		return c.by.step == p.by.step && c.by != p.by && !c.leftBehind && sameSort && (!c.in(committed) || c == p.base)
	})
	handed := m.where(func(c *claim) bool {
		return m.handedEarlier(p.by, c) != 0 && p.how != amend && c.intent().EqualVT(p.Intent) && p.isRepriceOf(c)
	})
	return filter(m.owed(p.by), func(booking *claim) bool {
		bookedAt := p.by.firstOwed(booking).claimedAt
		cameAfter := earlier != nil && earlier[0].answeredAt < bookedAt || handed != nil && m.handedEarlier(p.by, handed[0]) < bookedAt
		return slices.Contains(bases, booking) && booking != p.base && !p.groupMeets(booking) && !cameAfter
	})
}

// dateAnswers follows each request.
func (m *record) dateAnswers() {
	for _, c := range m.where(func(c *claim) bool { return c.answeredAt == 0 && !c.in(claimed) }) {
		c.answeredAt = m.clock
	}
}

// firstOwed returns the oldest of the step's calls that led to an effect, and that the attempt has not repeated.
func (a *attempt) firstOwed(c *claim) *claim {
	first := c
	for part := c.base; part != nil; part = part.base {
		if part.by.step == a.step && part.by != a && !part.leftBehind && !a.accounted[part] {
			first = part
		}
	}
	return first
}

// isReplacingNeed reports whether the attempt has cancelled something that a claim needs, and not yet claimed its replacement.
func (m *record) isReplacingNeed(p *plea) bool {
	return m.where(func(c *claim) bool {
		named := slices.ContainsFunc(p.Needs, func(n *v1.Need) bool { return n.Intent != nil && overlap(n.Intent, c.intent()) })
		claimed := m.where(func(o *claim) bool {
			return o.base == c && o.by == p.by || o.in(committed) && overlap(o.intent(), c.intent()) || o.wasCommitted() && m.next(c) == o
		}) != nil
		return c.makesRoom && c.canceller == p.by && c != p.base && named && !claimed
	}) != nil
}
