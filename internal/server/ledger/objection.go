package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
)

// An objection is why rule 1, 2 or 3 keeps an attempt from a claim, a cancel or its Finish.
type objection struct {
	kind   objectionKind
	claims []*claim

	laterStep   string // With laterEffect and laterStepUnfinished.
	onlyAmended bool   // The later step did no more than amend an older effect.

	// With viewStale: the view that was sent, and the changes and grants that the refusal adds to it.
	view  view
	shown []offset
	// The step's call book has handed the attempt these effects, which had gone.
	overBook bool
}

type objectionKind uint8

const (
	stepUndone          objectionKind = iota // Others have changed these effects, which the step counts on.
	effectLeaving                            // They are doing so. If the provider refuses, the step may go on.
	laterEffect                              // The step would change this effect of a later step.
	laterStepUnfinished                      // The same, but that step has yet to finish.
	laterChange                              // It would claim what a later step has changed this effect of.
	viewStale                                // These effects were changed or added since its view.
	priceStale                               // These are its needs now, which may be none, and it was priced on others.
	differencePaid                           // It would add to this sale what another step has paid with it.
	notItsOwn                                // It would cancel another step's sale by the first of these. The second names that sale outright.
	hasSuccessor                             // It would cancel the first of these, whose place the second has taken.
	mayHaveSuccessor                         // It would cancel this, whose place a call of a lost history may have taken.
)

// waitable is safe on nil.
func (o *objection) waitable() bool { return o != nil && o.kind == effectLeaving }

// isOverBook is safe on nil.
func (o *objection) isOverBook() bool { return o != nil && o.overBook }

// object refuses a request of a step.
func (x *call) object(s *step, o *objection) *v1.Result {
	x.waitable = o.waitable()
	if o.overBook && !x.lingers {
		x.abandonBook(s)
	}
	switch {
	case o.kind != notItsOwn || x.onlyAsks:
	case s.awaitsRepeat(o.claims[0]):
		x.noteStuck(s, v1.Reason_REASON_CONFLICT, o.claims[0])
	default: // It may have meant all of the sale, so that is listed until the step finishes or begins again.
		x.droppedStep, x.droppedFor = s, append(x.droppedFor, x.heir(o.claims[0]))
	}
	if o.kind == laterEffect {
		x.noteRefusedAsUndone(s)
	}
	if o.kind == laterEffect && o.onlyAmended { // Nothing has taken the request's place, and nobody will try it again.
		x.droppedStep, x.droppedFor = s, append(x.droppedFor, o.claims[0])
	}
	return x.wordObjection(s, o)
}

func (x *call) wordObjection(s *step, o *objection) *v1.Result {
	if !x.answer {
		return nil
	}
	if o.kind == priceStale {
		result := x.refuse(v1.Reason_REASON_STALE, o.claims, "the claim was priced on other effects or amounts than it needs now; price it again")
		result.GetError().Refusal.MayPass = true
		return result
	}
	task, first := x.key.Name, o.claims[0]
	switch o.kind {
	case effectLeaving:
		return x.refuse(v1.Reason_REASON_UNRESOLVED, o.claims, "%s/%s counts on an effect that another step is cancelling: %v; ask again once that has ended", task, s.name, first)
	case stepUndone:
		return x.refuseUndone(s, o.claims, "%s/%s counts on an effect that has since been changed: %v; it runs again only if it is reopened", task, s.name, first)
	case laterEffect:
		result := x.refuseUndone(s, o.claims, "%s/%s may not change the effect of a later step: %v; to do so, reopen it or use a new step", task, s.name, first)
		result.GetError().Refusal.ChangedBy = []string{o.laterStep}
		return result
	case laterStepUnfinished:
		return x.refuse(v1.Reason_REASON_BUSY, o.claims, "%s/%s would change an effect of the later step %s, which has not finished: %v; try again once it has",
			task, s.name, o.laterStep, first)
	case laterChange:
		return x.refuseUndone(s, o.claims, "%s/%s may not claim what a later step has changed: %v; to do so, reopen it or use a new step", task, s.name, first)
	case differencePaid:
		result := x.refuseStale(s, o)
		result.GetError().Message += "; another step has since paid for this step's change with it, so leave the call out"
		return result
	case notItsOwn:
		result := x.refuse(v1.Reason_REASON_CONFLICT, o.claims[:1], "%v, and its cancel would take the whole sale, which step %s made; undo only this step's part with a refund or an add, "+
			"or to cancel all of it, name %s without rollback", first, x.firstPart(first).stepName, o.claims[1].tokenText())
		result.GetError().Refusal.Advice = "Not cancelled: that would also cancel what an earlier request made. Keep it, or to cancel the whole of it, cancel " + o.claims[1].tokenText() + "."
		return result
	case mayHaveSuccessor:
		return x.refuse(v1.Reason_REASON_CONFLICT, o.claims, "%v, and cannot be cancelled: %s", first, mayBeOvertaken)
	case hasSuccessor:
		result := x.refuse(v1.Reason_REASON_CONFLICT, o.claims[:1], "%v, and another step has put this in its place: %v", first, o.claims[1])
		result.GetError().Refusal.Standing = x.showList(o.claims[1:], 1, limits.MaxRefusalPayloadBytes)
		return result
	}
	return x.refuseStale(s, o)
}

func (x *call) refuseUndone(s *step, claims []*claim, format string, args ...any) *v1.Result {
	result := x.refuse(v1.Reason_REASON_UNDONE, claims, format, args...)
	refusal := result.GetError().GetRefusal()
	if refusal == nil {
		return nil
	}
	refusal.Finish, refusal.Standing = s.epoch, x.showStanding(slices.DeleteFunc(slices.Clone(claims), (*claim).stands))
	refusal.Finished = s.done()
	for _, c := range claims {
		if name := x.changerOf(c); !slices.Contains(refusal.ChangedBy, name) {
			refusal.ChangedBy = append(refusal.ChangedBy, name)
		}
	}
	return result
}

// changerOf names the step that changed an effect. It is empty if no step did.
func (t rulebook) changerOf(c *claim) string {
	if c.state == amended {
		return t.successorOf(c).stepName
	}
	return t.cancellerOf(c)
}

// refuseStale shows what has changed and what stands now, and gives the view of a caller who has read that.
func (x *call) refuseStale(s *step, o *objection) *v1.Result {
	result := x.refuse(v1.Reason_REASON_STALE, o.claims, "%s/%s counts on or needs an effect that has changed since it last looked: %v%s",
		x.key.Name, s.name, o.claims[0], x.adviceOnUndoing(s))
	standing := x.standingInPlaceOf(slices.DeleteFunc(slices.Clone(o.claims), (*claim).stands))
	shown := append(o.shown, s.began)
	for _, c := range standing {
		if !x.hasSeen(o.view, s, c) {
			shown = append(shown, c.at)
		}
	}
	refusal := result.GetError().Refusal
	refusal.Standing = x.showList(standing, limits.MaxRefusalClaims, limits.MaxRefusalPayloadBytes)
	refusal.View = x.viewText(x.afterRefusal(o.view.with(shown...), len(o.claims)))
	return result
}

// stands reports whether a claim's effect exists, and nobody has changed it.
func (c *claim) stands() bool { return c.state == committed || c.state == found }
