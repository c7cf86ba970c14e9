package ledger

import (
	"slices"

	"intentledger/internal/server/wire"
)

// A charge that has gone with its need cannot be handed to a retry. So the retry pays anew, and its repeat of the
// change does to the new charge what the change itself did to the old:
//
//	first attempt                     retry
//	charge 300, with cancel_on_loss   charges 400
//	add a night, which cancels that   is handed the night, which cancels the 400
//	(dies)                            goes on with an empty slot, as the first attempt would have
//
// A retry that keeps the room, in place of asking for the night, keeps its charge too.

// paysAhead is for a claim that is about to be granted.
func (t rulebook) paysAhead(v *claimVerdict) bool {
	return len(v.needs) > 0 && t.env.Level >= wire.MoneyLevel && t.lostToLaterChange(v.step, v.slot, v.needs) != nil
}

// lostToLaterChange returns a charge which a step had in a slot, and lost by a change of some needs that its retry has yet to come to, or nil.
func (t rulebook) lostToLaterChange(s *step, in slot, needs []*claim) *claim {
	for _, lost := range t.cancelledBy(s, MaxListedCancelled, s.began) {
		had := s.entry(t.graph.original(lost.at)) != nil || s.entry(lost.at) != nil || s.hasLink(linkRelies, lost.at)
		isStillToCome := func(need *claim) bool { return s.mayRepeat(need) && need.at > lost.at }
		if had && lost.heldSlot() == in && slices.ContainsFunc(needs, isStillToCome) && t.wentWithItsNeed(lost) {
			return lost
		}
	}
	return nil
}

// wentWithItsNeed reports whether an effect had lost a base when its cancellation began.
func (t rulebook) wentWithItsNeed(c *claim) bool {
	for _, at := range take(t.factsBeyond(t.lastChangeOf(c).at, true), callsSearched) {
		var f fact
		if t.read(at, &f); f.kind == factMoved && f.claim == c.at {
			return f.status.ends.has(endBaseLost)
		}
	}
	return false
}

// repeatChange comes before the handing of an effect. It does nothing unless the call repeats an earlier attempt's change.
func (x *call) repeatChange(v *claimVerdict) {
	s, part := v.step, v.repeated
	if part == nil || x.graph == nil || !s.mayRepeat(part) {
		return
	}
	if old := x.replacedBy(part, s); old == nil || !old.gone() {
		return
	}
	for _, at := range slices.Clone(x.dependentsOfChain(v.claim)) {
		if e := s.entry(at); e == nil || e.state != committed || e.owed() {
			continue
		}
		if c := x.claimAt(at); c.flags.has(flagPaidAhead) {
			f := x.move(c, committed, causeBaseLost)
			f.attempt, f.status.blamed, f.status.ends = s.began, s.began, c.ends&^endsOfBasis|endBaseLost
			if lost := x.lostToLaterChange(s, c.heldSlot(), []*claim{part}); lost != nil {
				f.status.flags |= lost.flags & flagCancelOnLoss
			}
			x.record(&f, nil, c)
			x.followMoves()
		}
	}
}
