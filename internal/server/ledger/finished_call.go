package ledger

import (
	"cmp"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// The result of a step of one call is that call's receipt. A job that comes again for 450 must not be handed the receipt for 300,
// so its Begin says which call it would make.

// refuseOtherCall is for a Begin that has found its step finished. It is nil if the result will do.
func (x *call) refuseOtherCall(r *v1.BeginRequest) *v1.Result {
	asked := cmp.Or(r.Claim, r.Compare)
	if asked == nil || x.env.Level < wire.StatedLevel {
		return nil
	}
	effects := x.effectsOfOneCall(x.findStep(r.Step))
	answersIt := func(effect *claim) bool {
		if asked.Terms.GetPurpose() == purposeCharge && x.onlyHeld(effect) {
			return false
		}
		return slices.ContainsFunc(x.partsOf(effect), func(part *claim) bool { return x.answersCall(part, asked, r.Step) })
	}
	if len(effects) == 0 || slices.ContainsFunc(effects, answersIt) {
		return nil
	}
	result := x.refuse(v1.Reason_REASON_DIFFERS, effects, "%s/%s has finished with another call: %v; give a new call a step of its own", x.key.Name, r.Step, effects[0])
	result.GetError().Refusal.Advice = "Not done: this step has already finished with another call, below. A new call needs a new step."
	return result
}

// effectsOfOneCall returns what a finished step has made or was handed. It is nil if the step is plainly one of several calls.
func (t rulebook) effectsOfOneCall(s *step) (effects []*claim) {
	var epochs []uint64
	for _, at := range t.claimsOfFinished(s) {
		c := t.claimAt(at)
		if slices.Contains(epochs, c.epoch) {
			return nil
		}
		if epochs = append(epochs, c.epoch); c.commitSeq != 0 && (c.state != compensated || t.cancellerOf(c) != s.name) {
			effects = append(effects, c)
		}
	}
	handed := s.linked(linkRelies)
	if len(handed) > MaxRefusalClaims {
		return nil
	}
	for _, at := range handed {
		effects = append(effects, t.claimAt(at))
	}
	return oldestOf(effects, noLimit)
}

// answersCall reports whether a claim would be handed a part's receipt. A program that an older task saw has since had to state its requests.
func (t rulebook) answersCall(part *claim, r *v1.ClaimRequest, step string) bool {
	payload, amount := t.sameRequest(part, r)
	unpriced := r.GetDry().GetNeedsOnly()
	if unpriced {
		amount = !part.statesOtherwise(r.Terms)
		payload = payload || len(r.Request) == 0 && part.provider == r.Provider
	}
	payload = payload || t.mayHoldGuesses() || part.origin == importedWithoutRequest
	if followsUp(r) {
		isOfSale := !t.isForAnotherSale(part, r)
		if unpriced { // Its request stands for its amount. A follow-up that is handed another step's may word that otherwise.
			return isOfSale && part.hasKey(r.Terms) && (payload || part.stepName != step)
		}
		return isOfSale && part.hasKey(r.Terms) && part.wasAskedFor(r)
	}
	keeps := r.IfDiffers == v1.IfDiffers_IF_DIFFERS_KEEP || r.IfDiffers == v1.IfDiffers_IF_DIFFERS_KEEP_OR_SWAP
	if amends(r) { // Its total and its intent may have been worked out from its own change.
		return keeps || payload
	}
	return part.heldSlot() == slotOf(r.Intent) && (keeps || payload && amount)
}
