package ledger

import "slices"

// An effect that was cancelled for a replacement keeps its share of a budget or an account. Until the replacement is made or
// given up, its place counts once: the larger of what was kept and what now holds it. shares.go and reserves.go both go by this file.

// keepsShare reports whether an effect has gone for a replacement, and is still wanted.
func (t *taskState) keepsShare(c *claim) bool {
	return c.state == compensated && c.want != notWanted && t.graph.at(c.at).vacated
}

// placesOf returns the vacated effects on whose shares a claim may draw, oldest first: those of its slot, its base, and the ones
// that this base was itself to replace. base may be nil.
func (t rulebook) placesOf(s slot, base *claim) (vacated []*claim) {
	if t.graph == nil {
		return nil
	}
	for n := 0; n < salesSearched && base != nil && t.graph.amendedBy(base.at) == 0 && base.commitSeq == 0; n++ {
		vacated, base = append(vacated, base), t.baseOf(base)
	}
	if base != nil {
		vacated = append(vacated, base)
	}
	for first := range t.searches(&s) {
		for at := range t.graph.vacatedSlots.reaching(first, s.from, s.to) {
			if c := t.claimAt(at); c.overlaps(&s) {
				vacated = append(vacated, c)
			}
		}
	}
	return oldestOf(slices.DeleteFunc(vacated, func(c *claim) bool { return !t.graph.at(c.at).vacated }), noLimit)
}

// takersOf is the reverse of placesOf: the later claims that are to take a vacated effect's place. One that it left out
// would draw on the share without lowering it.
func (t rulebook) takersOf(vacated *claim) []*claim {
	held := vacated.heldSlot()
	takers := append(t.firstHolders(&held, noLimit), t.placesOf(held, nil)...)
	for at, n := t.graph.at(vacated.at).successor, 0; at != 0 && n <= salesSearched; at, n = t.graph.at(at).successor, n+1 {
		takers = append(takers, t.claimAt(at))
	}
	return oldestOf(slices.DeleteFunc(takers, func(c *claim) bool { return c.at <= vacated.at || c.state.late() }), noLimit)
}

// draws are how much of each taker's amount has been set against shares. A claim over two vacated slots draws only once.
type draws map[offset]int64

// rest returns what is left of a share once its takers have drawn on it.
func (d draws) rest(share int64, takers []*claim, counts func(*claim) int64) int64 {
	for _, taker := range takers {
		drawn := min(share, counts(taker)-d[taker.at])
		d[taker.at], share = d[taker.at]+drawn, share-drawn
	}
	return share
}

// keptForAnother reports whether a live attempt of another step is replacing an effect. Only that step can do without it.
func (t rulebook) keptForAnother(c *claim, s *step) bool {
	return t.graph.at(c.at).vacated && c.cancelledBy != 0 && t.cancellerOf(c) != s.name && t.stepOf(c.cancelledBy).live()
}

// listOrphanedShare lists an effect that keeps a share for a step which has stopped, unless it is listed anyway.
func (x *call) listOrphanedShare(c *claim) {
	if x.keepsShare(c) && c.ends == 0 && c.cancelledBy != 0 && x.closure == nil && !x.stepOf(c.cancelledBy).live() &&
		(c.budget != "" || len(x.positions.reservesFor(c.at)) > 0) {
		x.setEnds(c, endStopped)
	}
}

// listOrphanedShares follows the end of a step's attempt.
func (x *call) listOrphanedShares(s *step) {
	if x.graph == nil {
		return
	}
	vacated := x.graph.vacatedBy[s.name]
	for _, at := range slices.Clone(vacated[:min(len(vacated), listedAtDeath)]) {
		x.listOrphanedShare(x.claimAt(at))
	}
}
