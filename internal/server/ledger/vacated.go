package ledger

import "slices"

// vacancies index the effects that were cancelled for a replacement which is not committed yet. Each
// one's slot is kept for the step that cancelled it. One whose cancellation no step owns is left out.
type vacancies struct {
	vacatedSlots slotIndex
	vacatedBy    map[string][]offset
}

// trackVacancy adds a claim to the indexes if it is vacated, or takes it out. Each change to its
// status must come between the two.
func (t *Task) trackVacancy(c *claim, sign int) {
	g := t.graph
	if c.cancelledBy == 0 || !g.at(c.at).vacated {
		return
	}
	g.vacatedSlots.track(c, sign)
	owner := t.keepText(t.cancellerOf(c))
	if sign > 0 {
		g.vacatedBy[owner] = withOffset(g.vacatedBy[owner], c.at)
		return
	}
	g.vacatedBy[owner] = withoutOffset(g.vacatedBy[owner], c.at)
	if len(g.vacatedBy[owner]) == 0 {
		delete(g.vacatedBy, owner)
	}
}

func (t *Task) vacate(at offset) {
	if !t.graph.at(at).vacated {
		t.graph.edit(at).vacated = true
		t.trackVacancy(t.claimAt(at), +1)
	}
}

func (t *Task) endVacancy(at offset) {
	if t.graph.at(at).vacated {
		t.trackVacancy(t.claimAt(at), -1)
		t.graph.edit(at).vacated = false
	}
}

// foldFinished gives up the slots that a step had kept for replacements which it never made.
func (t *Task) foldFinished(s *step) {
	if t.graph == nil {
		return
	}
	for _, at := range slices.Clone(t.graph.vacatedBy[s.name]) {
		t.endVacancy(at)
	}
}

// vacatedFor returns an effect whose slot overlaps s, and is kept for another step's replacement.
// That ends with the replacement, or with the attempt if it has claimed none.
func (t *Task) vacatedFor(s *slot, claimant *step) *claim {
	if t.graph == nil {
		return nil
	}
	for first := range t.searches(s) {
		for at := range t.graph.vacatedSlots.reaching(first, s.from, s.to) {
			c := t.claimAt(at)
			owner := t.stepOf(c.cancelledBy)
			kept := owner.live() || t.openSuccessor(c) != nil
			if kept && owner.name != claimant.name && c.overlaps(s) {
				return c
			}
		}
	}
	return nil
}
