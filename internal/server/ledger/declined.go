package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// A step is declined the Savoy, takes the Inn and dies. Were its retry granted the Savoy, that could cancel the Inn for nothing.
// So the book answers that the call was declined. A call with no second choice after it is made again.

func (t rulebook) wasDeclined(b *bookedCall) bool {
	c := t.claimAt(b.part)
	return c.commitSeq == 0 && c.state == void
}

// changedNothing is true of a declined call, but for a replacement, which has cancelled its base first.
func (t rulebook) changedNothing(b *bookedCall) bool {
	return t.wasDeclined(b) && t.graph.at(b.part).how != relReplaces
}

// isSecondChoice reports whether a booked call can stand in for a declined one before it. A follow-up can only for another of its sale.
func (t rulebook) isSecondChoice(s *step, b, declined *bookedCall) bool {
	asksForSlot := t.graph.amendedBy(b.part) == 0 || b.base == 0 && wasKept(t.noteOf(b))
	return !b.isCancel() && (asksForSlot || t.followsUpAlike(b, declined)) && t.onlyChangedByOwnStep(s, t.claimAt(b.part))
}

// followsUpAlike reports whether a call is another follow-up of a declined one's sale.
func (t rulebook) followsUpAlike(b, declined *bookedCall) bool {
	return isFollowUp(t.claimAt(declined.part).purpose()) && !b.isCancel() && t.graph.original(b.part) == t.graph.original(declined.part)
}

// bookDeclinesBefore books the plain calls for a claim's slot that the live attempt was declined, unless it is only trying one again.
func (x *call) bookDeclinesBefore(r *v1.ClaimRequest, s *step, chosen *claim) {
	first, _ := s.place(s.began)
	for i := max(first, len(s.claims)-callsSearched); i < len(s.claims); i++ {
		if s.claims[i].state != void {
			continue
		}
		c := x.claimAt(s.claims[i].at)
		booked := func(b *bookedCall) bool { return b.part == c.at }
		if regionOf(c.heldSlot()).overlaps(regionOf(chosen.heldSlot())) && !x.sameCall(c, r) && !slices.ContainsFunc(s.book.from(c.at), booked) {
			x.noteCall(s, c.at, &wire.CallNote{Kind: wire.CallNote_KIND_BUILT_ON})
		}
	}
}

// declinedOnTheWay returns the claim that a misled retry repeats, if that was declined while the effect that the retry believes in
// still stood. That may be why its step took the effect away, as when a dear room cannot be paid for. An attempt is told of each once.
func (t rulebook) declinedOnTheWay(r *v1.ClaimRequest, s *step) (declined *claim) {
	for _, b := range s.misleadingCalls() {
		change := t.lastChangeOf(t.effectOf(b))
		if change == nil || !t.usesBook(s, r) {
			continue
		}
		first, _ := s.place(b.place)
		end, _ := s.place(change.at)
		for _, e := range s.claims[min(max(first, end-callsSearched), end):end] {
			if e.state != void {
				continue
			}
			if c := t.claimAt(e.at); (s.seq(c) == 0 || s.seq(c) == r.Seq) && t.mayRepeat(r, c) {
				return c
			}
		}
	}
	return nil
}

// pricedOnTheWay is declinedOnTheWay for a call that is priced from its needs. The retry is given those that the declined claim had,
// on which the same call comes out the same.
func (t rulebook) pricedOnTheWay(r *v1.ClaimRequest, s *step) *claim {
	if base := t.findClaimByText(r.Follows.GetToken()); base != nil && !amends(r) {
		if slices.ContainsFunc(s.misleadingCalls(), func(b *bookedCall) bool { return t.wentWith(b, base.at) }) {
			return nil // Its claim will deal with that call, and be judged by what stands.
		}
	}
	return t.declinedOnTheWay(r, s)
}

// declinedBeforeRetraced returns such a claim unless the booked call that would answer is still to come before it. That one is
// a repeat at any price, so it would pass for the declined one too.
func (t rulebook) declinedBeforeRetraced(r *v1.ClaimRequest, v *claimVerdict) *claim {
	declined, b := t.pricedOnTheWay(r, v.step), v.retraces
	if declined == nil || v.grouped || t.wasDeclined(b) || t.noteOf(b).Content == hashCall(r).Content {
		return nil
	}
	if t.misled(v.step, r.Seen, v) == nil { // Another call than the declined one would be judged by what stands, and its price with it.
		return nil
	}
	isReached := b.reachedBy == v.step.began
	if b.place < declined.at && !isReached {
		return nil
	}
	isCopy, pricedOnIt := isReached && b.claimID == hashClaimID(r), len(r.PricedOn) > 0 && repriced(r, t.claimsNeededAtGrant(declined)) == nil
	if !r.Dry.GetNeedsOnly() && (isCopy || !pricedOnIt) {
		return nil
	}
	return declined
}

func (t rulebook) claimsNeededAtGrant(c *claim) (needs []*claim) {
	for _, at := range t.partsNeededAtGrant(c) {
		needs = append(needs, t.claimAt(at))
	}
	return needs
}

// mayRepeat leaves out the request of a call that has yet to be priced, or was priced on other needs than the claim had.
func (t rulebook) mayRepeat(r *v1.ClaimRequest, c *claim) bool {
	if !c.overlaps(new(slotOf(r.Intent))) || c.provider != r.Provider || c.purpose() != r.Terms.GetPurpose() || followsUp(r) && !c.hasKey(r.Terms) {
		return false
	}
	if needs := t.claimsNeededAtGrant(c); r.Dry.GetNeedsOnly() || repriced(r, needs) != nil {
		return len(needs) > 0 && t.nameJust(r.Needs, needs)
	}
	if followsUp(r) {
		return c.wasAskedFor(r)
	}
	return t.sameCall(c, r)
}

// nameJust reports whether each of some needs may mean one of some effects, and together they mean them all.
func (t rulebook) nameJust(needs []*v1.Need, effects []*claim) bool {
	meant := map[offset]bool{}
	for _, need := range needs {
		named, meansAny := t.findClaimByText(need.Token), false
		for _, c := range effects {
			if need.Intent != nil && c.overlaps(new(slotOf(need.Intent))) || named != nil && t.graph.lineageOf(named.at) == t.graph.lineageOf(c.at) {
				meant[c.at], meansAny = true, true
			}
		}
		if !meansAny {
			return false
		}
	}
	return len(meant) == len(effects)
}

// awaitsSecondChoice reports whether a declined follow-up's second choice may be a parallel call. Once that has been repeated, this one is made anew.
func (v *claimVerdict) awaitsSecondChoice(r *v1.ClaimRequest) bool {
	return v.ruling == claimDeclinedBefore && v.retraces != nil && followsUp(r)
}

// declineAgain sets nothing right, since the call took nothing away that its second choice will not.
func (x *call) declineAgain(r *v1.ClaimRequest, v *claimVerdict) {
	if s, b := v.step, v.retraces; b == nil {
		if s.seq(v.declined) == 0 {
			x.record(&fact{kind: factSequenced, attempt: s.began, claim: v.declined.at, number: max(r.Seq, 1)}, s, nil)
		}
	} else if b.reachedBy != s.began {
		x.noteCall(s, b.part, &wire.CallNote{Kind: wire.CallNote_KIND_REPEATED, Place: uint64(b.place), ClaimId: hashClaimID(r)})
	}
}

func (x *call) refuseAsDeclined(v *claimVerdict) *v1.Result {
	result := x.refuse(v1.Reason_REASON_DIFFERS, x.firstHolders(&v.slot, MaxRefusalClaims),
		"an earlier attempt made this call with no effect, and then chose another; ask for that, or repeat this call to make it anew")
	refusal := result.GetError().Refusal
	refusal.Declined, refusal.Advice = true, "Not done: the provider did not carry it out, and what is below was chosen instead."
	if b := v.retraces; b != nil && b.base != 0 && x.graph.at(b.part).how == relationOf[v1.Succession_SUCCESSION_REPLACE] {
		refusal.Cancelled = x.showList([]*claim{x.claimAt(b.base)}, 1, MaxRefusalPayloadBytes)[0]
	}
	return result
}

// stoppedAtDecline reports whether the live attempt was told of a decline and went no further. It may want nothing else, or
// only have failed on its way to the second choice.
func (t rulebook) stoppedAtDecline(s *step) bool {
	return slices.ContainsFunc(s.book.all(), func(b *bookedCall) bool {
		wentOn := func(later *bookedCall) bool { // Another follow-up may be for something else, and no second choice.
			return later.reachedBy == s.began && later.overlaps(b.region) && !t.followsUpAlike(later, b)
		}
		return b.reachedBy == s.began && b.note < s.began && t.wasDeclined(b) && !slices.ContainsFunc(s.book.from(b.place+1), wentOn)
	})
}
