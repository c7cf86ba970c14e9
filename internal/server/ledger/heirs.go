package ledger

import "intentledger/internal/server/ledger/limits"

// Another step may amend an unfinished step's effect and change neither its amount nor its intent, as the capture of a hold does.
// The effect is still the first step's work, so its retry inherits what stands and must account for that. The attempt
// keeps the last of its own parts among its linkAtOdds, and that part's entry says whether it has.

// oweHeirs follows the Begin of a retry.
func (x *call) oweHeirs(s *step) {
	for _, e := range s.claims {
		if e.state == amended {
			x.oweHeir(s, e.at)
		}
	}
}

// oweHeir is for a part that has been amended, and the step that made it.
func (x *call) oweHeir(s *step, part offset) {
	if s.live() && x.amendedByOther(s, part) && !s.entry(part).accounted {
		x.link(s, linkAtOdds, x.claimAt(part))
	}
}

// amendedByOther reports whether a step made a part, and another step its amendment.
func (t rulebook) amendedByOther(s *step, part offset) bool {
	e := s.entry(part)
	return e != nil && e.state == amended && s.entry(t.graph.amendmentOf(part)) == nil
}

// inheritedHeirs returns the first such effects of a step's attempt that stand: all, or only those that it owes.
func (t rulebook) inheritedHeirs(s *step, onlyOwed bool) (heirs []*claim) {
	for _, at := range s.linked(linkAtOdds) {
		if !t.amendedByOther(s, at) || onlyOwed && s.entry(at).accounted || len(heirs) == limits.MaxListedClaims {
			continue
		}
		if heir := t.unchangedHeir(t.claimAt(at)); heir.state == committed && s.entry(heir.at) == nil && !hasClaim(heirs, heir) {
			heirs = append(heirs, heir)
		}
	}
	return heirs
}

// owesNothing reports whether a step's attempt has accounted for all that it inherited.
func (t rulebook) owesNothing(s *step) bool {
	return s.owed == 0 && len(t.inheritedHeirs(s, true)) == 0
}

// accountForAmended accounts for the step's own parts of an effect that another step has amended since.
func (x *call) accountForAmended(s *step, effect *claim) {
	for at := x.graph.amendedBy(effect.at); at != 0; at = x.graph.amendedBy(at) {
		if x.amendedByOther(s, at) && !s.entry(at).accounted && s.hasLink(linkAtOdds, at) {
			x.record(&fact{kind: factAccounted, attempt: s.began, claim: at}, s, nil)
		}
	}
}
