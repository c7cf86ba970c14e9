package ledger

import (
	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/requests"
)

// A loose end is something about a claim that no check or retry is known to mend, so that the claim is listed for
// a person. Some are what a provider has said, and are the flags here. The others are computed: see listing.go.

// These flags are stored from level 2 on. Each blank is a bit of stored_ends.go, origin.go or evidence.go.
const (
	_ flags = 1 << (32 + iota)
	_
	_
	_
	flagUntold        // It was added or corrected, and some claims that need it have yet to be compared with that.
	flagCancelRefused // Its provider answered a cancellation with KEPT.
	flagWrittenOff    // A person has accepted that it stands unwanted.
	flagUnproven      // Its cancellation is not known to have undone all of it.
	flagContradicted  // A report disagrees with the record.
	flagAmountUnknown // Nobody has said what its amount is.
	_
	_
	flagStandsAlone // Its step never finishes.
	_
	flagOverruled // A person has found that it exists, after a report that it had ended.
)

// These are stored from level 7 on. Each says that a call may not have been meant, which only a person can tell.
const (
	flagUncompared flags = 1 << 30 // See book_gaps.go.
	flagTwin       flags = 1 << 31 // See composed_names.go.

	mayBeUnmeant = flagUncompared | flagTwin | flagLeftOut
)

// looseEnds returns the flags for which a claim in this status is listed.
func (s *status) looseEnds() flags {
	const onceSettled = flagUnproven | flagContradicted | mayBeUnmeant
	switch s.state {
	case committed:
		return s.flags & (flagDisputed | onceSettled | flagCancelRefused | flagAmountUnknown | flagPartFailed | flagRefundUnclear)
	case compensated, void:
		if s.flags.has(flagOvertaken) {
			return s.flags & (flagDisputed | onceSettled)
		}
		return s.flags & onceSettled
	}
	return s.flags & flagDisputed
}

func (s *status) hasLooseEnd() bool { return s.looseEnds() != 0 || s.listedEnds() != 0 }

// writtenOffDuplicate reports whether a claim stands, and counts against its budget, but is in nobody's way.
func (s *status) writtenOffDuplicate() bool {
	return s.state == duplicate && s.flags.has(flagWrittenOff)
}

func (s *status) holdsSlot() bool { return s.state.holds() && !s.writtenOffDuplicate() }

func (s *status) open() bool { return s.state.open() && !s.writtenOffDuplicate() }

// completeLooseEnds is the part of completeMove that raises and drops loose ends.
func (x *call) completeLooseEnds(c *claim, next *status) {
	if next.state != c.state {
		next.flags &^= endedByMove(next.state)
		x.listAfterMove(c, next)
		x.dateCancellation(next, next.details().undoneAtMs)
	}
	if !next.flags.has(flagDisputed) {
		next.flags &^= flagOvertaken
	}
	added := next.commitSeq != c.commitSeq && (x.addsToNeeds(c) || x.graph != nil && len(x.troubledDependents(c)) >= dependentsPerCommand)
	if added || x.correctsNeeds(c, next) {
		next.flags |= flagUntold
	}
	if next.hasLooseEnd() && !c.hasLooseEnd() && !next.state.open() {
		if c.state == compensated {
			x.dateCancellation(next, x.cancelledAtMs(next))
		}
		next.movedMs = x.unixMs - x.bornMs // It is listed by the age of its trouble, which every leader must know.
	}
}

// endedByMove returns the flags that stop being true when a claim enters a state.
func endedByMove(to state) (ended flags) {
	if !to.holds() {
		ended |= flagCancelRefused | flagWrittenOff | flagContradicted
	}
	if to != cancelling {
		ended |= flagUnsent
	}
	if to == duplicate {
		ended |= flagUnproven
	}
	if to == void {
		ended |= flagUncompared
	}
	return ended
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
	accepted := c.listedEnds() != 0 && acceptsEnds(c, to, finding)
	if to == c.state && flags == c.flags && !accepted {
		return false
	}
	if accepted && to == committed && c.ends.has(endsOfBasis) {
		x.needWhatMatchesNow(c)
		x.relistAll(x.followersOfNeeds(c))
	}
	f := x.findingFact(c, to, finding)
	f.status.flags = flags
	if accepted {
		f.status.ends, f.status.want = 0, notWanted
	}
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
	x.keepRefunds(&f, c, finding)
	x.recordWord(&f, c)
	return true
}

// acceptsEnds reports whether a person's finding, which leaves a claim in a state, accepts its computed loose ends.
func acceptsEnds(c *claim, to state, finding *v1.Finding) bool {
	return finding.Outcome == v1.Outcome_OUTCOME_KEPT || finding.Outcome == v1.Outcome_OUTCOME_CANCELLED && !to.holds() || to != c.state
}

// settledByHand is the table of what a person may say of a loose end.
func (t rulebook) settledByHand(c *claim, finding *v1.Finding) (state, flags) {
	ends, stands := c.looseEnds(), c.state == committed
	if finding.FromStatement && c.flags.has(flagOvertaken) {
		ends &^= flagDisputed
	}
	switch finding.Outcome {
	case v1.Outcome_OUTCOME_KEPT: // It is right as it is.
		switch {
		case c.state == duplicate || ends.has(flagCancelRefused):
			return c.state, c.flags&^(ends&^flagAmountUnknown) | flagWrittenOff
		case stands:
			return c.state, c.flags &^ (ends &^ flagAmountUnknown)
		}
	case v1.Outcome_OUTCOME_CANCELLED: // Nothing of it is left at its provider.
		switch {
		case stands && (c.hasLooseEnd() || t.leftStanding(c)):
			return compensated, c.flags &^ ends
		case !c.state.holds():
			return c.state, c.flags &^ (ends | flagPending)
		}
	case v1.Outcome_OUTCOME_EXISTS:
		switch {
		case stands && c.hasLooseEnd():
			return c.state, c.flags &^ statedByExists(c, finding)
		case !stands && ends.has(flagContradicted):
			// Its slot may have been filled since, so it is cancelled like any effect that turns up late.
			if !requests.IsFollowUp(c.purpose()) || !c.failed() { // A part that has failed stays out of its sale's totals.
				ends |= flagEnded
			}
			return stray, c.flags&^ends | flagEndListed | flagOverruled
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
