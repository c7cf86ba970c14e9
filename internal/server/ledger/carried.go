package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/wire"
)

// A step may amend an effect and then replace it, as when it refunds a part of a charge and then changes the hotel. Its
// retry finds only the new effect standing, and names that. The amendment has happened all the same.

// asLeftBy returns what stands for an effect once all its amendments, and a step's own replacements of it, are followed.
func (t rulebook) asLeftBy(s *step, c *claim) *claim {
	for c = t.heir(c); ; {
		next := t.nextInPlaceOf(c)
		if next == nil || next.stepName != s.name {
			return c
		}
		c = t.heir(next)
	}
}

// effectRepeated returns the effect that a claim is handed with the part that it repeats.
func (t rulebook) effectRepeated(part *claim, r *v1.ClaimRequest, s *step) *claim {
	if replaced := part.purpose() != unstated && t.heir(part).cancelledBy != 0 && t.heir(part).cancelledBy < s.began; requests.Amends(r) || replaced {
		return t.asLeftBy(s, part)
	}
	return t.heir(part)
}

// carriedAmendments returns, oldest first, the amendments of the effects that a step has replaced by this one, if its retry could
// mean them. It could until it has repeated the replacement. After that it could mean only a refund that the new effect honours.
func (t rulebook) carriedAmendments(effect *claim, r *v1.ClaimRequest, v *claimVerdict) (carried []*claim) {
	s, first := v.step, t.partsOf(effect)[0]
	honoured, comesLater := t.graph.at(first.at).refunded, !decidesItself(r)
	if t.tookNothingOff(first) {
		honoured = 0
	}
	for s.entry(first.at) != nil {
		comesLater = comesLater && s.mayRepeat(first) && !v.dry.keeps(first)
		old := t.replacedBy(first, s)
		if old == nil {
			break
		}
		parts := t.partsOf(old)
		first = parts[0]
		carried = append(slices.DeleteFunc(parts[1:], func(part *claim) bool {
			return !comesLater && (t.refundOf(part) == 0 || t.graph.at(part.at).refunded > honoured)
		}), carried...)
	}
	return carried
}

// meetsReplacementEarly reports whether a retry is handed its step's replacement by another call than the one that made it.
// That shows if the call differs, could replace nothing, or needs earlier work that the retry has yet to come to.
func (t rulebook) meetsReplacementEarly(r *v1.ClaimRequest, v *claimVerdict) bool {
	s, first := v.step, t.firstPart(v.claim)
	if decidesItself(r) || r.Follows != nil || requests.FollowsUp(r) || !s.mayRepeat(first) || t.replacedBy(first, s) == nil {
		return false
	}
	onlyKeeps := r.IfDiffers == v1.IfDiffers_IF_DIFFERS_KEEP && t.baseOf(first) != nil
	needs, _ := t.findNeeds(r.Needs, nil)
	comesFirst := func(need *claim) bool { return s.awaitsRepeat(need) && t.owedSince(s, need) < first.at }
	return v.repeated == nil || onlyKeeps || slices.ContainsFunc(needs, comesFirst)
}

func (t rulebook) repeatsWhatItMetEarly(r *v1.ClaimRequest, v *claimVerdict) bool {
	return v.step.mayRepeat(v.claim) && !v.step.awaitsRepeat(v.claim) && !t.meetsReplacementEarly(r, v)
}

// leaveRepeatable undoes what the handing of an effect has said of its first part.
func (x *call) leaveRepeatable(s *step, effect *claim) {
	if first := x.firstPart(effect); !s.mayRepeat(first) {
		x.note(s.began, first.at, &wire.Note{Repeatable: true})
	}
}

// undidSameCall reports whether a retry has put an effect in place of the one that an earlier attempt made for this very call.
// To keep that effect would leave the step at an earlier choice than the one that it had come to.
func (t rulebook) undidSameCall(effect *claim, r *v1.ClaimRequest, v *claimVerdict) bool {
	s, first := v.step, t.firstPart(effect)
	if first.at < s.began || t.baseOf(first) == nil {
		return false
	}
	undone := t.firstPart(t.baseOf(first))
	return undone.at < s.began && s.entry(undone.at) != nil && undone.heldSlot() == v.slot && t.sameCall(undone, r)
}

// replacedBy returns the effect whose place a step's claim has taken, or nil. One that the step had cancelled need not be named.
func (t rulebook) replacedBy(c *claim, s *step) *claim {
	if base := t.baseOf(c); base != nil {
		return base
	}
	held := c.heldSlot()
	for _, old := range slices.Backward(t.cancelledBy(s, limits.MaxListedCancelled, 0)) {
		if old.at < c.at && old.overlaps(&held) {
			return old
		}
	}
	return nil
}
