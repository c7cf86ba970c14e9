package ledger

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// keep_or_swap keeps an effect of its own step, unless that was made for other needs. A retry finds the effect as its step
// left it, and not as the call first met it. So the call chooses as it chose before, where the history shows that.

// A choice is the first part of the effect that such a call has kept, or swapped another for.
type choice struct {
	attempt offset
	effect  *claim
}

func (t rulebook) keepsRatherThanSwaps(held *claim, r *v1.ClaimRequest, v *claimVerdict) bool {
	if held.stepName != v.step.name {
		return false
	}
	first, choices := t.firstPart(held), t.choicesOf(r, v)
	choseItsLike := slices.ContainsFunc(choices, func(ch choice) bool {
		return ch.effect.purpose() == first.purpose() && t.amountAsked(ch.effect) == t.amountAsked(first)
	})
	if t.outOfDate(held, r, v) {
		return choseItsLike && t.outdatedByLaterWork(held, r, v)
	}
	return choseItsLike || !t.wentBackOn(choices, first, v.step)
}

func (t rulebook) amountAsked(c *claim) int64 {
	if c.purpose() != unstated {
		return c.stated.asked
	}
	var granted fact
	t.readKind(c.at, factGranted, &granted)
	return granted.status.amount
}

// outdatedByLaterWork reports whether an effect has an amendment, or one of its needs a change, that the retry has yet to come to.
func (t rulebook) outdatedByLaterWork(effect *claim, r *v1.ClaimRequest, v *claimVerdict) bool {
	s, first := v.step, t.firstPart(effect)
	later, _ := t.findNeeds(r.Needs, nil)
	for _, c := range append(later, effect) {
		if c.at != first.at && s.mayRepeat(c) {
			return !v.mendsOwnChange(effect)
		}
	}
	return false
}

// wentBackOn reports whether a retry has put an effect in place of one that an earlier attempt chose, before it came to the call that chose it.
// To keep that effect would leave the step at an earlier point than the one that it had come to.
func (t rulebook) wentBackOn(choices []choice, first *claim, s *step) bool {
	if len(choices) == 0 || choices[0].attempt == s.began || s.mayRepeat(first) {
		return false
	}
	retry, at := t.attemptOf(first.at), first.at
	for range salesSearched {
		at = t.graph.at(at).follows
		if at < retry && slices.ContainsFunc(choices, func(ch choice) bool { return ch.effect.at == at }) {
			return true
		}
	}
	return false
}

// choicesOf returns what the same call of the step has chosen, the latest first.
func (t rulebook) choicesOf(r *v1.ClaimRequest, v *claimVerdict) (choices []choice) {
	s, call, wanted := v.step, v.hashCall(r), v.slot
	for f, note := range t.latestNotes(s.order()) {
		if note.ChosenBy != call || s.entry(f.claim) == nil {
			continue
		}
		if c := t.claimAt(f.claim); c.heldSlot() == wanted {
			choices = append(choices, choice{f.attempt, c})
		}
	}
	return choices
}

func (t rulebook) notesChoices(r *v1.ClaimRequest) bool {
	return r.IfDiffers == v1.IfDiffers_IF_DIFFERS_KEEP_OR_SWAP && t.env.Level >= wire.MoneyLevel
}

// noteSwap follows a grant.
func (x *call) noteSwap(r *v1.ClaimRequest, v *claimVerdict) {
	if x.notesChoices(r) && v.leaving() != nil {
		x.note(v.step.began, v.claim.at, &wire.Note{ChosenBy: v.hashCall(r)})
	}
}

// noteKeeping comes before the handing of an effect.
func (x *call) noteKeeping(r *v1.ClaimRequest, v *claimVerdict) {
	if !x.notesChoices(r) {
		return
	}
	s, first, choices := v.step, x.firstPart(v.claim), x.choicesOf(r, v)
	noted := len(choices) > 0 && choices[0].attempt == s.began && choices[0].effect.at == first.at
	if !noted && s.entry(first.at) != nil && first.heldSlot() == v.slot && (v.repeated == nil || len(choices) > 0) {
		x.note(s.began, first.at, &wire.Note{ChosenBy: v.hashCall(r)})
	}
}

// hashCall is stored, and so never changes. It leaves out a price that was worked out from the needs, and the request that may hold it.
func (v *claimVerdict) hashCall(r *v1.ClaimRequest) uint64 {
	call := fmt.Appendf(nil, "%q %d %d %d", r.Provider, hashTool(r.Tool), r.Terms.GetPurpose(), len(r.Needs))
	if !v.pricedFromNeeds(r) {
		call = append(fmt.Appendf(call, " %d ", r.Amount), r.Request...)
	}
	return xxhash.Sum64(call) | 1
}
