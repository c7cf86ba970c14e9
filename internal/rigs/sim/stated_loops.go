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

// loopWentPast reports whether a later attempt of an effect's step has asked for another subject of its kind, in a loop.
// Nothing else in a trip or a tour may list an effect as left out.
func (w *world) loopWentPast(effect *v1.Claim, held slot) bool {
	return slices.ContainsFunc(w.loopItems, func(item loopItem) bool {
		a := item.attempt
		return a.Task == effect.Task && a.Step == effect.Step && a.Epoch > effect.Epoch && item.slot.kind == held.kind && item.slot.subject != held.subject
	})
}
