package model

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// Rule 4: what a step must have done before it finishes.

const (
	callFailed   = v1.CallEnd_CALL_END_FAILED
	cancelFailed = v1.CallEnd_CALL_END_CANCEL_FAILED
	callObtained = v1.CallEnd_CALL_END_OBTAINED
	callKept     = v1.CallEnd_CALL_END_KEPT
)

// stillToDo returns why the step cannot finish, or nothing.
func (m *record) stillToDo(a *attempt, r *v1.FinishRequest) string {
	for _, intent := range r.Requires {
		if !m.covered(intent) {
			return "a required intent"
		}
	}
	for i, call := range r.Calls {
		madeGood := slices.ContainsFunc(r.Calls[i+1:], func(later *v1.CallOutcome) bool { return m.makesGood(a, call, later) })
		if call.End == callFailed && !madeGood {
			return "a failed call"
		}
		if call.End == cancelFailed && !madeGood && m.outlives(m.latest(m.byToken(call.Token)), a.step) {
			return "a failed cancel"
		}
		if madeGood {
			m.saw("a failure was made good")
		}
	}
	halfDone := m.where(func(c *claim) bool {
		claimedAgain := m.where(func(o *claim) bool {
			return o.base == c && o.by == a || o.in(committed) && (overlap(o.intent(), c.intent()) || c.isFollowedUnnamedBy(o))
		})
		return c.makesRoom && c.in(compensated) && c.canceller.step == a.step && c.canceller != a && c.withdrawnBy != a && claimedAgain == nil
	})
	if halfDone != nil {
		return "a half-done replacement"
	}
	return ""
}

// outlives reports whether an effect still stands, itself or as another step has replaced it.
func (m *record) outlives(c *claim, s *step) bool { return c.holds() || m.isSucceededByOther(c, s) }

// covered tries every night of the intent.
func (m *record) covered(intent *v1.Intent) bool {
	anyHas := func(part *v1.Intent) bool {
		return m.where(func(c *claim) bool { return c.in(committed) && !c.disputed && overlap(c.intent(), part) }) != nil
	}
	if intent.Span == nil {
		return anyHas(intent)
	}
	for night := intent.Span.From; night < intent.Span.To; night++ {
		if !anyHas(&v1.Intent{Kind: intent.Kind, Subject: intent.Subject, Span: &v1.Span{From: night, To: night + 1}}) {
			return false
		}
	}
	return true
}

func (m *record) makesGood(a *attempt, failure, later *v1.CallOutcome) bool {
	kept := later.End == callKept
	if failure.End == cancelFailed {
		c := m.latest(m.byToken(failure.Token))
		return kept && m.latest(m.byToken(later.Token)) == c && c.in(committed) && !c.disputed
	}
	if failure.End != callFailed || !kept && later.End != callObtained {
		return false
	}
	named, tried := m.byToken(later.Token), m.byToken(failure.Token)
	c := m.latest(named)
	switch {
	case !c.in(committed) || c.disputed || c.intent().Kind != failure.Intent.Kind:
		return false
	case tried != nil && m.latest(tried) == c && (named == tried || named != c):
		return kept
	case slices.Contains(failure.InTheWay, later.Token) || slices.Contains(failure.InTheWay, m.token(c)):
		if c.by.step == a.step && c.by != a {
			return kept || sameSubject(c.intent(), failure.Intent)
		}
		return overlap(c.intent(), failure.Intent) && m.covered(failure.Intent)
	}
	return overlap(c.intent(), failure.Intent)
}
