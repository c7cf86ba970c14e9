package ledger

import (
	v1 "intentledger/api/intentledger/v1"
)

// A loose end is something about a claim that no check or retry is known to mend, so that the claim is
// listed for a person. Each is a flag of the claim. The move that causes it sets the flag, and the move that
// mends it clears the flag, so listing them reads nothing. died.go, lost.go, wants.go and unclear.go have the causes.

// These flags are stored from level 2 on.
const (
	flagStepDied           flags = 1 << (32 + iota) // The attempt that made or cancelled it died, and no other has begun.
	flagLost                                        // It has gone or is going, though nobody asked to do without it.
	flagUnpaid                                      // The same, for a claim with needs, while some of those stand.
	flagOutgrown                                    // It is unfounded only because its needs match more effects than they did.
	flagUntold                                      // It was added to what other claims need, and some of those have yet to be marked.
	flagCancelRefused                               // Its provider answered a cancellation with KEPT.
	flagWrittenOff                                  // A person has accepted that it stands unwanted.
	flagUnproven                                    // Its cancellation is not known to have undone all of it.
	flagContradicted                                // A report disagrees with the record.
	flagAmountUnknown                               // Nobody has said what its amount is.
	flagRequestUnknown                              // It was imported without its request.
	flagImported                                    // It was made outside the ledger.
	flagStandsAlone                                 // Its step never finishes.
	flagWithdrawn                                   // It had needs when a step cancelled it, and that step has yet to finish on that.
	flagOverruled                                   // A person has found that it exists, after a report that it had ended.
	flagReceiptCorrected                            // Its receipt is a person's correction.
	flagOtherAmount                                 // It is AMENDED, and a report of another amount for it has been listed.
	flagRefunds                                     // It is an amendment, and what it takes off its base is a refund,
	flagRefundsUnlessPrice                          // or is one unless it leaves the price of its needs.
	flagMoot                                        // It would be unpaid if anything that it needs stood, and that may yet be booked anew. From level 4 on.
)

// looseEnds returns the flags for which a claim in this status is listed.
func (s *status) looseEnds() flags {
	const inAnyState = flagUnfounded | flagDisputed
	const onceSettled = flagStepDied | flagUnproven | flagContradicted
	switch s.state {
	case committed:
		return s.flags & (inAnyState | onceSettled | flagCancelRefused | flagAmountUnknown)
	case compensated, void:
		return s.flags & (onceSettled | flagLost | flagUnpaid)
	}
	return s.flags & inAnyState
}

// writtenOffDuplicate reports whether a claim stands, and counts against its budget, but is in nobody's way.
func (s *status) writtenOffDuplicate() bool {
	return s.state == duplicate && s.flags.has(flagWrittenOff)
}

func (s *status) holdsSlot() bool { return s.state.holds() && !s.writtenOffDuplicate() }

func (s *status) open() bool { return s.state.open() && !s.writtenOffDuplicate() }

// completeLooseEnds is the part of completeMove that raises and drops loose ends.
func (x *call) completeLooseEnds(c *claim, next *status) {
	if next.state != c.state {
		next.flags &^= endedByMove(c.state, next.state)
		if next.state == compensated {
			next.flags = next.flags&^(flagLost|flagUnpaid) | x.lossOf(c, next.flags.has(flagEnded))
		}
	}
	if !next.flags.has(flagUnfounded) {
		next.flags &^= flagOutgrown
	}
	if next.commitSeq != c.commitSeq && x.addsToNeeds(c) {
		next.flags |= flagUntold
	}
	if next.looseEnds() != 0 && c.looseEnds() == 0 && !next.state.open() {
		next.movedMs = x.unixMs - x.bornMs // It is listed by the age of its trouble, which every leader must know.
	}
}

// endedByMove returns the flags that stop being true when a claim changes its state.
func endedByMove(from, to state) (ended flags) {
	finishesTheAct := from == cancelling && to == compensated || from != cancelling && (to == found || to == committed)
	if !finishesTheAct {
		ended |= flagStepDied
	}
	if to != cancelling && to != compensated {
		ended |= flagLost | flagUnpaid | flagWithdrawn | flagMoot
	}
	if !to.holds() {
		ended |= flagCancelRefused | flagWrittenOff | flagContradicted
	}
	if to == duplicate {
		ended |= flagUnproven
	}
	return ended
}

// A looseIndex finds the loose ends that a change to another claim, or a close, may mend. Like the
// other indexes of active claims it follows from their flags, and is not stored.
type looseIndex struct {
	lostSlots          slotIndex
	lost, died, untold ordered[claim]
}

// trackLooseEnds is part of track.
func (t folder) trackLooseEnds(c *claim, sign int) {
	ends := c.looseEnds() | c.flags&flagUntold
	if !ends.has(flagLost | flagUnpaid | flagStepDied | flagUntold) {
		return
	}
	if t.active.loose == nil {
		t.active.loose = &looseIndex{}
	}
	index := t.active.loose
	if ends.has(flagLost | flagUnpaid) {
		index.lost.track(c.at, c, sign)
		index.lostSlots.track(c, sign)
	}
	if ends.has(flagStepDied) {
		index.died.track(c.at, c, sign)
	}
	if ends.has(flagUntold) {
		index.untold.track(c.at, c, sign)
	}
}

// setFlags records a change of flags that is no event, unless it changes nothing.
func (x *call) setFlags(c *claim, flags flags) {
	if flags != c.flags {
		f := x.move(c, c.state, causeNoted)
		f.status.flags = flags
		x.record(&f, nil, c)
	}
}

// settleLooseEnds takes a person's word on a claim that is listed for one, and reports whether it did.
func (x *call) settleLooseEnds(c *claim, finding *v1.Finding) bool {
	if finding.Manual && c.state == found {
		return x.resolveByHand(c, finding)
	}
	if !finding.Manual || c.state.pending() {
		return false
	}
	to, flags := x.settledByHand(c, finding)
	if to == c.state && flags == c.flags {
		return false
	}
	accepted := c.flags.has(flagUnfounded) && !flags.has(flagUnfounded) && to == committed
	if accepted {
		x.needWhatMatchesNow(c)
	}
	f := x.findingFact(c, to, finding)
	f.status.flags = flags
	switch {
	case finding.Outcome == v1.Outcome_OUTCOME_EXISTS:
		answer := answerOf(finding.Receipt, finding.Amount, flags.has(flagPending))
		answer.winsTies = true
		x.hear(&f, c, answer)
	case finding.Outcome == v1.Outcome_OUTCOME_CANCELLED && c.flags.has(flagFeeAwaited) && to == c.state:
		x.setFee(&f, c, finding.GetAmount())
	case to == compensated && c.state != compensated:
		x.setFee(&f, c, finding.GetAmount())
		f.status.cancelledBy = 0 // A step that was once told KEPT counts on the effect.
	case accepted:
		f.status.blamed = 0
	}
	x.recordWord(&f, c)
	return true
}

// settledByHand is the table of what a person may say of a loose end.
func (t rulebook) settledByHand(c *claim, finding *v1.Finding) (state, flags) {
	ends, stands := c.looseEnds(), c.state == committed
	switch finding.Outcome {
	case v1.Outcome_OUTCOME_KEPT: // It is right as it is.
		switch {
		case c.state == duplicate || ends.has(flagCancelRefused):
			return c.state, c.flags&^(ends&^flagAmountUnknown) | flagWrittenOff
		case stands:
			return c.state, c.flags &^ (ends &^ flagAmountUnknown)
		default:
			return c.state, c.flags &^ (ends & (flagLost | flagUnpaid | flagStepDied))
		}
	case v1.Outcome_OUTCOME_CANCELLED: // Nothing of it is left at its provider.
		switch {
		case stands && (ends != 0 || t.leftStanding(c)):
			return compensated, c.flags &^ ends
		case !c.state.holds():
			return c.state, c.flags &^ ends
		}
	case v1.Outcome_OUTCOME_EXISTS:
		switch {
		case stands && ends != 0:
			return c.state, c.flags &^ statedByExists(c, finding)
		case !stands && ends.has(flagContradicted):
			// Its slot may have been filled since, so it is cancelled like any effect that turns up late.
			return stray, c.flags&^(ends|flagEnded) | flagEndListed | flagOverruled
		}
	}
	return c.state, c.flags
}

// statedByExists returns the flag that a person clears by saying that an effect exists. It is only one, since
// someone who gives an amount has not said that the effect is final, nor that it is wanted.
func statedByExists(c *claim, finding *v1.Finding) flags {
	switch {
	case finding.Amount != nil && c.flags.has(flagAmountUnknown):
		return flagAmountUnknown
	case finding.Pending:
		return 0
	case c.flags.has(flagPending):
		return flagPending
	}
	return flagCancelRefused
}

// leftStanding reports whether an effect stands although somebody asked for it to go.
func (t rulebook) leftStanding(c *claim) bool {
	return c.flags.has(flagKept) || t.closure != nil && t.closure.keeps(&c.status)
}

// nextMootEnd returns a claim whose loose end the task's close has dealt with, and that end. No retry
// can come, and a close that cancels does without every effect.
func (t *taskState) nextMootEnd() (*claim, flags) {
	switch index := t.active.loose; {
	case index == nil || t.closure == nil:
	case index.died.len() > 0:
		return index.died.next(0, oldestFirst), flagStepDied
	case index.lost.len() > 0 && t.closure.cancel:
		return index.lost.next(0, oldestFirst), flagLost | flagUnpaid
	}
	return nil, 0
}

func (x *call) clearMootEnds() {
	for range dependentsPerCommand {
		c, end := x.nextMootEnd()
		if c == nil {
			return
		}
		x.setFlags(c, c.flags&^end)
	}
}

// looseEndsNeedUpkeep reports whether a command has left some of their marking or clearing to the next.
func (t *taskState) looseEndsNeedUpkeep() bool {
	moot, _ := t.nextMootEnd()
	return moot != nil || t.nextUntold() != nil
}
