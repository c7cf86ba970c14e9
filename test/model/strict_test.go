package model

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// Late copies, the listing of stopped steps, and the call book.

// caughtRefusals are those that a retry is given again.
var caughtRefusals = []string{"DIFFERS", "CONFLICT", "UNMET", "OVER_BUDGET"}

// claim also notes what its answer leaves behind.
func (m *record) claim(p *plea) answer {
	reply := m.judgeClaim(p)
	if p.by != nil && reply.refused() {
		m.noteRefusal(p, reply)
	}
	if p.by != nil && (!reply.refused() || m.level >= wire.StatedLevel && slices.Contains(caughtRefusals, reply.text)) {
		p.by.step.calls = append(p.by.step.calls, answeredCall{p, reply})
	}
	return reply
}

func (m *record) noteRefusal(p *plea, reply answer) {
	if !p.mayPass && reply.text != "UNRESOLVED" {
		p.by.refused[p.ClaimId] = max(p.by.refused[p.ClaimId], p.Seq)
	}
	p.by.stuck = p.by.stuck || p.overInherited && p.IfDiffers != clientDecides
}

func (a *attempt) hasRefused(r *v1.ClaimRequest) bool { return r.Seq <= a.refused[r.ClaimId] }

type answeredCall struct {
	*plea
	reply answer
}

// bookMayAnswer reports whether a request is a retry's call that is like an earlier attempt's, and either
// replaces an effect or had an answer that may no longer hold. The model has no call book, and so cannot predict it.
func (m *record) bookMayAnswer(request any) bool {
	var claims []*v1.ClaimRequest
	switch r := request.(type) {
	case *v1.ClaimRequest:
		claims = append(claims, r)
	case *v1.ClaimAllRequest:
		claims = r.Claims
	}
	return slices.ContainsFunc(claims, func(r *v1.ClaimRequest) bool {
		a := m.running(r.Attempt)
		return a != nil && r.IfDiffers != clientDecides && slices.ContainsFunc(a.step.calls, func(c answeredCall) bool {
			effect := c.reply.effect
			alike := string(c.Request) == string(r.Request) && (c.Amount == r.Amount || r.Needs != nil) || c.PricedOn != nil && r.PricedOn != nil
			return c.by != a && c.Intent.EqualVT(r.Intent) && alike && (c.reply.refused() || !effect.in(committed) || r.Follows != nil && r.Follows.How != amend || m.unfounded(effect))
		})
	})
}

// needMayCome reports whether the first need that is unmet is under way, in doubt or pending.
func (m *record) needMayCome(p *plea) bool {
	for _, need := range p.Needs {
		named, met := m.meetNeeds([]*v1.Need{need}, p.leaving())
		if !met {
			unfit := filter(named, (*claim).isUnfit)
			return unfit != nil && (unfit[0].in(claimed, inDoubt) || unfit[0].pending)
		}
	}
	return false
}

// reservedUnderWay is what a budget would get back if its calls under way all failed.
func (m *record) reservedUnderWay(budget string) (sum int64) {
	for _, c := range m.where(func(c *claim) bool { return c.in(claimed) && c.asked.Budget == budget }) {
		sum += m.reservedBy(c)
	}
	return sum
}

// cancelledPast reports whether a step has gone on to cancel an effect that another had amended.
func (m *record) cancelledPast(ch *change, s *step) bool {
	last := m.latest(ch.effect)
	return ch.effect.in(amended) && last.owner() == s
}

// listChangedByHand lists at once the stopped steps that made an effect which a person has taken away.
func (m *record) listChangedByHand(c *claim) {
	if m.closed != nil {
		return
	}
	for _, part := range m.where(func(part *claim) bool { return m.latest(part) == c }) {
		m.listIfUndone(part.by.step)
	}
	m.listStoppedOn(c)
}

// noteStop has the effects that a step was handed remember that it gave up with bookings unpaid.
func (m *record) noteStop(s *step) {
	if m.where(func(c *claim) bool { return c.by.step == s && !c.leftBehind && m.unaccompanied(c) }) != nil {
		for _, c := range m.where(func(c *claim) bool { return c.by.step != s && s.counts[c] }) {
			c.original().stoppedOnIt = append(c.original().stoppedOnIt, s)
		}
	}
}

func (m *record) listStoppedOn(c *claim) {
	for _, s := range c.original().stoppedOnIt {
		m.listIfUndone(s)
	}
}

func (m *record) listIfUndone(s *step) {
	if s.finishedAt == 0 {
		m.listRefusedRetry(s, m.undoing(s))
	}
}
