package ledger

import (
	"cmp"
	"slices"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// MaxBookedCalls is how many calls a step's book has when the step may no longer change its own work. The book is stored whole with
// its step. It takes a tenth more, so that a change which has begun is booked whole, and then still answers but takes no more.
// Later calls are judged by what stands, which is right since the step leaves their effects and needs alone.
const MaxBookedCalls = 1_000

// refuseOverFullBook gives no refusal's reason, from which a program might go on as if the change had been judged.
func (x *call) refuseOverFullBook(s *step) *v1.Result {
	return x.errorf(connect.CodeInvalidArgument, "%s/%s has made %d changes and calls with needs, so a retry could not repeat one more change "+
		"of its own work; finish it, and make this change in a new step", x.key.Name, s.name, len(s.book.calls))
}

func (t rulebook) bookLimit() int { return cmp.Or(t.env.tuning().BookedCalls, MaxBookedCalls) }

func (t rulebook) hasFullBook(s *step) bool {
	return len(s.book.all()) >= t.bookLimit()+max(t.bookLimit()/10, 2)
}

// overrunsBook reports whether a claim would change its step's own work, and the book could not tell a retry of that.
func (t rulebook) overrunsBook(r *v1.ClaimRequest, v *claimVerdict) bool {
	s, base := v.step, v.base
	if base == nil || !isBooked(r) || r.Rollback || !t.refusesChanges(s) || !base.state.holds() {
		return false
	}
	// A retry that has not yet asked for the sale may be repeating a call that was refused before it was made.
	takesAway := v.leaving() != nil || r.Terms.GetPurpose() == purposeRelease
	return takesAway && (t.countsOn(s, base.at) || s.book.hasCallIn(base)) || t.owes(s, base) && !t.hasRepeatedFirstPart(s, base) || t.isNeededBy(s, base)
}

// cancelOverrunsBook is overrunsBook for a Resolve. A retry may cancel an effect that it has not asked for.
func (t rulebook) cancelOverrunsBook(s *step, c *claim, r *v1.ResolveRequest) bool {
	if !t.refusesChanges(s) || r.Turn != nil || r.StandsAlone || r.Rollback || c.state != committed {
		return false
	}
	if s.book.gap && t.hasFullBook(s) { // Nothing would show that a retry has yet to come to it.
		return true
	}
	return (t.countsOn(s, c.at) || s.book.hasCallIn(c)) && t.hasRepeatedFirstPart(s, c) || t.isNeededBy(s, c)
}

func (t rulebook) refusesChanges(s *step) bool {
	return len(s.book.all()) >= t.bookLimit() && !s.book.abandoned && t.env.Level >= wire.StatedLevel
}

// hasRepeatedFirstPart is also true of a sale that no earlier attempt of the step has opened.
func (t rulebook) hasRepeatedFirstPart(s *step, c *claim) bool {
	return !s.awaitsRepeat(t.firstPart(c))
}

func (t rulebook) isNeededBy(s *step, c *claim) bool {
	return slices.ContainsFunc(t.graph.at(c.at).dependents, func(at offset) bool { return t.countsOn(s, at) })
}

func (b *callBook) hasCallIn(c *claim) bool {
	held := regionOf(c.heldSlot())
	return slices.ContainsFunc(b.calls, func(call *bookedCall) bool { return call.overlaps(held) })
}
