package ledger

import (
	"slices"

	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/wire"
)

// A step is handed a room, books a flight and gives up. If the room is then changed, its retry will be UNDONE and never pay.
// So the room remembers the step, and the change lists the flight without waiting for that retry.

// noteStopOnHanded is for a step that has given up, and is not listed.
func (x *call) noteStopOnHanded(s *step) {
	handed := s.linked(linkRelies)
	if len(handed) == 0 || len(x.unaccompaniedOf(s)) == 0 {
		return
	}
	for _, at := range handed[:min(len(handed), listedAtDeath)] {
		if effect := x.graph.original(at); s.entry(at) == nil && !slices.Contains(x.graph.at(effect).trouble().stoppedOnIt, s.order()) {
			x.note(0, effect, &wire.Note{StoppedOnIt: uint64(s.order())})
		}
	}
}

// listStoppedOnChangesOf follows the end of a step's attempt, by which time it has paid for whatever it meant to.
func (x *call) listStoppedOnChangesOf(s *step) {
	own := x.cancellationsOf(s)
	for _, ch := range slices.Concat(x.changesToOthers(s), own[max(len(own)-listedAtDeath, 0):]) {
		if len(x.graph.at(x.graph.original(ch.claim)).trouble().stoppedOnIt) > 0 && x.changedEffect(ch) != nil {
			x.listStoppedOn(ch.claim)
		}
	}
}

// listStoppedIfChangedByHand follows the move in which an effect goes.
func (x *call) listStoppedIfChangedByHand(c *claim) {
	if ch := x.lastChangeOf(c); ch == nil || ch.by != wire.Change_CHANGE_BY_PERSON || x.closure != nil {
		return
	}
	x.listStoppedOn(c.at)
	for _, part := range x.partsOf(c) {
		if part.stepName != limits.DefaultImportStep {
			x.listIfUndone(x.mustFindStep(part.stepName))
		}
	}
}

func (x *call) listStoppedOn(part offset) {
	orders := x.graph.at(x.graph.original(part)).trouble().stoppedOnIt
	for _, order := range orders[max(len(orders)-listedAtDeath, 0):] {
		x.listIfUndone(x.stepOf(order))
	}
}

func (x *call) listIfUndone(s *step) {
	if s.done() || s.live() {
		return
	}
	if o := x.undoneBy(s); o != nil {
		x.listAsStopped(s, x.dropAsUndone(s, o)...)
	}
}

// dropAsUndone returns what is to be listed of a stopped step that listUndoneBy leaves out. It does so once, so that what a person
// has settled stays so.
func (x *call) dropAsUndone(s *step, o *objection) []*claim {
	takenByStep := func(c *claim) bool { return c.stepName == s.name && x.lastChangeOf(c).by == wire.Change_CHANGE_BY_STEP }
	if x.stopOf(s).refusedAsUndone != 0 || slices.ContainsFunc(o.claims, takenByStep) {
		return nil
	}
	unlisted := slices.DeleteFunc(x.unaccompaniedOf(s), func(c *claim) bool { return c.ends.has(endStopped) })
	if len(unlisted) > 0 {
		x.noteRefusedAsUndone(s)
	}
	return unlisted
}

// listRefusedRetry is for a step that no effect remembers, such as one that stopped before level 6.
func (x *call) listRefusedRetry(s *step, o *objection) {
	if o.kind == stepUndone && !s.live() {
		x.droppedStep, x.droppedFor = s, x.dropAsUndone(s, o)
	}
}

// leftUnpaidForOthers returns the first bookings that other steps have made since a step began, and that only its failed payment
// needed. A planner's sub-agents have finished, so nothing else would list their rooms when its card is declined.
func (t rulebook) leftUnpaidForOthers(s *step) (bookings []*claim) {
	for i := len(s.claims) - 1; i >= max(len(s.claims)-listedAtDeath, 0) && len(bookings) == 0; i-- {
		if s.claims[i].state != void || t.graph == nil {
			continue
		}
		payment := t.claimOf(&s.claims[i])
		if !t.isPayment(payment) {
			continue
		}
		for _, at := range t.partsNeededAtGrant(payment) {
			if c := t.heir(t.claimAt(at)); at > s.order() && c.stepName != s.name && t.unaccompanied(c) && len(bookings) < listedAtDeath {
				bookings = append(bookings, c)
			}
		}
	}
	return bookings
}

// listIfDelegated is for a cancel that is refused to a step which has failed. If a later step has made the effect during this
// very attempt, it may have done so for it.
func (x *call) listIfDelegated(s *step, o *objection) {
	if o.kind != laterEffect || o.claims[0].at < s.began || !x.unaccompanied(o.claims[0]) {
		return
	}
	if slices.ContainsFunc(s.claims, func(e stepClaim) bool { return e.state == void }) || len(x.missing(x.requiredBy(s.began))) > 0 {
		x.droppedStep, x.droppedFor = s, append(x.droppedFor, o.claims[0])
	}
}
