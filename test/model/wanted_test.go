package model

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// An effect that goes is wanted until another takes its place, or somebody chooses to do without it.

// isLost reports whether an effect is listed because it is wanted. A charge is only while there is something to pay for.
func (m *record) isLost(c *claim) bool {
	beingReplaced := func(need *v1.Need) bool {
		return need.Intent != nil && slices.ContainsFunc(m.claims, func(b *claim) bool {
			return b != c && b.needs == nil && b.wanted && !b.ended && overlap(b.intent(), need.Intent)
		})
	}
	return c.wanted && (c.needs == nil || m.toPayFor(c) != nil || slices.ContainsFunc(m.needsOf(c), beingReplaced))
}

// toPayFor returns what a charge's needs name. A token names its effect's lineage, unless a later room has its own charge.
func (m *record) toPayFor(c *claim) (effects []*claim) {
	for _, need := range m.needsOf(c) {
		effects = append(effects, filter(m.namedBy(need), func(b *claim) bool { return b.wasCommitted() && b.holds() && (need.Intent != nil || !b.in(duplicate)) })...)
	}
	return append(effects, filter(m.laterBases(c), func(b *claim) bool { return !m.hasOwnCharge(b, c) })...)
}

// laterBases returns what stands in the lineages of the gone bases that a claim names only by token.
func (m *record) laterBases(c *claim) []*claim {
	return m.where(func(o *claim) bool {
		succeeded := slices.ContainsFunc(m.commits, func(next *claim) bool { return next.n > o.n && next.first() == o.first() })
		return o.wasCommitted() && !succeeded && o.in(committed, cancelling) && slices.ContainsFunc(m.goneBases(c), func(b *claim) bool {
			byIntent := func(need *v1.Need) bool { return need.Intent != nil && overlap(need.Intent, b.intent()) }
			return b.first() == o.first() && !slices.ContainsFunc(c.needs, byIntent)
		})
	})
}

func (m *record) hasOwnCharge(effect, old *claim) bool {
	came := effect.original()
	if came.n < old.n {
		came = effect
	}
	return slices.ContainsFunc(m.claims, func(o *claim) bool {
		return o.in(committed) && o.intent().Kind == old.intent().Kind && o.first().n > came.n && slices.Contains(m.basesOf(o), effect)
	})
}

// first returns the claim that began a lineage.
func (c *claim) first() *claim {
	if c.before != nil {
		return c.before.first()
	}
	return c
}

// placeFor returns the effect whose lineage a claim that follows none continues: one that is listed in its slot,
// or else the last to have had the slot, or else the last of its kind and subject that its step has cancelled.
func (m *record) placeFor(c *claim) *claim {
	isVacant := func(o *claim) bool {
		taken := func(next *claim) bool {
			return next.n > o.n && next.first() == o.first() && (next.wasCommitted() || next.holds() && !next.in(stray, duplicate))
		}
		return o.in(compensated) && o.wasCommitted() && sameSubject(o.intent(), c.intent()) && !slices.ContainsFunc(m.claims, taken)
	}
	if listed := m.where(func(o *claim) bool { return m.isLost(o) && overlap(o.intent(), c.intent()) }); listed != nil && isVacant(listed[0]) {
		return listed[0]
	}
	inItsSlot := func(ch *change) bool { return overlap(ch.effect.intent(), c.intent()) }
	byItsStep := func(ch *change) bool { return ch.isByStep(c.by.step) && ch.rank == c.by.step.rank }
	for _, fits := range []func(*change) bool{inItsSlot, byItsStep} {
		for _, ch := range slices.Backward(m.everChanged) {
			if fits(ch) && isVacant(ch.effect) {
				return ch.effect
			}
		}
	}
	return nil
}

// forgetReplaced follows each request. What has had its place taken is not wanted again if the new effect goes too.
func (m *record) forgetReplaced() {
	for _, c := range m.where(func(c *claim) bool { return c.wanted }) {
		tookItsPlace := func(o *claim) bool {
			return o.n > c.n && o.wasCommitted() && o.first() == c.first() || o.in(committed) && overlap(o.intent(), c.intent())
		}
		paidOtherwise := !m.isLost(c) && m.laterBases(c) != nil
		if m.makeUpFor(c, m.where(tookItsPlace)) || paidOtherwise || m.closed.GetCancel() {
			c.wanted = false
		}
	}
}

// makeUpFor reports whether some effects are enough in place of one that has gone. Another step's stays must cover a room's nights.
func (m *record) makeUpFor(gone *claim, later []*claim) bool {
	wasMeant := func(o *claim) bool {
		first := o.original()
		return first.base == gone || first.by.step == gone.original().by.step || gone.canceller != nil && first.by.step == gone.canceller.step
	}
	nights := gone.intent().Span
	if nights == nil || slices.ContainsFunc(later, wasMeant) {
		return later != nil
	}
	lineage := filter(later, func(o *claim) bool { return o.first() == gone.first() })
	heir := lineage[max(len(lineage)-1, 0):] // If it has gone too, its nights are its own loss.
	for night := nights.From; night < nights.To; night++ {
		covers := func(o *claim) bool {
			return (o.in(committed) || slices.Contains(heir, o)) && o.intent().Span.From <= night && night < o.intent().Span.To
		}
		if !slices.ContainsFunc(later, covers) {
			return false
		}
	}
	return true
}

// doWithout is for a cancel of what has gone. A charge stays wanted for as long as the step that cancelled it may mean to pay anew.
func (m *record) doWithout(a *attempt, c *claim) {
	switch {
	case !c.wanted, c.makesRoom && c.canceller.step != a.step && c.canceller.step.live != nil:
	case c.needs == nil:
		c.wanted, c.settledAt = false, m.clock
	case c.canceller.step == a.step:
		c.withdrawnBy = a
		if c.cancelledAt < a.step.rank {
			m.ownAnew(c, a)
		}
	case c.withdrawnBy == nil || c.canceller.step.live == nil:
		c.wanted = false
	}
}

// doWithoutAtFinish is for the charges that a step has cancelled, or whose bookings it has. The task does without one if nothing
// is left to pay for. It also does if the finishing attempt has asked to, and has booked nothing for the charge since.
func (m *record) doWithoutAtFinish(a *attempt, leavesPayment bool) {
	for _, c := range m.where(func(c *claim) bool { return c.wanted && c.needs != nil }) {
		itsDoing := slices.ContainsFunc(m.everChanged, func(ch *change) bool {
			gone := ch.effect
			needed := func(need *v1.Need) bool { return need.Intent != nil && overlap(need.Intent, gone.intent()) }
			inLineage := func(b *claim) bool { return b.first() == gone.first() }
			concerns := gone == c || slices.ContainsFunc(m.needsOf(c), needed) || slices.ContainsFunc(m.goneBases(c), inLineage)
			return ch.isByStep(a.step) && ch.rank == a.step.rank && !gone.in(amended) && concerns
		})
		othersDoing := c.canceller != nil && c.canceller.step != a.step && c.canceller.step.finishedAt == 0
		doubtedAt := c.leftAt // Its provider may have ended it before, or another step have tried to.
		for _, ch := range filter(m.everChanged, func(ch *change) bool { return ch.effect == c && !ch.isByStep(a.step) }) {
			doubtedAt = min(doubtedAt, ch.at)
		}
		bookedSince := slices.ContainsFunc(m.toPayFor(c), func(b *claim) bool { return b.original().claimedAt > doubtedAt })
		switch {
		case !itsDoing || othersDoing:
		case !m.isLost(c), c.withdrawnBy == a && !leavesPayment && !bookedSince:
			m.saw("a step did without a charge")
			c.wanted = false
		case c.withdrawnBy == a && leavesPayment:
			c.withdrawnBy = nil
		}
	}
}
