package model

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// A closed task has no attempts, so the close resolves its claims.

func (m *record) closeTask(r *v1.CloseTaskRequest) answer {
	if m.closed != nil && m.closed.Cancel != r.Cancel {
		return m.refuse("CONFLICT", "another close")
	}
	if m.closed == nil {
		m.closed, m.toCancel = r, slices.Clone(m.commits)
		for _, s := range m.steps {
			if s.live != nil {
				m.fence(s.live)
			}
		}
	}
	return say("ok")
}

// stopReplacement takes the leader's word that no worker has had a cancellation. After a close that keeps, nobody could make the replacement.
func (m *record) stopReplacement(c *claim) {
	if m.closed == nil || m.closed.Cancel || !c.in(cancelling) || !c.makesRoom {
		return
	}
	m.saw("a close stopped a replacement")
	c.state, c.makesRoom, c.canceller, c.cancelDropped = c.stateBefore, false, nil, true
}

// unwind follows each request, and does all that the close can do by then.
func (m *record) unwind() {
	if m.closed == nil {
		return
	}
	for _, c := range m.where(func(c *claim) bool { return c.in(found) && (!m.closed.Cancel || m.stays(c)) }) {
		m.saw("a close adopted an effect")
		m.makeEffect(c)
		m.listIfItMatters(c)
	}
	if m.closed.Cancel {
		m.cancelPassed()
		m.cancelNext()
	}
	for _, c := range m.claims {
		delete(c.loose, stepDied)
	}
}

// stays reports whether a close passes an effect: it cannot be cancelled, or something that it needs holds a slot.
func (m *record) stays(c *claim) bool {
	held := func(need *v1.Need) bool {
		return slices.ContainsFunc(m.namedBy(need), func(b *claim) bool { return b.holds() && (need.Intent != nil || !b.in(duplicate)) })
	}
	return c.kept || c.how == amend && !c.wasCommitted() || slices.ContainsFunc(m.needsOf(c), held)
}

// passed reports whether a close that cancels has gone by an effect, and left it standing.
func (m *record) passed(c *claim) bool {
	return m.closed.GetCancel() && c.in(committed) && !slices.Contains(m.toCancel, c)
}

// cancelPassed refunds, out of turn, the charges whose bookings have all gone. It also cancels an amendment whose
// base had gone before the close adopted it.
func (m *record) cancelPassed() {
	due := func(c *claim) bool { return m.unfounded(c) || c.how == amend && !c.base.in(amended) }
	for _, c := range m.where(func(c *claim) bool { return m.passed(c) && due(c) && !m.stays(c) && m.followers(c) == nil }) {
		m.saw("a close came back to a charge")
		m.beginCancel(c, nil)
	}
}

// cancelNext begins one cancellation if it is that one's turn.
func (m *record) cancelNext() {
	if m.where(func(c *claim) bool { return c.in(cancelling) }) != nil {
		return
	}
	if open := m.where(func(c *claim) bool { return c.in(inDoubt, found) }); open != nil {
		if latest := open[len(open)-1]; latest.in(found) {
			m.saw("a close cancelled a FOUND effect")
			m.beginCancel(latest, nil)
		}
		return
	}
	for i, part := range slices.Backward(m.toCancel) {
		c := m.latest(part)
		if c.in(committed) && !m.stays(c) {
			m.saw("a close cancelled a commit")
			m.beginCancel(c, nil)
			return
		}
		m.listIfItMatters(c)
		m.toCancel = m.toCancel[:i]
	}
}

// listIfItMatters lists what a close cannot cancel.
func (m *record) listIfItMatters(c *claim) {
	if m.closed.Cancel && c.in(committed) && c.kept {
		c.loose[cancelRefused] = true
	}
}

// settled reports whether a closed task has nothing left to do, for a provider or a person.
func (m *record) settled() bool {
	waiting := m.where(func(c *claim) bool {
		return c.unresolved() || c.in(duplicate) || c.in(committed) && c.pending || m.looseEnds(c) != nil
	})
	return waiting == nil && (!m.closed.Cancel || len(m.toCancel) == 0)
}
