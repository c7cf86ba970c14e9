package model

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

func (m *record) importEffect(r *v1.ImportRequest) answer {
	same := m.where(func(c *claim) bool { return c.imported && c.asked.ClaimId == string(r.Receipt) })
	if same != nil {
		return say("ok")
	}
	if holders := m.where(func(c *claim) bool { return c.blocks(r.Intent) }); holders != nil {
		return m.refuse("CONFLICT", "an import's slot is held", holders...)
	}
	twins := m.where(func(c *claim) bool {
		return c.in(compensated, amended) && !c.hasReceipt && c.intent().EqualVT(r.Intent)
	})
	if twins != nil {
		changedAt := func(c *claim) int { return max(c.goneAt, c.settledAt, c.diedAt) }
		slices.SortStableFunc(twins, func(a, b *claim) int { return changedAt(a) - changedAt(b) })
		return m.refuse("CONFLICT", "an import may be an effect that has gone", twins[len(twins)-1])
	}
	bases, met := m.meetNeeds(r.Needs, nil)
	if !met {
		return m.refuse("UNMET", "an import's need")
	}
	s := m.stepNamed(r.Step)
	if s.live != nil {
		return m.refuse("BUSY", "an import")
	}
	if s.finishedAt != 0 {
		return m.refuse("CONFLICT", "an import's step is finished")
	}
	a := m.newAttempt(s, "")
	c := m.grant(&plea{by: a, ClaimRequest: &v1.ClaimRequest{
		ClaimId: string(r.Receipt), Intent: r.Intent, Provider: r.Provider, Request: r.Request, Budget: r.Budget, Amount: r.Amount, Needs: r.Needs,
	}}, bases)
	c.imported, c.landed, c.final, c.hasReceipt = true, true, true, true
	m.makeEffect(c)
	s.counts[c], s.live = true, nil
	m.listUndoneBy(s)
	m.saw("imported")
	return say("ok")
}
