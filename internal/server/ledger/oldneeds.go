package ledger

import "slices"

// Level 1 stored a claim's bases, but not whether an intent had named them. So nobody knows whether a charge from then was
// meant to cover a room that is added now. It is listed if it may have been. It gets no wants, on which a close would act.

// tellOldDependents marks the claims from level 1 whose needs may match an effect that has just been committed.
func (x *call) tellOldDependents(added *claim) {
	if x.graph == nil || x.graph.amendedBy(added.at) != 0 || !x.beganAtLevelOne() {
		return
	}
	forSubject := added.heldSlot()
	forAnyone := forSubject
	forAnyone.subject = ""
	for _, scope := range []slot{forSubject, forAnyone} {
		for _, base := range x.holders(new(scope.atAnyTime())) {
			for _, at := range x.dependentsOfChain(base) {
				if c := x.claimAt(at); at != added.at && x.mayHaveWanted(c, &scope) && !x.hasBase(at, added) {
					x.setEnds(c, c.ends|endOutgrown)
				}
			}
		}
	}
}

// beganAtLevelOne is for a task that has an effect. It saves all others the search.
func (t rulebook) beganAtLevelOne() bool {
	if t.graph.beganAtLevelOne == nil {
		t.graph.beganAtLevelOne = new(!t.claimAsOf(t.effectsAfter(0, 1)[0]).spelled)
	}
	return *t.graph.beganAtLevelOne
}

// dependentsOfChain returns the first claims that need any part of an effect.
func (t rulebook) dependentsOfChain(effect *claim) (dependents []offset) {
	for at := effect.at; at != 0; at = t.graph.amendedBy(at) {
		all := t.graph.at(at).dependents
		dependents = append(dependents, all[:min(len(all), dependentsPerCommand)]...)
	}
	return dependents
}

// hasUnknownWants reports whether a claim is from level 1, and has not stated its needs since.
func (t rulebook) hasUnknownWants(c *claim) bool {
	if len(t.graph.at(c.at).wants) > 0 {
		return false
	}
	original := t.claimAt(t.graph.original(c.at))
	return !original.spelled && !original.imported()
}

// mayHaveWanted reports whether a founded claim from level 1 may have needed all that overlaps a slot. It did not
// if it left out an effect that was there already.
func (t rulebook) mayHaveWanted(c *claim, scope *slot) bool {
	if !t.hasUnknownWants(c) || c.wantsIndex() != wantsOfFounded {
		return false
	}
	return !slices.ContainsFunc(t.holders(scope), func(other *claim) bool {
		return other.at < t.graph.original(c.at) && other.commitSeq != 0 && !t.hasBase(c.at, other)
	})
}
