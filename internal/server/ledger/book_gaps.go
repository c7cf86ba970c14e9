package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// A book has a gap if it lacks a refusal that its step may have caught: the book was full, or the attempt ran below level 7.
// A retry cannot be given that refusal again, and any new call of its may be that one. So it must first account for its step's effects,
// and what it makes after that is listed. Nothing shows whether such a call is the refused one, or one that the first attempt never came to.

func (b *callBook) hasGap() bool { return b != nil && b.gap }

func (x *call) noteGap(s *step) {
	if !s.book.hasGap() && !s.book.isAbandoned() && x.env.Level >= wire.StatedLevel {
		x.noteCall(s, 0, &wire.CallNote{Kind: wire.CallNote_KIND_GAP})
	}
}

// wentOnFromUnbookedRefusal searches the history of a task from below level 7. That says when a claim was refused, but not which.
func (t rulebook) wentOnFromUnbookedRefusal(s *step) bool {
	if !t.mayHoldGuesses() || s.book.hasGap() {
		return false
	}
	attempts, unbooked, followsRefusal, from := map[offset]bool{}, 0, false, s.order()
	for at := from; at < min(s.began, from+attemptSearchBytes); {
		var f fact
		switch at = t.read(at, &f); {
		case f.kind == factBegan && f.name == s.name:
			attempts[f.at], unbooked = true, 0
		case !attempts[f.attempt]:
		case f.kind == factNoted:
			var n wire.Note
			decodeNote(&f, &n)
			if n.GivenUp && unbooked > 0 { // That cancel moves no claim, but frees a share of a limit.
				return true
			} else if n.RefusedId != 0 {
				unbooked++
			} else if n.Call.GetRefused() != 0 && n.Call.Kind == wire.CallNote_KIND_MADE || n.Call.GetKind() == wire.CallNote_KIND_REPEATED && followsRefusal {
				unbooked = max(unbooked-1, 0) // It is on record.
			}
			followsRefusal = n.RefusedId != 0
		case unbooked > 0 && (f.kind == factGranted || f.kind == factMoved && f.status.state == cancelling):
			return true
		}
	}
	return false
}

// mayFallInGap reports whether a retry asks for something new while it still owes an effect. A call that was declined
// before is no such thing.
func (t rulebook) mayFallInGap(r *v1.ClaimRequest, v *claimVerdict) bool {
	s := v.step
	if !s.book.hasGap() || s.book.abandoned || !s.isRetry() || !isBooked(r) || v.resumes != nil || r.Dry.GetNeedsOnly() && v.unmet == nil {
		return false
	}
	if len(t.stillOwed(s)) == 0 { // A cancel that is still to come does not count. A retry that goes by what stands could never repeat it.
		return false
	}
	kind := kindHash(v.slot.kind)
	wasDeclined := func(e stepClaim) bool {
		return e.state == void && e.kind == kind && e.at < s.began && t.claimAt(e.at).heldSlot() == v.slot && t.sameCall(t.claimAt(e.at), r)
	}
	return slices.ContainsFunc(s.book.all(), s.isToComeIn(regionOf(v.slot))) || !slices.ContainsFunc(s.claims, wasDeclined)
}

// noteIfPricedAhead is for a call that is priced on an effect to which its retry has yet to come. It may have been UNMET the first
// time, and below level 7 the refusal of a pricing run left no trace at all.
func (x *call) noteIfPricedAhead(r *v1.ClaimRequest, v *claimVerdict) {
	isToCome := func(priced *v1.Priced) bool {
		need := x.findClaimByText(priced.Token)
		return need != nil && v.step.awaitsRepeat(need) && !need.imported()
	}
	passes := v.ruling == claimGranted || v.ruling == claimCancelsFirst || v.ruling == claimExists || v.ruling == claimDeclinedBefore
	if passes && x.mayHoldGuesses() && r.Dry == nil && isBooked(r) && slices.ContainsFunc(r.PricedOn, isToCome) {
		x.noteGap(v.step)
	}
}

// noteIfSecondChoice is for an effect that a full book has no room for. A call that was declined in its slot would now be handed it,
// and one that was refused may now pass.
func (x *call) noteIfSecondChoice(r *v1.ClaimRequest, s *step, effect *claim) {
	if !x.hasFullBook(s) || s.book.gap || !isBooked(r) {
		return
	}
	held := regionOf(effect.heldSlot())
	wasDeclined := func(e stepClaim) bool { return e.state == void && held.overlaps(regionOf(x.claimAt(e.at).heldSlot())) }
	wasRefused := func(b *bookedCall) bool { return b.refused && b.base == 0 }
	if slices.ContainsFunc(s.book.calls, wasRefused) || slices.ContainsFunc(s.claims[max(len(s.claims)-callsSearched, 0):], wasDeclined) {
		x.noteGap(s)
	}
}

// flagIfUncompared is for a new call or cancel. It lists only an attempt's first claims, since a long loop has thousands.
func (s *step) flagIfUncompared(booked bool) flags {
	if !s.book.hasGap() || !s.isRetry() || !booked {
		return 0
	}
	first, _ := s.place(s.began)
	made := func(e stepClaim) bool { return e.state == committed }
	if len(s.claims)-first > listedAtDeath && slices.ContainsFunc(s.claims[first:], made) {
		return 0
	}
	return flagUncompared
}

func (x *call) refuseInGap(v *claimVerdict) *v1.Result {
	return x.refuse(v1.Reason_REASON_DRIFT, x.stillOwed(v.step),
		"an earlier attempt of %s/%s went on from a refusal that is not on record, which may have been this call's; "+
			"first repeat, keep or cancel the effects of that attempt, or make this call in a new step", x.key.Name, v.step.name)
}
