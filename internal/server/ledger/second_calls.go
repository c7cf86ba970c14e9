package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/requests"
)

// Two different calls may meet in one slot. The effect of the first must not pass for the second's.

// dropsSecondCall is for a step that pays Ann 300 and, in the same slot, is refused Bob's 200. It reports whether a later success
// is only Ann's payment again, or a follow-up of it that leaves the 200 out.
func (lack *shortfall) dropsSecondCall(s *success, inTheWay map[token]bool) bool {
	first := lack.firstPart(s.effect)
	if s.kept || first.stepName != lack.step.name || !slices.ContainsFunc(lack.partsOf(s.effect), func(part *claim) bool { return inTheWay[part.token] }) {
		return false
	}
	followsUp := requests.IsFollowUp(s.named.purpose())
	return slices.ContainsFunc(lack.step.book.from(first.at), func(b *bookedCall) bool {
		if !b.wasRefused() || lack.graph.original(b.part) != first.at {
			return false
		}
		var noted fact
		lack.read(b.note, &noted)
		n := lack.noteOf(b)
		if n.Refused != v1.Reason_REASON_DIFFERS || n.AskedAmount == nil || noted.attempt != lack.attemptOf(first.at) {
			return false
		}
		paysIt := func(part *claim) bool {
			return part.at > b.place && !part.failed() && !part.givesBack() && (*n.AskedAmount == part.details().own || *n.AskedAmount == part.totals().paid)
		}
		needs := lack.needsIn(n)
		hasTakenOnNeeds := slices.ContainsFunc(needs, func(need *claim) bool { return !lack.wasFirstFor(first, need) }) &&
			!slices.ContainsFunc(needs, func(need *claim) bool { return !lack.hasBase(s.effect.at, lack.heir(need)) })
		return !followsUp || !hasTakenOnNeeds && !slices.ContainsFunc(lack.partsOf(s.effect), paysIt)
	})
}

// followedDecline reports whether an earlier attempt made a plain effect after a decline which the step has since made good.
// That mail may say "we could not refund you", so it is not kept for one that says "80 is on its way".
func (t rulebook) followedDecline(s *step, effect *claim, r *v1.ClaimRequest) bool {
	i, own := s.place(effect.at)
	if !own || effect.at > s.began || r.InLoop || !t.isPlain(effect) || !t.settingsOf(effect.provider).GetNothingToUndo() {
		return false
	}
	attempt, later := t.attemptOf(effect.at), s.claims[max(i, len(s.claims)-callsSearched):]
	for _, e := range s.claims[max(i-callsSearched, 0):i] {
		if e.state != void || e.at < attempt || e.kind == s.claims[i].kind {
			continue
		}
		failed := t.claimOf(&e)
		makesGood := func(other stepClaim) bool {
			if other.kind != e.kind || other.state != committed && other.state != amended || other.at < attempt {
				return false
			}
			c := t.claimOf(&other)
			return c.epoch != failed.epoch && c.heldSlot() == failed.heldSlot() && c.purpose() == failed.purpose() &&
				(c.stated == nil || failed.stated == nil || c.stated.key == failed.stated.key)
		}
		if slices.ContainsFunc(later, makesGood) {
			return true
		}
	}
	return false
}

const cameAfterDecline = "it was made after a call had failed which has now succeeded, so it may be wrong; keep it by its token, or give this call another subject"
