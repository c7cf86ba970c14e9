package ledger

import (
	"bytes"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// A finding is what a check, a cancellation or a person has learnt of a claim from its provider.

// settle applies a finding. One that moves nothing is not recorded, so repeats cost nothing.
func (x *call) settle(s *wire.Settlement) *v1.Result {
	finding := s.Finding
	c := x.findClaimByText(finding.Token)
	if c == nil {
		return x.unknownToken(finding.Token)
	}
	if refusal, refused := x.refuseOverdraft(c, finding); refused {
		return refusal
	}
	if finding.Corrects != nil {
		if refusal, refused := x.correct(c, finding); refused {
			return refusal
		}
	} else if s.HandsOut {
		return x.handOut(c)
	} else if s.NeverHandedOut {
		x.stopReplacement(c)
	} else if !x.comesTooLate(c, finding) && !x.answersEarlierCancel(c, finding) {
		x.moveByFinding(c, s)
		x.noteClocks(c, s)
	}
	if !x.answer {
		return nil
	}
	return &v1.Result{Response: &v1.Result_Settle{Settle: &v1.SettleResponse{Claims: []*v1.Claim{x.showIfFitting(x.claimAt(c.at), int(s.AnswerBytes))}}}}
}

func (x *call) moveByFinding(c *claim, s *wire.Settlement) {
	before := x.history.End()
	unsure := s.Finding.CoversAmendments != nil && !*s.Finding.CoversAmendments
	mayLeavePart := s.Finding.Manual && s.Finding.Outcome == v1.Outcome_OUTCOME_CANCELLED && c.state != compensated && unsure
	if s.Finding.Outcome == v1.Outcome_OUTCOME_EXISTS {
		x.endAssumption(c)
	}
	if s.Finding.NoCheck && s.Finding.Outcome == v1.Outcome_OUTCOME_UNKNOWN && !s.Finding.Manual {
		x.hearNoCheck(c)
	} else if s.Finding.Outcome == v1.Outcome_OUTCOME_ENDED {
		x.endAtProvider(c, func(c *claim, to state) fact { return x.findingFact(c, to, s.Finding) })
	} else if s.Finding.Outcome == v1.Outcome_OUTCOME_UNKNOWN && s.Finding.Manual && s.Finding.FromStatement {
		x.disputeLeaving(c)
	} else if !x.settleLooseEnds(c, s.Finding) {
		x.settleState(c, s)
	}
	if mayLeavePart {
		if now := x.claimAt(c.at); now.state == compensated {
			x.setFlags(now, now.flags|flagUnproven)
		}
	}
	if x.history.End() != before {
		x.unwind()
	}
}

// settleState applies a finding by the table of states.
func (x *call) settleState(c *claim, s *wire.Settlement) {
	finding := s.Finding
	pending := x.stillPending(c, finding)
	answer := answerOf(finding.Receipt, finding.Amount, pending)
	to, flags := c.settled(s, pending)
	if finding.Outcome == v1.Outcome_OUTCOME_ABSENT && x.mayStillLand(c) {
		to, flags = c.state, c.flags
	}
	if to == found && c.state == inDoubt && x.awaitsConfirmation(c, pending) {
		to = inDoubt
	}
	afterAll := x.cancelledAfterAll(c, finding)
	if afterAll {
		to = compensated
	}
	to, flags = x.judgeCancellation(c, finding, to, flags)
	flags = c.withoutVoidedDebit(s, flags)
	unasked := x.cancelledInLostHistory(c, finding)
	if unasked {
		to = compensated
	}
	if to == c.state && flags == c.flags {
		switch {
		case finding.Outcome == v1.Outcome_OUTCOME_CANCELLED:
			x.hearLateFee(c, finding)
		case finding.Outcome == v1.Outcome_OUTCOME_EXISTS && !finding.Manual && c.state != claimed:
			x.hearLate(x.findingFact(c, to, finding), c, answer)
		}
		return
	}
	want := x.wantOnLeaving(c, afterAll && !finding.Manual)
	f := x.findingFact(c, to, finding)
	f.status.flags = flags
	switch {
	case finding.Outcome == v1.Outcome_OUTCOME_EXISTS:
		x.hear(&f, c, answer)
	case finding.Outcome == v1.Outcome_OUTCOME_CANCELLED:
		x.setFee(&f, c, finding.GetAmount())
		x.dateCancellation(&f.status, finding.MadeAtMs)
		if unasked || afterAll && c.state == committed {
			f.status.cancelledBy = 0 // A step that was once told KEPT counts on the effect.
		}
	case finding.Outcome == v1.Outcome_OUTCOME_KEPT && finding.Manual:
		f.status.flags |= flagCancelDropped
	case s.NoCancel:
		// Workers may gain a cancel function, and the effect can then be cancelled after all.
		f.status.flags, f.status.cancelledBy = c.flags|flagCancelDropped, 0
		if s.MayBeCancelled { // No check can tell whether it was, so a person must look.
			f.status.flags |= flags & flagCancelRefused
		}
		f.note = "its workers have no cancel function"
	}
	x.keepRefunds(&f, c, finding)
	x.hearKept(&f, c, s)
	x.recordWord(&f, c)
	if afterAll && want != notWanted {
		x.setWant(c, want)
	}
}

// cancelledAfterAll reports whether a CANCELLED is for a cancellation that was given up meanwhile. A worker may
// have had the chore all the same, and what it did counts, unless that is known to have failed or left a part.
func (t rulebook) cancelledAfterAll(c *claim, finding *v1.Finding) bool {
	if finding.Outcome != v1.Outcome_OUTCOME_CANCELLED || !c.flags.has(flagCancelDropped) || !c.stands() && c.state != duplicate {
		return false
	}
	leftAPart := c.flags.has(flagUnproven) && c.flags.has(flagDisputed) || t.undidOnlyPart(c, finding)
	return finding.Manual || !c.flags.has(flagUndoFailed) && !leftAPart
}

func (x *call) findingFact(c *claim, to state, finding *v1.Finding) fact {
	f := x.move(c, to, causeOf(finding))
	x.giveFinding(&f, c, finding)
	return f
}

func causeOf(finding *v1.Finding) cause { return causeFinding + cause(finding.Outcome) }

func (x *call) giveFinding(f *fact, c *claim, finding *v1.Finding) {
	f.payload, f.manual, f.actor, f.note = finding.Receipt, finding.Manual, x.actor, finding.Note
	x.rememberFinding(f, c, finding)
}

// correct replaces a receipt or an amount that was wrong. The finding names the receipt that its
// author saw, so neither a late copy nor a second operator undoes a correction unawares.
func (x *call) correct(c *claim, finding *v1.Finding) (refusal *v1.Result, refused bool) {
	receipt := x.payload(c.receipt)
	sameReceipt := len(finding.Receipt) == 0 || bytes.Equal(receipt, finding.Receipt)
	switch {
	case c.state != found && c.state != committed && (c.state != amended || !x.sumsFollow(c)):
		return x.refuse(v1.Reason_REASON_CONFLICT, []*claim{c}, "%v, so it has no receipt to correct", c), true
	case sameReceipt && (finding.Amount == nil || !c.hasOtherAmount(finding.Amount) && !c.flags.has(flagAmountUnknown)):
	case !bytes.Equal(receipt, finding.Corrects):
		return x.refuse(v1.Reason_REASON_CONFLICT, []*claim{c}, "%v, and its receipt is no longer the one to be corrected", c), true
	case !x.comesTooLate(c, finding):
		x.takeOutEarlierFailures(c)
		c = x.claimAt(c.at)
		f := x.findingFact(c, c.state, finding)
		x.hear(&f, c, word{receipt: finding.Receipt, amount: finding.Amount, from: fromCorrection, winsTies: true})
		x.record(&f, nil, c)
		x.followMoves()
	}
	return nil, false
}

// settled is the findings' half of the state table.
func (c *claim) settled(s *wire.Settlement, pending bool) (state, flags) {
	manual, unwatched := s.Finding.Manual, c.flags&^flagWatched
	switch is := c.state; s.Finding.Outcome {
	case v1.Outcome_OUTCOME_EXISTS:
		switch {
		case is == inDoubt:
			return found, c.withPending(pending) &^ flagUnread
		case is == void && !c.flags.has(flagEnded):
			return stray, unwatched
		case (is == found || c.commitSeq != 0 && is != cancelling) && !pending:
			return is, c.flags &^ flagPending
		}
	case v1.Outcome_OUTCOME_BARRED:
		// Barring a token does not stop a call that the provider has already accepted, nor an observed one that went without it.
		mayExist := c.flags.has(flagPending) || c.imported() && c.flags.has(flagUnread)
		if is == inDoubt && (manual || !mayExist) || is == void {
			return void, unwatched
		}
	case v1.Outcome_OUTCOME_ABSENT:
		switch {
		case is == inDoubt && s.PastBound && !s.LastRecheck && !manual && !c.flags.has(flagPending|flagUnread):
			return void, c.flags | flagWatched
		case is == void && s.LastRecheck && !manual:
			return void, unwatched
		}
	case v1.Outcome_OUTCOME_CANCELLED:
		if is == cancelling || is == stray || is == duplicate && manual {
			return compensated, c.flags
		}
	case v1.Outcome_OUTCOME_KEPT:
		switch {
		case is == stray:
			return duplicate, c.flags | flagKept
		case is == cancelling && c.commitSeq != 0:
			return committed, c.flags | flagKept
		case is == cancelling:
			return found, c.flags | flagKept
		}
	}
	return c.state, c.flags
}
