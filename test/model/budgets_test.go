package model

import (
	"maps"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func (m *record) current() *v1.SetTaskRequest {
	if len(m.settings) == 0 {
		return nil
	}
	return m.settings[len(m.settings)-1]
}

func (m *record) setTask(r *v1.SetTaskRequest) answer {
	asksFor := func(o *v1.SetTaskRequest) bool {
		return o != nil && r.Gate == o.Gate && maps.Equal(r.Budgets, o.Budgets)
	}
	switch {
	case r.SettingsVersion == uint64(len(m.settings)):
		m.settings = append(m.settings, r)
	case asksFor(m.current()):
	case r.SettingsVersion == 0 && asksFor(m.settings[0]):
		m.saw("the first settings again")
	default:
		return m.refuse("CONFLICT", "old settings")
	}
	return say("version %d", len(m.settings))
}

func (m *record) budget(name string) *v1.Budget {
	b := &v1.Budget{Name: name, Limit: m.current().GetBudgets()[name], Spent: m.fees[name]}
	if m.level >= wire.StatedLevel && m.where(func(c *claim) bool { return c.asked.Budget == name }) != nil {
		b.Currency = "usd" // Its first claim has named it.
	}
	for _, c := range m.where(func(c *claim) bool { return c.asked.Budget == name && c.holds() }) {
		if c.wasCommitted() {
			b.Spent += c.amount
		} else {
			b.Reserved += m.reservedBy(c)
		}
	}
	return b
}

func (m *record) reservedBy(c *claim) int64 {
	if c.how == amend && m.reservesOnlyIncrease(c) {
		return max(c.amount-c.base.amount, 0)
	}
	return c.amount
}

// reservesOnlyIncrease holds for an amendment unless its base went before any other claim had followed that.
func (m *record) reservesOnlyIncrease(c *claim) bool {
	overtaking := m.where(func(o *claim) bool { return o.base == c.base && o.n > c.n && o.claimedAt <= c.base.goneAt })
	return !c.base.in(compensated) || overtaking != nil
}

func (c *claim) keepsShare() bool { return c.makesRoom && c.wanted && c.in(compensated) }

// share is what a budget keeps for the replacement of an effect.
func (c *claim) share() int64 {
	switch {
	case c.keepsShare():
		return c.amount + c.rise
	case c.makesRoom && c.in(cancelling):
		return c.rise
	}
	return 0
}

// dropRises follows a declined call. The next one for its place may be cheaper.
func (m *record) dropRises(failed *claim) {
	for _, c := range m.claims {
		if failed.asked.Budget != "" && c.makesRoom && c.in(compensated) && (overlap(c.intent(), failed.intent()) || failed.replaces(c)) {
			c.rise = 0
		}
	}
}

// replaces reports whether a claim follows an effect, or follows uncommitted claims that do.
func (c *claim) replaces(effect *claim) bool {
	return c.base != nil && (c.base == effect || !c.base.wasCommitted() && c.base.replaces(effect))
}

// fits reports whether a budget has room for more, in a claim for a slot. A share is not kept from the replacement that it
// is for. Any later claim in its place uses it up, once, and so does a replacement in the same group.
func (m *record) fits(name string, more int64, slot *v1.Intent, bases []*claim, group []*v1.ClaimRequest) bool {
	b := m.budget(name)
	used, drawn := b.Reserved+b.Spent+more, map[*claim]int64{}
	for _, c := range m.claims {
		share := c.share()
		if c.asked.Budget != name || share == 0 {
			continue
		}
		for _, o := range m.claims {
			counts := o.asked.Budget == name && (o.holds() && !o.in(stray, duplicate) || o.keepsShare())
			if counts && o.n > c.n && (overlap(o.intent(), c.intent()) || o.replaces(c)) {
				taken := min(share, o.amount-drawn[o])
				share, drawn[o] = share-taken, drawn[o]+taken
			}
		}
		isFor := func(base *claim) bool { return base == c || base != nil && !base.wasCommitted() && base.replaces(c) }
		if slices.ContainsFunc(bases, isFor) || overlap(c.intent(), slot) {
			continue
		}
		if i := slices.IndexFunc(group, func(o *v1.ClaimRequest) bool { return overlap(o.Intent, c.intent()) }); i >= 0 {
			share = max(share-group[i].Amount, 0)
		}
		if used <= b.Limit && used+share > b.Limit {
			m.saw("a replacement's share was kept")
		}
		used += share
	}
	return used <= b.Limit
}

// listOrphanedShares follows each request. Money is not kept for a step that has stopped without a person being told.
func (m *record) listOrphanedShares() {
	for _, c := range m.claims {
		if c.keepsShare() && c.asked.Budget != "" && m.closed == nil && c.canceller.step.live == nil && !m.isLost(c) && !c.loose[stepDied] {
			m.listAsDied([]*claim{c}, c.canceller.step)
		}
	}
}

func (m *record) checkBudget(p *plea) answer {
	if _, set := m.current().GetBudgets()[p.Budget]; !set {
		return m.refuse("NOT_FOUND", "the budget")
	}
	more := p.Amount + p.beside
	if p.how == amend || p.how == replace && p.base.holds() {
		more -= p.base.amount
	}
	bases := []*claim{p.base, m.byToken(p.Follows.GetToken())}
	if (p.how != amend || more > 0) && !m.fits(p.Budget, more, p.Intent, bases, p.group) {
		p.mayPass = m.fits(p.Budget, more-m.reservedUnderWay(p.Budget), p.Intent, bases, p.group)
		return m.refuse("OVER_BUDGET", "a claim")
	}
	return answer{}
}
