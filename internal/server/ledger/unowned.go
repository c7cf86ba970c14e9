package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/wire"
)

// An import that names no step may be the work of any. So every step that claims its kind must
// account for it first, as for an effect of an earlier attempt, until one that has done so finishes.

// setUnowned takes an empty kind for an import that is no longer owed.
func (g *graph) setUnowned(at offset, kind string) {
	if was := g.at(at).unowned; was != kind {
		g.trackUnowned(at, -1)
		g.edit(at).unowned = kind
		g.trackUnowned(at, +1)
	}
}

func (g *graph) trackUnowned(at offset, sign int) {
	switch kind := g.at(at).unowned; {
	case kind == "":
	case sign < 0:
		g.unownedOfKind[kind] = withoutOffset(g.unownedOfKind[kind], at)
	case g.unownedOfKind == nil:
		g.unownedOfKind = map[string][]offset{kind: {at}}
	default:
		g.unownedOfKind[kind] = withOffset(g.unownedOfKind[kind], at)
	}
}

// foldOwned is for a step that finishes.
func (t folder) foldOwned(s *step) {
	if t.graph == nil || len(t.graph.unownedOfKind) == 0 {
		return
	}
	for _, at := range s.linked(linkRelies) {
		t.graph.setUnowned(at, "")
	}
	for _, e := range s.claims { // An agent may run the step that such imports are recorded under.
		t.graph.setUnowned(e.at, "")
	}
}

// owedImports returns the first imports of a kind that a step's attempt has yet to account for.
func (t rulebook) owedImports(s *step, kind string, dry *dryRun) (owed []*claim) {
	if t.graph == nil {
		return nil
	}
	for _, at := range t.graph.unownedOfKind[kind] {
		if len(owed) == limits.MaxRefusalClaims {
			break
		}
		if !t.owesImport(s, at) {
			continue
		}
		if c := t.claimAt(at); c.state == committed && !dry.accountsFor(c) {
			owed = append(owed, c)
		}
	}
	return owed
}

// owesImport goes by the attempt's repeats, which end with it. Its step goes on counting on the import, but a retry chooses anew.
func (t rulebook) owesImport(s *step, at offset) bool {
	accounted := slices.ContainsFunc(s.repeats, func(earlier repeat) bool { return earlier.part == at })
	return t.graph.at(at).unowned != "" && !accounted && s.entry(at) == nil
}

// accountForImport does nothing for any other effect.
func (x *call) accountForImport(s *step, c *claim) {
	if x.owesImport(s, c.at) {
		x.note(s.began, c.at, &wire.Note{Repeatable: true})
	}
}

// owesImportedAmendment reports whether the last part of an effect is an import that a new amendment might do again in other words.
func (t rulebook) owesImportedAmendment(effect *claim, v *claimVerdict) bool {
	return t.graph.amendedBy(effect.at) != 0 && t.owesImport(v.step, effect.at) && !v.dry.keeps(effect)
}

// repeatableImports returns the imported amendments of an effect that an attempt has yet to repeat. There are none once a
// step has finished on the effect, or another step has amended it.
func (t rulebook) repeatableImports(s *step, effect *claim) []*claim {
	ofNoStep := func(part *claim) bool { return part.stepName == limits.DefaultImportStep && part.imported() }
	isOpen := func(part *claim) bool {
		amendedByStep := s.hasLink(linkRelies, part.at) && s.entry(t.graph.amendmentOf(part.at)) != nil
		return ofNoStep(part) && (t.graph.at(part.at).unowned != "" || amendedByStep)
	}
	parts := t.partsOf(effect)[1:]
	if !slices.ContainsFunc(parts, isOpen) {
		return nil
	}
	return slices.DeleteFunc(parts, func(part *claim) bool {
		repeated := slices.ContainsFunc(s.repeats, func(earlier repeat) bool { return earlier.part == part.at && earlier.claimID != 0 })
		return !ofNoStep(part) || repeated || part.flags.has(flagEnded) || s.entry(part.at) != nil
	})
}

// repeatedImport returns the imported part that an amendment repeats, or nil.
func (t rulebook) repeatedImport(r *v1.ClaimRequest, v *claimVerdict) *claim {
	if !requests.Amends(r) {
		return nil
	}
	if part := t.repeatedBefore(v.step, &v.slot, r); part != nil {
		return part
	}
	base := t.findClaimByText(r.Follows.Token)
	if base == nil {
		return nil
	}
	effect := t.heir(base)
	if effect.state != committed || v.dry.removes(effect) {
		return nil
	}
	for _, part := range t.repeatableImports(v.step, effect) {
		if same, _ := t.sameAmendment(part, r, v); same && !v.isPast(part, r) {
			return part
		}
	}
	return nil
}

// lendNeeds gives an import that has no needs those of a claim that is handed it. If they name an effect that
// was claimed after the import, it cannot have been made for that one, and is unfounded.
func (x *call) lendNeeds(c *claim, r *v1.ClaimRequest) {
	n := x.graph.at(c.at)
	bare := c.imported() && len(n.needs)+len(n.wants) == 0 && !c.unfounded()
	if !bare || c.state != committed || len(r.Needs) == 0 {
		return
	}
	bases, unmet := x.findNeeds(r.Needs, c)
	x.setBases(c, bases)
	x.noteWants(c, r.Needs)
	claimedSince := func(base *claim) bool { return base.at > c.at && !base.imported() }
	switch {
	case unmet != nil || slices.ContainsFunc(bases, claimedSince):
		x.setEnds(c, c.ends|endBaseLost)
	case r.CancelOnLoss:
		x.setFlags(c, c.flags|flagCancelOnLoss)
	}
}
