package ledger

import "intentledger/internal/server/ledger/budgets"

// An effect that was cancelled for a replacement keeps its amount of the budget until that is made, or others
// could spend it meanwhile. A task may have thousands under way, so the fold keeps their sum. It is not stored.
type shares struct {
	shareOf  map[offset]int64       // By the vacated effect.
	sharesIn map[string]budgets.Sum // By budget.
}

// trackShare is part of trackVacancy.
func (t folder) trackShare(c *claim, sign int) {
	g := t.graph
	if c.budget == "" || !c.looseEnds().has(flagLost|flagUnpaid) {
		return
	}
	if g.shareOf == nil {
		g.shares = shares{map[offset]int64{}, map[string]budgets.Sum{}}
	}
	if sign > 0 {
		g.shareOf[c.at] = c.amount
		if next := t.openSuccessor(c); next != nil && next.budget == c.budget {
			g.shareOf[c.at] = max(c.amount-next.amount, 0) // The rest is reserved.
		}
	}
	total := g.sharesIn[c.budget]
	total.Add(budgets.SumOf(int64(sign) * g.shareOf[c.at]))
	g.sharesIn[c.budget] = total
	if sign < 0 {
		delete(g.shareOf, c.at)
	}
}

// reviseShare follows each change to the successor of an effect. That may be 0, for none.
func (t folder) reviseShare(base offset) {
	if _, kept := t.graph.shareOf[base]; kept {
		c := t.claimAt(base)
		t.trackShare(c, -1)
		t.trackShare(c, +1)
	}
}

// sharesKept is what a budget holds back for replacements other than the claim in a verdict.
func (t rulebook) sharesKept(budget string, v *claimVerdict) budgets.Sum {
	g := t.graph
	if g == nil || !t.notes() || len(g.shareOf) == 0 {
		return budgets.Sum{}
	}
	kept := g.sharesIn[budget]
	leaveOut := func(c *claim) {
		if c.budget == budget {
			kept.Add(budgets.SumOf(-g.shareOf[c.at]))
		}
	}
	for _, c := range v.dry.cancelled {
		leaveOut(c)
	}
	for first := range t.searches(&v.slot) {
		for at := range g.vacatedSlots.reaching(first, v.slot.from, v.slot.to) {
			if c := t.activeAt(at); c != nil && c.overlaps(&v.slot) && !v.dry.cancels(c) {
				leaveOut(c)
			}
		}
	}
	return kept
}
