package model

import "slices"

// A retry's repeat of a change does to its new charge what the change did to the old one.

func (m *record) paysAhead(p *plea, bases []*claim) bool {
	a := p.by
	return slices.ContainsFunc(m.claims, func(old *claim) bool {
		cancelledEarlier := old.in(cancelling, compensated) && old.canceller != nil && old.canceller != a && old.canceller.step == a.step && old.cancelledAt > a.step.rank
		if !cancelledEarlier || !old.intent().EqualVT(p.Intent) || old.by.step != a.step && old.original().by.step != a.step && a.step.handedAt[old.original()] == 0 {
			return false
		}
		hadLostBase := slices.ContainsFunc(m.goneBases(old), func(b *claim) bool { return b.goneAt <= old.cancelledAt })
		return hadLostBase && slices.ContainsFunc(bases, func(b *claim) bool { return a.mayRepeat(b) && b.n > old.n })
	})
}

func (m *record) repeatChange(a *attempt, part, stands *claim) {
	old := m.replacedBy(part)
	if !a.mayRepeat(part) || old == nil || !old.wasCommitted() || !m.carrier(old).in(compensated, duplicate, amended) {
		return
	}
	for _, c := range m.claims {
		if c.paidAhead && c.in(committed) && c.by.step == a.step && !slices.Contains(m.owed(a), c) && slices.Contains(m.basesOf(c), stands) {
			c.bases, c.lostTo = append(slices.Clone(c.bases), old), a
		}
	}
}
