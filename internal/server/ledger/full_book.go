package ledger

import (
	"cmp"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// MaxBookedCalls bounds a step's call book, which is stored whole with its step. A full one still answers, but takes no more calls.
// Those are judged by what stands, which is right for as long as the step leaves their effects and needs alone.
const MaxBookedCalls = 1_000

const bookIsFull = "this step has made too many changes and calls with needs for a retry to get the same answers after one more change " +
	"of its own work; finish it, and make this change in a new step"

func (t rulebook) hasFullBook(s *step) bool {
	return len(s.book.all()) >= cmp.Or(t.env.tuning().BookedCalls, MaxBookedCalls)
}

// overrunsBook reports whether a claim would change its step's own work, and the book could not tell a retry of that.
func (t rulebook) overrunsBook(r *v1.ClaimRequest, v *claimVerdict) bool {
	s, base := v.step, v.base
	if base == nil || !isBooked(r) || r.Rollback || !t.refusesChanges(s) || !base.state.holds() {
		return false
	}
	// A retry that has not yet asked for the sale may be repeating a call that was refused before it was made.
	takesAway := v.leaving() != nil || r.Terms.GetPurpose() == purposeRelease
	return takesAway && t.countsOn(s, base.at) || t.owes(s, base) && !t.hasRepeatedFirstPart(s, base) || t.isNeededBy(s, base)
}

// cancelOverrunsBook is overrunsBook for a Resolve. A retry may cancel an effect that it has not asked for.
func (t rulebook) cancelOverrunsBook(s *step, c *claim, r *v1.ResolveRequest) bool {
	if !t.refusesChanges(s) || r.Turn != nil || r.StandsAlone || r.Rollback || c.state != committed {
		return false
	}
	return t.countsOn(s, c.at) && t.hasRepeatedFirstPart(s, c) || t.isNeededBy(s, c)
}

func (t rulebook) refusesChanges(s *step) bool {
	return t.hasFullBook(s) && !s.book.abandoned && t.env.Level >= wire.StatedLevel
}

// hasRepeatedFirstPart is also true of a sale that no earlier attempt of the step has opened.
func (t rulebook) hasRepeatedFirstPart(s *step, c *claim) bool {
	return !s.awaitsRepeat(t.firstPart(c))
}

func (t rulebook) isNeededBy(s *step, c *claim) bool {
	return slices.ContainsFunc(t.graph.at(c.at).dependents, func(at offset) bool { return t.countsOn(s, at) })
}
