package sim

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// A loopItem is a claim that an agent has asked for with in_loop.
type loopItem struct {
	attempt *v1.Attempt
	slot    slot
}

func (g *agent) noteIfInLoop(r *v1.ClaimRequest, s slot) {
	if r.InLoop && g.attempt != nil { // One that goes with a Begin is granted only to a first attempt.
		g.loopItems = append(g.loopItems, loopItem{g.attempt, s})
	}
}

func (g *agent) noteIfKept(r *v1.ResolveRequest) {
	if r.Resolution == v1.Resolution_RESOLUTION_ADOPT && !r.Provisional {
		g.keeps = append(g.keeps, r)
	}
}

// loopWentPast reports whether an effect's step has kept it after a retry's loop had made it, or had asked for another subject
// of its kind. Nothing else in a trip or a tour may list an effect as left out. Any request may land, even late, so all count.
func (w *world) loopWentPast(effect *v1.Claim, held slot) bool {
	isOfStep := func(a *v1.Attempt) bool { return a.Task == effect.Task && a.Step == effect.Step }
	return slices.ContainsFunc(w.loopItems, func(item loopItem) bool {
		epoch := item.attempt.Epoch
		passesIt := epoch > effect.Epoch && item.slot.kind == held.kind && item.slot.subject != held.subject
		makesIt := epoch == effect.Epoch && epoch > 1 && item.slot == held
		return isOfStep(item.attempt) && (passesIt || makesIt) && slices.ContainsFunc(w.keeps, func(keep *v1.ResolveRequest) bool {
			return keep.Token == effect.Token && isOfStep(keep.Attempt) && keep.Attempt.Epoch > effect.Epoch && keep.Attempt.Epoch >= epoch
		})
	})
}
