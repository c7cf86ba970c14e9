package ledger

import (
	"slices"

	"intentledger/internal/server/ledger/compact"
	"intentledger/internal/server/ledger/requests"
)

// These loose ends follow from what stands and what is wanted: lossOf and misfitOf work them out. A claim's status
// keeps the result, so that followers and lists need no rules. After each move, followMoves works them out again
// for the claim's lineage and for the claims that need it.
type ends uint8

const (
	endStopped  ends = 1 << iota // A step that made or cancelled it has stopped short of its Finish. See stopped.go.
	endOverdue                   // See deadline.go.
	endLost                      // It has gone, and is wanted. See wanted.go.
	endUnpaid                    // The same, for a claim with needs, while some of those stand.
	endBaseLost                  // An effect that it needs has gone. That binds the step that ended it. See basis.go.
	endOutgrown                  // Its needs match more effects than they did, or one has another amount.
	endPresumed                  // It is a charge that states no needs, and a booking has changed. Or see watchDroppedNeeds.

	endsOfBasis = endBaseLost | endOutgrown | endPresumed
)

func (e ends) has(end ends) bool { return e&end != 0 }

// unfounded reports whether a claim no longer fits the needs that it stated.
func (s *status) unfounded() bool { return s.ends.has(endBaseLost | endOutgrown) }

// listedEnds leaves out a stopped step while the claim is open, since it is then listed anyway.
func (s *status) listedEnds() ends {
	if s.state == committed || s.state == compensated || s.state == void {
		return s.ends
	}
	return s.ends &^ endStopped
}

// listedLike reports whether two statuses show the same loose ends.
func (s *status) listedLike(other *status) bool {
	differ := s.listedEnds() ^ other.listedEnds()
	return s.looseEnds() == other.looseEnds() && differ&^(endBaseLost|endOutgrown) == 0 && s.unfounded() == other.unfounded()
}

// listAfterMove gives a claim the want and the ends of the state that it is about to enter.
func (x *call) listAfterMove(c *claim, next *status) {
	from, to := c.state, next.state
	finishesTheAct := from == cancelling && to == compensated || from != cancelling && (to == found || to == committed)
	if !finishesTheAct {
		next.ends &^= endStopped
	}
	next.ends &^= endLost | endUnpaid | endOverdue
	switch to {
	case cancelling: // Whoever cancels it has said whether it is wanted.
	case compensated:
		var loss ends
		if from != committed || next.want == notWanted { // See keepRefunds.
			next.want = x.wantOnLeaving(c, next.flags.has(flagEnded))
		}
		next.want, loss = x.lossOf(c, next.want)
		next.ends |= loss
	default:
		next.want = notWanted
	}
}

// relist works a claim's ends out again, and records them if they have changed.
func (x *call) relist(at offset) {
	switch c := x.claimAt(at); {
	case c.state == compensated:
		x.setWant(c, c.want)
		x.listOrphanedShare(c)
	case c.state.holds() && c.state != duplicate:
		x.stopWatchingPaid(c)
		x.setEnds(c, c.ends&^endsOfBasis|x.misfitOf(c))
	}
}

func (x *call) setEnds(c *claim, next ends) {
	if next == c.ends {
		return
	}
	f := x.move(c, c.state, causeNoted)
	if (next &^ c.ends).has(endOutgrown) {
		f.cause = causeNeedsGrew
	}
	f.status.ends = next
	x.record(&f, nil, c)
}

// A movedClaim is one that followMoves has yet to look at, and its status before the move.
type movedClaim struct {
	*claim
	was status
}

// followMoves does what the moves of this command mean for other claims.
func (x *call) followMoves() {
	for {
		for len(x.moved) > 0 {
			moved := x.moved[0]
			x.moved = x.moved[1:]
			x.followMove(moved.claim, &moved.was)
		}
		switch changed := x.nextUntold(); {
		case x.told >= dependentsPerCommand:
			return
		case x.graph != nil && len(x.graph.losses) > 0:
			x.tellDependent(x.graph.losses[0])
			x.told++
		case changed != nil:
			x.tellOfChange(changed)
		default:
			return
		}
	}
}

func (x *call) followMove(c *claim, was *status) {
	x.endIfReleased(c)
	if was.state == void && c.state == duplicate && requests.IsFollowUp(c.purpose()) {
		x.dropEchoOf(c)
	}
	if c.state == void && was.state == claimed && x.stepOf(x.attemptOf(c.at)).live() {
		x.dropRises(c)
	}
	if was.state == duplicate && c.commitSeq == 0 && requests.IsFollowUp(c.purpose()) && (c.state != duplicate || c.amount != was.amount) {
		x.listIfOverdrawn(c)
	}
	if c.state == void && was.state != void {
		x.misleadAgain(c)
	}
	x.refitAfterAmount(c, was)
	x.noteCorrection(c, was)
	x.tellSilentCharges(c, was)
	x.loseIfGone(c)
	x.cancelIfUnfounded(c)
	switch {
	case c.state == committed && was.state != committed:
		x.clearIfMadeAnew(c)
		x.endDisputeOver(c)
		x.stopWatchingPaidSilently(c)
		x.keepSlotOfBase(c)
		x.relistAll(x.placesTakenBy(c))
		x.relistDependents(c)
		if was.state != cancelling {
			x.tellOldDependents(c)
		}
		x.unlistStepsThatRequired(c)
		x.listIfOverdue(c)
	case c.state == duplicate && (was.state != duplicate || c.holdsSlot() != was.holdsSlot()):
		x.relistAll(x.troubledDependents(c))
	case !c.state.holds():
		x.relist(c.at)
		x.relistDependents(c)
	}
	if c.state == committed && (was.state != committed || was.amount != c.amount) {
		x.relistAll(x.graph.followersOf(c.at))
	}
	if c.state == compensated && was.state != compensated {
		x.listStoppedIfChangedByHand(c)
	}
	if was.ends.has(endStopped) && !c.ends.has(endStopped) {
		x.listMoreOfStoppedSteps(c, was)
	}
	if base := x.graph.at(c.at).follows; base != 0 {
		x.cancelIfUnfounded(x.claimAt(base)) // It could not be cancelled while c was open.
		x.restoreSlot(x.claimAt(base))
	}
	x.restoreSlot(c)
	x.lapseAfterCapture(c)
	x.countLateParts(c)
}

func (x *call) relistAll(claims []offset) {
	for _, at := range claims {
		x.relist(at)
	}
}

// troubledDependents returns the first claims that are unfounded, or gone and wanted, and whose needs name an effect.
func (t rulebook) troubledDependents(effect *claim) []offset {
	byIntent := take(t.wanting(effect, wantsOfTroubled), dependentsPerCommand)
	return slices.Concat(byIntent, t.graph.followersOf(effect.at))
}

// relistDependents follows the coming or going of an effect.
func (x *call) relistDependents(effect *claim) {
	for _, at := range x.troubledDependents(effect) {
		// An effect that comes cannot make a charge fit again.
		if c := x.claimAt(at); c.state == compensated || !effect.state.holds() {
			x.relist(at)
			x.cancelIfPassed(x.claimAt(at))
		}
	}
}

// listUnpaid is for the gone charges of a new effect that relistDependents had no time for. It reports whether it has come to the last.
func (x *call) listUnpaid(effect *claim) bool {
	if effect.state != committed {
		return true
	}
	for _, at := range slices.Concat(slices.Collect(x.wanting(effect, wantsOfTroubled)), x.graph.at(x.graph.lineageOf(effect.at)).followers) {
		if c := x.activeAt(at); c != nil && c.listed() || x.claimAt(at).state != compensated { // Those that are done cost no read.
			continue
		}
		if !x.relistInTime(at) {
			return false
		}
	}
	return true
}

// relistInTime relists a claim, unless this command has told as many dependents as it may.
func (x *call) relistInTime(at offset) bool {
	if x.told > dependentsPerCommand {
		return false
	}
	end := x.history.End()
	x.relist(at)
	x.told += count(x.history.End() != end)
	return true
}

// A looseIndex finds the loose ends that a change to another claim, or a close, may mend. Like the
// other indexes of active claims it follows from their statuses, and is not stored.
type looseIndex struct {
	lostSlots                      slotIndex
	lost, stopped, overdue, untold compact.Ordered[claim]
	overtaken                      compact.Ordered[claim] // Those that no longer hold their slots.
}

// trackLooseEnds is part of track.
func (t folder) trackLooseEnds(c *claim, sign int) {
	listed, untold := c.listedEnds()&^endsOfBasis, c.flags.has(flagUntold)
	overtaken := c.flags.has(flagOvertaken) && (c.state == compensated || c.state == void)
	if listed == 0 && !untold && !overtaken {
		return
	}
	if t.active.loose == nil {
		t.active.loose = &looseIndex{}
	}
	index := t.active.loose
	if listed.has(endLost | endUnpaid) {
		index.lost.Track(c.at, c, sign)
		index.lostSlots.track(c, sign)
	}
	if listed.has(endStopped) {
		index.stopped.Track(c.at, c, sign)
	}
	if listed.has(endOverdue) {
		index.overdue.Track(c.at, c, sign)
	}
	if overtaken {
		index.overtaken.Track(c.at, c, sign)
	}
	if untold {
		index.untold.Track(c.at, c, sign)
	}
}

// nextMootEnd returns a claim whose loose end is over, and that end. The deadline may have been met. After a close
// no retry can come, and a close that cancels does without every effect.
func (t *taskState) nextMootEnd() (*claim, ends) {
	switch index := t.active.loose; {
	case index == nil:
	case index.overdue.Len() > 0 && !t.missesDeadline():
		return index.overdue.Next(0, oldestFirst), endOverdue
	case t.closure == nil:
	case index.stopped.Len() > 0:
		return index.stopped.Next(0, oldestFirst), endStopped
	case index.lost.Len() > 0 && t.closure.cancel:
		return index.lost.Next(0, oldestFirst), endLost
	}
	return nil, 0
}

func (x *call) clearMootEnds() {
	for range dependentsPerCommand {
		switch c, end := x.nextMootEnd(); {
		case c == nil:
			return
		case end == endLost:
			x.relist(c.at)
		default:
			x.setEnds(c, c.ends&^end)
		}
	}
}

// looseEndsNeedUpkeep reports whether a command has left some of their marking or clearing to the next.
func (t *taskState) looseEndsNeedUpkeep() bool {
	moot, _ := t.nextMootEnd()
	return moot != nil || t.nextUntold() != nil || t.deadlineNeedsUpkeep()
}
