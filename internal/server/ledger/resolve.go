package ledger

import (
	"bytes"
	"cmp"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// A resolveSeq is the highest seq of an attempt's Resolve requests for a claim.
type resolveSeq struct {
	claim offset
	seq   uint64
}

func (s *step) findSeq(claim offset) (int, bool) {
	return slices.BinarySearchFunc(s.seqs, claim, func(r resolveSeq, at offset) int { return cmp.Compare(r.claim, at) })
}

func (s *step) seq(c *claim) uint64 {
	if i, ok := s.findSeq(c.at); ok {
		return s.seqs[i].seq
	}
	return 0
}

// kept reports whether an effect cannot be undone: its provider has said so, or has no cancel function.
func (t *Task) kept(c *claim) bool {
	uncommittedAmendment := c.commitSeq == 0 && t.graph.amendedBy(c.at) != 0
	return c.flags.has(flagKept) || uncommittedAmendment || t.env.CannotCancel != nil && t.env.CannotCancel(t.key.Namespace, c.provider)
}

func (x *call) refuseKept(c *claim) *v1.Result {
	if c.state == found && x.graph.amendedBy(c.at) != 0 {
		return x.refuse(v1.Reason_REASON_KEPT, []*claim{c}, "%v, and has changed an effect in place, so it can only be adopted", c)
	}
	if !c.flags.has(flagKept) {
		return x.refuse(v1.Reason_REASON_KEPT, []*claim{c}, "%v, and the workers of %s have no cancel function", c, c.provider)
	}
	return x.refuse(v1.Reason_REASON_KEPT, []*claim{c}, "%v, and %s will not undo it", c, c.provider)
}

// resolved returns the state that a resolution takes the claim to, which may be its present one.
func (t *Task) resolved(c *claim, how v1.Resolution) state {
	switch {
	case how == v1.Resolution_RESOLUTION_ADOPT && c.state == found:
		return committed
	case how == v1.Resolution_RESOLUTION_CANCEL && (c.state == found || c.state == committed) && !t.kept(c):
		return cancelling
	}
	return c.state
}

// becomesRival reports whether a request cancels what another step already has, and the step's
// links do not show that yet.
func (t *Task) becomesRival(s *step, c *claim, r *v1.ResolveRequest) bool {
	recorded := s.hasLink(linkRival, c.at) && !s.hasLink(linkRelies, c.at)
	return r.Resolution == v1.Resolution_RESOLUTION_CANCEL && !recorded && t.succeededByOther(c, s)
}

// awaitsFacts reports that only the claim's attempt or its provider can move it.
func (c *claim) awaitsFacts() bool { return c.state.pending() && c.state != found }

func (t *Task) resolveWaits(r *v1.ResolveRequest) bool {
	s, c := t.findStep(r.Attempt.Step), t.findClaimByText(r.Token)
	return s.runs(r.Attempt.Epoch) && c != nil && r.Seq == s.seq(c) && t.holdingUp(c, r) != nil && !t.becomesRival(s, c, r)
}

// holdingUp returns the claim that a Resolve of c must wait for, if there is one.
func (t *Task) holdingUp(c *claim, r *v1.ResolveRequest) *claim {
	switch {
	case c.awaitsFacts():
		return c
	case r.Resolution == v1.Resolution_RESOLUTION_CANCEL && c.state == committed:
		return t.openSuccessor(c)
	}
	return nil
}

func (x *call) resolve(r *v1.ResolveRequest) *v1.Result {
	s, c := x.findStep(r.Attempt.Step), x.findClaimByText(r.Token)
	if !s.runs(r.Attempt.Epoch) || c == nil {
		return x.cannot("resolve", r.Attempt, s, r.Token, c)
	}
	if seen := s.seq(c); r.Seq < seen {
		return x.refuse(v1.Reason_REASON_CONFLICT, []*claim{c}, "seq %d is below %d, which this attempt has sent for claim %s",
			r.Seq, seen, c.tokenText())
	} else if r.Seq > seen {
		x.record(&fact{kind: factSequenced, attempt: s.began, claim: c.at, number: r.Seq}, s, nil)
	}
	if x.becomesRival(s, c, r) {
		x.recordLink(s, linkRival, c)
	}
	bases, unmet := x.findNeeds(r.Rebase.GetNeeds(), nil)
	if unmet != nil && x.holdingUp(c, r) == nil {
		return x.refuseUnmet(unmet)
	}
	if x.holdingUp(c, r) == nil {
		x.carryOut(s, c, r, bases)
	}
	switch waitsFor := x.holdingUp(c, r); {
	case waitsFor != nil:
		x.waitable = true
		return x.refuse(v1.Reason_REASON_UNRESOLVED, []*claim{waitsFor}, "%v; ask again once it has moved on", waitsFor)
	case c.state == amended:
		heir := x.heir(c)
		return x.refuse(v1.Reason_REASON_CONFLICT, []*claim{heir}, "%v; its place is taken by another: %v", c, heir)
	case c.state == duplicate || c.state.holds() && r.Resolution == v1.Resolution_RESOLUTION_CANCEL:
		if c.state == committed {
			x.unblame(c)
		}
		return x.refuseKept(c)
	case !r.Provisional:
		x.accountFor(s, c)
	}
	if !x.answer {
		return nil
	}
	return &v1.Result{Response: &v1.Result_Resolve{Resolve: &v1.ResolveResponse{Claim: x.show(c)}}}
}

func (x *call) carryOut(s *step, c *claim, r *v1.ResolveRequest, bases []*claim) {
	to := x.resolved(c, r.Resolution)
	if to == committed && c.state == found {
		x.makeWayFor(c, c.amount)
	}
	if to != c.state {
		f := x.moveBy(s, c, to, causeAdopt)
		if to == cancelling {
			f.cause, f.status.cancelledBy = causeCancel, s.began
		}
		x.record(&f, nil, c)
	}
	if r.Rebase != nil && c.state == committed {
		x.rebase(s, c, bases)
	}
	if len(x.moved) > 0 {
		x.followMoves()
	}
}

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
		before := x.history.end
		x.endAtProvider(c, func(c *claim, to state) fact { return x.findingFact(c, to, finding) })
		if x.history.end != before {
			x.unwind()
		}
		return
	}
	to, flags := c.settled(s)
	if to == found && c.state == inDoubt && x.awaitsConfirmation(c, finding.Pending) {
		to = inDoubt
	}
	forPerson := c.state == committed && c.flags.has(flagUnfounded|flagDisputed) && finding.Manual
	unasked := x.cancelledInLostHistory(c, finding) || forPerson && finding.Outcome == v1.Outcome_OUTCOME_CANCELLED
	accepted := forPerson && finding.Outcome == v1.Outcome_OUTCOME_KEPT
	if accepted {
		flags &^= flagUnfounded | flagDisputed
	}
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
	case accepted:
		f.status.blamed = 0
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
	case sameReceipt && (finding.Amount == nil || *finding.Amount == c.amount):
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
func (c *claim) settled(s *wire.Settlement) (state, flags) {
	manual, unwatched := s.Finding.Manual, c.flags&^flagWatched
	switch is := c.state; s.Finding.Outcome {
	case v1.Outcome_OUTCOME_EXISTS:
		switch {
		case is == inDoubt:
			return found, c.withPending(s.Finding.Pending)
		case is == void && !c.flags.has(flagEnded):
			return stray, unwatched
		case (is == found || is == committed) && !s.Finding.Pending:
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
