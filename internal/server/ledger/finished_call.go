package ledger

import (
	"cmp"
	"maps"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/wire"
)

// The result of a step of one call is that call's receipt. A job that comes again for 450 must not be handed the receipt for 300,
// so its Begin says which call it would make.

// cannotCompare reports whether a Begin says too little of its call to tell it from another. It is refused in its first run, and not only once it has finished.
func (t rulebook) cannotCompare(r *v1.BeginRequest) bool {
	c := r.Compare
	return c.GetDry().GetNeedsOnly() && len(c.Request) == 0 && len(r.Input) == 0 && !keeps(c) && !requests.FollowsUp(c) && !c.StandsAlone && t.env.Level >= wire.StatedLevel
}

func (x *call) refuseUncompared() *v1.Result {
	return x.refuse(v1.Reason_REASON_CONFLICT, nil, "a request that is worked out from its needs cannot be compared with a finished step's call; "+
		"give the step an input that says what its job is")
}

func keeps(r *v1.ClaimRequest) bool {
	return r.IfDiffers == v1.IfDiffers_IF_DIFFERS_KEEP || r.IfDiffers == v1.IfDiffers_IF_DIFFERS_KEEP_OR_SWAP
}

// refuseOtherCall is for a Begin that has found its step finished. It is nil if the result will do.
func (x *call) refuseOtherCall(r *v1.BeginRequest) *v1.Result {
	asked := cmp.Or(r.Claim, r.Compare)
	if asked == nil || x.env.Level < wire.StatedLevel {
		return nil
	}
	s := x.findStep(r.Step)
	effects := x.effectsOfOneCall(s)
	answersIt := func(effect *claim) bool {
		if asked.Terms.GetPurpose() == purposeCharge && x.onlyHeld(effect) {
			return false
		}
		if asked.Terms.GetPurpose() == purposeRelease && effect.state == compensated && x.onlyHeld(effect) && s.hasLink(linkHandedPart, effect.at) {
			return !x.isForAnotherSale(effect, asked)
		}
		isItsAnswer := effect.stepName == r.Step || s.hasLink(linkHandedPart, effect.at)
		if isItsAnswer && requests.IsFollowUp(effect.purpose()) || requests.FollowsUp(asked) && !x.mayHoldGuesses() {
			return x.answersCall(effect, asked, r.Step) // Its result is not the receipt of the sale's other parts.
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
		if epochs = append(epochs, c.epoch); c.commitSeq != 0 && (c.state != compensated || t.cancellerOf(c) != s.name || c.purpose() == purposeRelease) {
			effects = append(effects, c)
		}
	}
	handed := s.linked(linkRelies)
	if len(handed) > limits.MaxRefusalClaims {
		return nil
	}
	if parts := t.handedParts(s); len(parts) > 0 {
		return oldestOf(append(effects, parts...), noLimit)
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
	if requests.FollowsUp(r) {
		isOfSale := !t.isForAnotherSale(part, r) && !t.isOtherSale(part, r.OutsideSale)
		if unpriced { // Its request stands for its amount. A follow-up that is handed another step's may word that otherwise.
			return isOfSale && part.hasKey(r.Terms) && (payload || part.stepName != step)
		}
		return isOfSale && part.hasKey(r.Terms) && part.wasAskedFor(r)
	}
	if !t.followsAlike(part, r) || part.stepName == step && r.IfDiffers != v1.IfDiffers_IF_DIFFERS_KEEP && (!t.needsAlike(part, r) || addsStakes(part, r)) {
		return false
	}
	if requests.Amends(r) { // Its total and its intent may have been worked out from its own change.
		return keeps(r) || payload
	}
	return part.heldSlot() == slotOf(r.Intent) && (keeps(r) || payload && amount)
}

// followsAlike is false if a claim would change an effect that a part has left alone. A job that looks up what stands names the part itself, or its successor.
func (t rulebook) followsAlike(part *claim, r *v1.ClaimRequest) bool {
	named := t.findClaimByText(r.Follows.GetToken())
	return named == nil || t.graph.lineageOf(named.at) == t.graph.lineageOf(part.at) || !requests.Amends(r) && !t.heir(named).state.holds()
}

// needsAlike reports whether a claim's needs would have named the effects that a part was made for. It is true if either has none.
func (t rulebook) needsAlike(part *claim, r *v1.ClaimRequest) bool {
	var had []*claim
	for _, at := range t.partsNeededAtGrant(part) {
		had = append(had, t.claimAt(at))
	}
	if len(had) == 0 || len(r.Needs) == 0 {
		return true
	}
	named := map[offset]bool{} // By lineage, so that a room stands for the one that it has replaced.
	for _, c := range had {
		named[t.graph.lineageOf(c.at)] = false
	}
	for _, need := range r.Needs {
		meant := []*claim{t.findClaimByText(need.Token)}
		if need.Intent != nil { // What has been booked since is no sign of another job.
			wanted := slotOf(need.Intent)
			meant = slices.DeleteFunc(slices.Concat(had, t.firstHolders(&wanted, limits.MaxNeeds)), func(c *claim) bool {
				return !c.overlaps(&wanted) || c.commitSeq == 0 || c.commitSeq >= part.commitSeq || c.at >= part.at || c.at == t.graph.at(part.at).follows
			})
		}
		if len(meant) == 0 || meant[0] == nil {
			return false
		}
		for _, c := range meant {
			if _, was := named[t.graph.lineageOf(c.at)]; !was {
				return false
			}
			named[t.graph.lineageOf(c.at)] = true
		}
	}
	return !slices.Contains(slices.Collect(maps.Values(named)), false)
}
