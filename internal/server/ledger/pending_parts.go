package ledger

import (
	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/requests"
)

// A part that is pending may yet fail. These rules say what can go on meanwhile.

// onlyGivesBack reports whether a part is a refund, or an addition below 0 that keeps its slot. If it fails, its sale has more
// than later follow-ups were judged by, and their totals follow. So they need not wait for it.
func (t rulebook) onlyGivesBack(part *claim) bool {
	return requests.IsFollowUp(part.purpose()) && moveOf(part.purpose(), part.details().own) < 0 && part.heldSlot() == t.baseOf(part).heldSlot()
}

// mayBeReportedIn reports whether a pending part may be the call that a report tells of under another id. A refund can wait for funds
// for longer than events are sent again, so it holds up only those of its own amount, if it has an id.
func (t rulebook) mayBeReportedIn(r *v1.ReportRequest) func(*claim) bool {
	return func(part *claim) bool {
		if !part.flags.has(flagPending) {
			return false
		}
		own := moveOf(part.purpose(), part.details().own)
		return !requests.IsFollowUp(part.purpose()) || own >= 0 || own == moveOf(r.Terms.Purpose, r.GetAmount()) || len(idIn(t.payload(part.receipt))) == 0
	}
}

// mayGetSlotBack reports whether a part's amendment has given up some of its slot, and is pending or has just failed.
func (t rulebook) mayGetSlotBack(part *claim) bool {
	if part.state != amended {
		return false
	}
	move := t.successorOf(part)
	if move.failed() {
		return t.isOwedSlot(t.heir(move), new(part.heldSlot()))
	}
	return move.flags.has(flagPending) && !new(move.heldSlot()).includes(new(part.heldSlot())) && t.heir(move).state.holds()
}

// pendingMoveFrom returns an amendment that has given up some of a slot, and may yet fail, or nil.
func (t rulebook) pendingMoveFrom(s *slot, dry *dryRun) *claim {
	if t.active.pendingEffects == 0 || t.changeLog == nil {
		return nil
	}
	for _, changes := range t.changesAround(s, 0) {
		for _, ch := range changes {
			if !ch.amends || t.activeAt(t.graph.amendmentOf(ch.claim)) == nil {
				continue
			}
			if part := t.claimAt(ch.claim); part.overlaps(s) && t.mayGetSlotBack(part) && !dry.cancels(t.heir(part)) {
				return t.successorOf(part)
			}
		}
	}
	return nil
}

func (v *claimVerdict) keptForMove(move *claim) claimRuling {
	return v.misstated(v1.Reason_REASON_CONFLICT, []*claim{move}, "a change that gives this slot up is still pending at its provider, and may fail; ask again once it is final")
}

// mayBeHeldAgain reports whether a part's amendment has released some of its hold, and is pending.
func (t rulebook) mayBeHeldAgain(part *claim) bool {
	if part.state != amended {
		return false
	}
	next := t.successorOf(part)
	releases := next.purpose() == purposeRelease || next.purpose() == purposeCapture && next.stated.releasesRest
	return releases && next.flags.has(flagPending) && (t.heir(next).state.holds() || t.onlyHeld(next))
}

// keepSlotOfBase follows the commit of an amendment. While that is pending, no other task gets the nights or the hold that it has given up.
func (x *call) keepSlotOfBase(c *claim) {
	if !c.flags.has(flagPending) || !x.committedAmendment(c) {
		return
	}
	base := x.baseOf(c)
	if x.mayGetSlotBack(base) {
		x.reserveOwnSlot(base)
	}
	for _, held := range base.stakes().counts(0, base.amount) {
		if !held.IsSlot() && x.mayBeHeldAgain(base) {
			x.keepAt(base, held.Place, held.Amount)
		}
	}
}
