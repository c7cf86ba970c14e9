package model

import (
	"cmp"
	"fmt"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// What providers and people say of effects.

const (
	exists    = v1.Outcome_OUTCOME_EXISTS
	barred    = v1.Outcome_OUTCOME_BARRED
	absent    = v1.Outcome_OUTCOME_ABSENT
	cancelled = v1.Outcome_OUTCOME_CANCELLED
	kept      = v1.Outcome_OUTCOME_KEPT

	confirmed = v1.Report_REPORT_CONFIRMED
	ended     = v1.Report_REPORT_ENDED
)

func (m *record) settle(s *wire.Settlement) {
	f, c := s.Finding, m.byToken(s.Finding.Token)
	switch {
	case s.NeverHandedOut:
		m.stopReplacement(c)
	case f.Manual && slices.Contains(c.notes, f.Note):
		m.saw("a person's finding came again")
	case f.Outcome == exists && c.in(inDoubt, void):
		m.turnsUp(c, f.Amount, f.Pending)
	case f.Outcome == exists && c.pending:
		c.learn(nil, f.Pending)
	case c.in(inDoubt) && !c.pending && (f.Outcome == barred || f.Outcome == absent && s.PastBound):
		c.state = void
		delete(c.loose, stepDied)
	case f.Outcome == cancelled && c.in(cancelling, stray):
		m.takeFee(c, f)
		m.compensate(c)
		c.loose[cancelUnproven] = c.amountUnknown && !f.Manual
	case f.Outcome == cancelled && !f.Manual && c.cancelDropped && c.in(committed):
		m.takeFee(c, f)
		m.compensate(c)
		c.wanted = true
	case f.Outcome == kept && c.in(cancelling, stray):
		m.cancelIsRefused(c)
	case f.Manual && c.in(found) && m.closed == nil:
		m.personResolves(c, f)
	case f.Outcome == cancelled && f.Manual:
		before := fmt.Sprint(c.state, m.looseEnds(c))
		m.personCancels(c)
		if fmt.Sprint(c.state, m.looseEnds(c)) != before {
			c.notes, c.settledAt = append(c.notes, f.Note), m.clock
		}
	case f.Outcome == cancelled && c.in(compensated):
		m.takeFee(c, f)
	}
}

// takeFee counts the first fee that is given for a cancellation, whether or not the claim has ended by then.
func (m *record) takeFee(c *claim, f *v1.Finding) {
	if !c.feeIsKnown && f.GetAmount() != 0 {
		m.fees[c.asked.Budget] += f.GetAmount()
		c.feeIsKnown = true
	}
}

// turnsUp takes in evidence of an effect from anyone but its live attempt.
func (m *record) turnsUp(c *claim, amount *int64, pending bool) {
	if c.ended || !c.in(inDoubt, void) {
		return
	}
	c.learn(amount, pending)
	switch {
	case c.in(void) && c.how == amend:
		c.state = duplicate
	case c.in(void):
		m.saw("stray")
		c.state = stray
	case !c.pending || c.how != swap:
		c.state = found
	}
}

// goesAfterAll is no news to a maker who had asked for that, and has not taken the effect back.
func (c *claim) goesAfterAll() {
	maker := c.by.step
	if tookItBack := maker.finishedAt != 0 || maker.live != nil && (maker.live == c.by || maker.live.accounted[c]); !tookItBack && slices.Contains(maker.rivalries, c) {
		maker.counts[c] = false
	}
}

func (m *record) compensate(c *claim) {
	if stands(c) {
		c.goesAfterAll()
	}
	if !c.in(cancelling) {
		delete(c.loose, stepDied)
	}
	if stands(c) || c.in(duplicate) && c.ended && c.how != amend {
		c.canceller = nil // Its cancellation was refused.
	}
	if !c.in(cancelling) {
		c.withdrawnBy, c.leftAt = nil, m.clock
	}
	c.goneAt = cmp.Or(c.goneAt, m.clock)
	c.state, c.pending, c.disputed = compensated, false, false
	delete(c.loose, cancelRefused)
	delete(c.loose, contradicted)
	c.wanted = c.wanted || c.makesRoom || c.withdrawnBy != nil
}

func (m *record) cancelIsRefused(c *claim) {
	m.saw("a provider refused a cancel")
	c.kept, c.loose[cancelRefused] = true, true
	delete(c.loose, stepDied)
	if c.in(stray) || c.stateBefore == duplicate {
		c.state, c.goneAt, c.pending = duplicate, m.clock, false
		return
	}
	c.state, c.makesRoom = c.stateBefore, false
	if maker := c.by.step; slices.Contains(maker.rivalries, c) && c.in(committed) && !c.leftBehind {
		maker.counts[c] = true // It stands, and is that step's work.
	}
	if !c.disputed {
		m.forgetChange(c)
	}
}

func (m *record) personCancels(c *claim) {
	switch {
	case c.in(committed) && (m.looseEnds(c) != nil || c.kept || c.cancelDropped || m.passed(c)):
		m.saw("a person cancelled an effect")
		m.noteChange(c, nil, true)
		endedUnasked := c.ended && (!c.loose[cancelRefused] || c.cancelDropped || c.needs != nil)
		m.compensate(c)
		clear(c.loose)
		c.wanted = endedUnasked
		m.listChangedByHand(c)
		return
	case c.in(duplicate):
		m.compensate(c)
	case c.holds():
		return
	}
	c.wanted = c.wanted && !m.isLost(c) && !c.loose[stepDied]
	clear(c.loose)
}

func (m *record) personResolves(c *claim, f *v1.Finding) {
	m.saw("a person resolved a FOUND effect: " + f.Outcome.String())
	delete(c.loose, stepDied)
	c.notes = append(c.notes, f.Note)
	if f.Outcome == kept {
		m.makeEffect(c)
		return
	}
	m.noteChange(c, nil, true)
	m.compensate(c)
	m.listChangedByHand(c)
}

func (m *record) report(r *v1.ReportRequest) answer {
	c := m.byToken(r.Token)
	if r.Outcome == ended {
		m.end(c)
		return say("ok")
	}
	switch {
	case c.ended && !c.confirmed && c.in(compensated, void):
		c.loose[contradicted] = true
	case c.in(inDoubt, void):
		m.turnsUp(c, nil, false)
	case c.in(claimed, stray) || c.pending:
		c.learn(nil, false)
	case !c.holds() || c.ended:
		return say("ok") // It brings no news, and leaves no record.
	}
	c.confirmed = true
	return say("ok")
}

func (m *record) end(c *claim) {
	if c.ended {
		return
	}
	c.ended, c.pending = true, false
	stands := m.latest(c)
	switch {
	case !stands.holds(): // Its cancellation gave back only the rest, if this is a refund that has failed.
		failedRefund := c.in(compensated) && c.how == amend && c.committedPending && !c.confirmed && c.amount < c.base.amount
		c.loose[cancelUnproven] = c.loose[cancelUnproven] || failedRefund
	case stands.how == amend && stands.wasCommitted():
		m.saw("disputed")
		if c.how == amend && stands.in(committed) && !stands.kept {
			m.takeOut(c)
		}
		if !stands.disputed && stands.in(committed) {
			m.noteChange(stands, nil, false)
		}
		stands.disputed = stands.in(committed, cancelling)
	case c.in(found, committed):
		m.noteChange(c, nil, false)
		c.wanted = c.wasCommitted() && (!c.loose[cancelRefused] || c.cancelDropped || c.needs != nil)
		m.compensate(c)
	default:
		m.compensate(c)
	}
}
