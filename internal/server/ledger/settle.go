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
	if finding.Corrects != nil {
		if refusal, refused := x.correct(c, finding); refused {
			return refusal
		}
	} else {
		x.moveByFinding(c, s)
		x.noteClocks(c, s)
	}
	if !x.answer {
		return nil
	}
	return &v1.Result{Response: &v1.Result_Settle{Settle: &v1.SettleResponse{Claims: []*v1.Claim{x.show(c)}}}}
}

func (x *call) moveByFinding(c *claim, s *wire.Settlement) {
	finding := s.Finding
	if finding.Outcome == v1.Outcome_OUTCOME_ENDED {
		before := x.history.End()
		x.endAtProvider(c, func(c *claim, to state) fact { return x.findingFact(c, to, finding) })
		if x.history.End() != before {
			x.unwind()
		}
		return
	}
	if x.settleLooseEnds(c, finding) {
		return
	}
	pending := x.stillPending(c, finding)
	to, flags := c.settled(s, pending)
	if to == found && c.state == inDoubt && x.awaitsConfirmation(c, pending) {
		to = inDoubt
	}
	to, flags = x.judgeCancellation(c, finding, to, flags)
	unasked := x.cancelledInLostHistory(c, finding)
	if unasked {
		to = compensated
	}
	if to == c.state && flags == c.flags {
		return
	}
	f := x.findingFact(c, to, finding)
	f.status.flags = flags
	switch {
	case finding.Outcome == v1.Outcome_OUTCOME_EXISTS:
		x.learn(&f, finding.Receipt, finding.Amount)
	case finding.Outcome == v1.Outcome_OUTCOME_CANCELLED:
		f.fee = finding.GetAmount()
		if unasked {
			f.status.cancelledBy = 0 // A step that was once told KEPT counts on the effect.
		}
	case s.NoCancel:
		// Workers may gain a cancel function, and the effect can then be cancelled after all.
		f.status.flags, f.status.cancelledBy, f.note = c.flags|flagCancelDropped, 0, "its workers have no cancel function"
	}
	x.record(&f, nil, c)
	x.unwind()
}

func (x *call) findingFact(c *claim, to state, finding *v1.Finding) fact {
	f := x.move(c, to, causeFinding+cause(finding.Outcome))
	f.payload, f.manual, f.actor, f.note = finding.Receipt, finding.Manual, x.actor, finding.Note
	return f
}

// correct replaces a receipt or an amount that was wrong. The finding names the receipt that its
// author saw, so neither a late copy nor a second operator undoes a correction unawares.
func (x *call) correct(c *claim, finding *v1.Finding) (refusal *v1.Result, refused bool) {
	receipt := x.payload(c.receipt)
	sameReceipt := len(finding.Receipt) == 0 || bytes.Equal(receipt, finding.Receipt)
	switch {
	case c.state != found && c.state != committed:
		return x.refuse(v1.Reason_REASON_CONFLICT, []*claim{c}, "%v, so it has no receipt to correct", c), true
	case sameReceipt && (finding.Amount == nil || *finding.Amount == c.amount && !c.flags.has(flagAmountUnknown)):
	case !bytes.Equal(receipt, finding.Corrects):
		return x.refuse(v1.Reason_REASON_CONFLICT, []*claim{c}, "%v, and its receipt is no longer the one to be corrected", c), true
	default:
		f := x.findingFact(c, c.state, finding)
		x.learn(&f, finding.Receipt, finding.Amount)
		x.record(&f, nil, c)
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
			return found, c.withPending(pending)
		case is == void && !c.flags.has(flagEnded):
			return stray, unwatched
		case (is == found || is == committed) && !pending:
			return is, c.flags &^ flagPending
		}
	case v1.Outcome_OUTCOME_BARRED:
		// Barring a token does not stop a call that the provider has already accepted.
		if is == inDoubt && (manual || !c.flags.has(flagPending)) || is == void {
			return void, unwatched
		}
	case v1.Outcome_OUTCOME_ABSENT:
		switch {
		case is == inDoubt && s.PastBound && !s.LastRecheck && !manual && !c.flags.has(flagPending):
			return void, c.flags | flagWatched
		case is == void && s.LastRecheck && !manual:
			return void, unwatched
		}
	case v1.Outcome_OUTCOME_CANCELLED:
		// A worker that could cancel may have had the chore before the cancellation was dropped.
		cancelledAfterAll := is.holds() && c.flags.has(flagCancelDropped)
		if is == cancelling || is == stray || is == duplicate && manual || cancelledAfterAll {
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
