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
	if c.budget == "" || !c.listedEnds().has(endLost|endUnpaid) {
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
	if g == nil || len(g.shareOf) == 0 {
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
	for _, c := range t.vacatedIn(v.slot) {
		if !v.dry.cancels(c) {
			leaveOut(c)
		}
	}
	// A replacement beside the claim is counted by its own amount, and only the rest of its share is still kept.
	usedUp := map[offset]bool{}
	for _, p := range v.dry.beside {
		unspent := p.amount
		for _, c := range t.vacatedIn(p.slot) {
			if c.budget == budget && p.budget == budget && !usedUp[c.at] && !v.dry.cancels(c) && !c.overlaps(&v.slot) {
				used := min(g.shareOf[c.at], unspent)
				kept.Add(budgets.SumOf(-used))
				usedUp[c.at], unspent = true, unspent-used
			}
		}
	}
	return kept
}

// vacatedIn lists the effects that were cancelled for a replacement, and whose place a claim for a slot would take.
func (t rulebook) vacatedIn(s slot) (vacated []*claim) {
	for first := range t.searches(&s) {
		for at := range t.graph.vacatedSlots.reaching(first, s.from, s.to) {
			if c := t.activeAt(at); c != nil && c.overlaps(&s) {
				vacated = append(vacated, c)
			}
		}
	}
	return vacated
}
