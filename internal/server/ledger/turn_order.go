package ledger

import (
	"cmp"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/advice"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/ledger/turns"
	"intentledger/internal/server/wire"
)

// The calls of an open turn go wave by wave, and stop at the first failure. Say that a model asks for a room and its
// charge. Both claims arrive at once. The charge waits until the room is committed, and is WITHHELD if the hotel declines.
//
// A call that has started is never held back again, so that it can end what it began, or try once more.

// EndOfClaim implements turns.Task.
func (u stepTurns) EndOfClaim(call *wire.CallProgress) v1.TurnCallEnd {
	c := u.claimAt(offset(call.Claim))
	var swapped *claim // A swap is done once the old effect has gone.
	if u.graph.at(c.at).how == relSwaps && c.stepName == u.step.name {
		swapped = u.baseOf(c)
	}
	switch {
	case c.state == claimed || c.state == inDoubt || c.state == found:
		return turns.UnderWay
	case c.commitSeq == 0 || c.flags.has(flagDisputed):
		return turns.Failed
	case swapped != nil && swapped.state.holds() && swapped.state != cancelling:
		return turns.Failed
	case swapped != nil && swapped.state == cancelling, call.OpenEnded:
		return turns.UnderWay
	}
	return turns.Done
}

// hasBeenMade reports whether a claim's call has succeeded, with an effect of that slot and purpose. Its guard may have made another first.
func (u stepTurns) hasBeenMade(r *v1.ClaimRequest) bool {
	c := u.judge().PlaceOf(u.turnAt(r.Turn.Turn), r.Turn.Call).Call
	if c.GetClaim() == 0 || u.judge().EndOf(c) != turns.Done {
		return false
	}
	wanted := slotOf(r.Intent)
	return slices.ContainsFunc(u.partsOf(u.claimAt(offset(c.Claim))), func(part *claim) bool {
		return part.overlaps(&wanted) && part.purpose() == r.Terms.GetPurpose()
	})
}

// refuseWithheld takes nil for a call that is not stored.
func (x *call) refuseWithheld(id string, c *wire.CallProgress) *v1.Result {
	if c.GetEnd() != turns.Rejected {
		result := x.refuse(v1.Reason_REASON_WITHHELD, nil, "call %s is not sent, because another call of its turn failed or was refused", id)
		advice.Complete(result.GetError(), false)
		return result
	}
	result := x.refuse(v1.Reason_REASON_WITHHELD, nil, "call %s is not sent, because a person rejected it", id)
	result.GetError().Refusal.Advice = "Not done: a person said no to this."
	return result
}

// inTurn holds one kind of request to the turn that it may name.
type inTurn[R interface{ GetAttempt() *v1.Attempt }] struct {
	ref   func(R) *v1.TurnRef
	rule  func(*call, R) *v1.Result
	waits func(rulebook, R) bool
	// seq is the attempt's highest for the effects that the request is about.
	seq func(stepTurns, R) uint64
	// with returns a copy that has at least a seq, and has a view unless that is empty.
	with func(r R, seq uint64, view string) R
	// onlyHanded, which may be nil, reports whether the request would be handed an effect, and change nothing.
	onlyHanded func(rulebook, R) bool
	// note, given an answer that is no refusal, says how far the call has come.
	note func(u stepTurns, r R, result *v1.Result, c *wire.CallProgress)
}

// admitted returns the request as it is judged, and the call as it is once it has started.
//
// A request that has waited for its turn was numbered before those that went ahead of it. It is no late copy, so it
// takes on their seq.
func (k *inTurn[R]) admitted(u stepTurns, r R, p turns.Place) (R, *wire.CallProgress) {
	c := p.Call.CloneVT()
	if !c.Started {
		c.Started, c.Seq = true, k.seq(u, r)
	}
	if u.judge().EndOf(c) == turns.Failed { // Its next claim must not hide that.
		c.End = turns.Failed
	}
	if c.Seq != 0 || p.Turn.ApprovedView != "" {
		r = k.with(r, c.Seq, p.Turn.ApprovedView)
	}
	return r, c
}

func (k *inTurn[R]) blocked(t rulebook, r R) bool {
	s := t.findStep(r.GetAttempt().Step)
	if k.ref(r) == nil || !s.runs(r.GetAttempt().Epoch) {
		return k.waits(t, r)
	}
	p := t.turnsOf(s).judge().PlaceOf(t.turnAt(k.ref(r).Turn), k.ref(r).Call)
	if p.Withheld || len(p.Ahead) > 0 {
		return !p.Withheld
	}
	r, _ = k.admitted(t.turnsOf(s), r, p)
	return k.waits(t, r)
}

func (k *inTurn[R]) apply(x *call, r R) *v1.Result {
	if k.ref(r) == nil {
		return k.rule(x, r)
	}
	return x.wording(func() *v1.Result { return k.applyInOrder(x, r, k.ref(r)) })
}

func (k *inTurn[R]) applyInOrder(x *call, r R, ref *v1.TurnRef) *v1.Result {
	a := r.GetAttempt()
	u := x.turnsOf(x.findStep(a.Step))
	if !u.step.runs(a.Epoch) {
		return x.fenced(u.step, a.Step, a.Epoch)
	}
	p := u.judge().PlaceOf(u.turnAt(ref.Turn), ref.Call)
	claim, isClaim := any(r).(*v1.ClaimRequest)
	switch {
	case p.Turn != nil && p.Call == nil:
		return x.unknownTurnCall(ref)
	case p.Withheld && p.Call.GetOnlyHanded() && k.onlyHanded != nil && k.onlyHanded(x.rulebook, r):
		return k.rule(x, r)
	case p.Withheld:
		return x.refuseWithheld(ref.Call, p.Call)
	case len(p.Ahead) > 0:
		if x.waitable = true; isClaim {
			x.noteRefusal(claim, &claimVerdict{ruling: claimGated, step: u.step})
		}
		result := x.refuse(v1.Reason_REASON_UNRESOLVED, nil, "call %s waits for %s of its turn", ref.Call, strings.Join(p.Ahead, ", "))
		result.GetError().Refusal.Ahead = p.Ahead
		return result
	case isClaim && !p.Call.GetStarted() && u.step.hasRefused(claim):
		return x.refuseLateCopy()
	}
	r, c := k.admitted(u, r, p)
	before := x.history.End()
	result := k.rule(x, r)
	switch {
	case x.waitable:
		c.Started = p.Call.Started || x.history.End() != before
	case result.GetError() != nil:
		c.End = cmp.Or(c.End, turns.Failed)
	default:
		k.note(u, r, result, c)
	}
	if c.Started && !c.EqualVT(p.Call) {
		x.recordTurn(u.step, turns.CallsMoved(p.Turn.At, c))
	}
	return result
}

func (x *call) unknownTurnCall(ref *v1.TurnRef) *v1.Result {
	return x.errorf(connect.CodeInvalidArgument, "turn %s has no call with the id %q", ref.Turn, ref.Call)
}

var claimInTurn = &inTurn[*v1.ClaimRequest]{
	ref: (*v1.ClaimRequest).GetTurn, rule: (*call).claimAsApproved, waits: rulebook.claimWaits, seq: stepTurns.seqForClaim, with: claimWith,
	onlyHanded: func(t rulebook, r *v1.ClaimRequest) bool { return t.judgeClaim(r).ruling == claimExists },
	note: func(u stepTurns, r *v1.ClaimRequest, result *v1.Result, c *wire.CallProgress) {
		if r.Dry == nil {
			u.noteClaim(result.GetClaim(), c)
		} else {
			c.Started = false // It was only priced, so nothing is recorded.
		}
	},
}

var groupInTurn = &inTurn[*v1.ClaimAllRequest]{
	ref:  func(r *v1.ClaimAllRequest) *v1.TurnRef { return r.Claims[0].Turn },
	rule: (*call).groupAsApproved, waits: rulebook.groupWaits,
	seq: func(stepTurns, *v1.ClaimAllRequest) uint64 { return 0 }, // A group changes no effect.
	with: func(r *v1.ClaimAllRequest, _ uint64, view string) *v1.ClaimAllRequest {
		own := &v1.ClaimAllRequest{WaitMs: r.WaitMs}
		for _, member := range r.Claims {
			own.Claims = append(own.Claims, claimWith(member, 0, view))
		}
		return own
	},
	note: func(u stepTurns, r *v1.ClaimAllRequest, result *v1.Result, c *wire.CallProgress) {
		c.OpenEnded = c.OpenEnded || len(r.Claims) > 1
		for _, answer := range result.GetClaimAll().Claims {
			u.noteClaim(answer, c)
		}
	},
}

var resolveInTurn = &inTurn[*v1.ResolveRequest]{
	ref: (*v1.ResolveRequest).GetTurn, rule: (*call).resolve, waits: rulebook.resolveWaits,
	seq: func(u stepTurns, r *v1.ResolveRequest) uint64 { return u.seqFor(u.findClaimByText(r.Token)) },
	with: func(r *v1.ResolveRequest, seq uint64, view string) *v1.ResolveRequest {
		own := r.CloneVT()
		own.Seq, own.Seen = max(r.Seq, seq), cmp.Or(view, r.Seen)
		return own
	},
	note: func(_ stepTurns, r *v1.ResolveRequest, result *v1.Result, c *wire.CallProgress) {
		if stands := result.GetResolve().Claim.State == v1.ClaimState_CLAIM_STATE_COMMITTED; !requests.Cancels(r) && !stands {
			c.End = cmp.Or(c.End, turns.Failed)
		} else if !c.OpenEnded && c.Claim == 0 {
			c.End = cmp.Or(c.End, turns.Done)
		}
	},
}

// subTurnInTurn is for OpenTurn, which may come from a sub-agent within a call of another turn.
var subTurnInTurn = &inTurn[*v1.OpenTurnRequest]{
	ref: (*v1.OpenTurnRequest).GetWithin, waits: rulebook.openTurnWaits,
	rule: func(x *call, r *v1.OpenTurnRequest) *v1.Result {
		return x.wording(func() *v1.Result { return x.openTurn(r) })
	},
	seq:  func(stepTurns, *v1.OpenTurnRequest) uint64 { return 0 },
	with: func(r *v1.OpenTurnRequest, _ uint64, _ string) *v1.OpenTurnRequest { return r }, // It finds the view itself.
	note: func(_ stepTurns, _ *v1.OpenTurnRequest, result *v1.Result, c *wire.CallProgress) {
		c.OpenEnded = true
		if !result.GetOpenTurn().Passes {
			c.End = cmp.Or(c.End, turns.Failed)
		}
	},
}

func claimWith(r *v1.ClaimRequest, seq uint64, view string) *v1.ClaimRequest {
	own := r.CloneVT()
	own.Seq, own.Seen = max(r.Seq, seq), cmp.Or(view, r.Seen)
	if own.Follows != nil {
		own.Follows.Seq = max(own.Follows.Seq, seq)
	}
	return own
}

func (u stepTurns) seqForClaim(r *v1.ClaimRequest) uint64 {
	return u.seqFor(append(u.firstHolders(new(slotOf(r.Intent)), limits.MaxRefusalClaims), u.findClaimByText(r.Follows.GetToken()))...)
}

// seqFor skips nil.
func (u stepTurns) seqFor(effects ...*claim) (highest uint64) {
	for _, c := range effects {
		if c != nil {
			highest = max(highest, u.step.lastSeq(c))
		}
	}
	return highest
}

// noteClaim keeps the call's own claim, if its tool makes another from within the provider call.
func (u stepTurns) noteClaim(answer *v1.ClaimResponse, c *wire.CallProgress) {
	if c.Claim == 0 || c.OpenEnded || u.judge().EndOf(c) != turns.UnderWay {
		c.Claim = uint64(u.findClaimByText(cmp.Or(answer.AmendedTo, answer.Claim).Token).at)
	}
	if answer.Differs {
		c.End = cmp.Or(c.End, turns.Failed)
	}
}

func (x *call) endTurnCall(r *v1.EndTurnCallRequest) *v1.Result {
	s := x.findStep(r.Attempt.Step)
	if !s.runs(r.Attempt.Epoch) {
		return x.fenced(s, r.Attempt.Step, r.Attempt.Epoch)
	}
	u := x.turnsOf(s)
	if turn := s.turns.OpenAt(x.turnAt(r.Call.Turn)); turn != nil {
		c := turns.CallNamed(turn.Calls, r.Call.Call)
		if c == nil {
			return x.unknownTurnCall(r.Call)
		}
		if told := u.judge().Ending(turn, c, r.End); told != nil {
			x.recordTurn(s, told)
		}
	} else if q := u.question(r.Call.Turn); q != nil {
		if r.End != turns.Rejected {
			return x.errorf(connect.CodeInvalidArgument, "end: turn %s is paused, so its calls can only be REJECTED", r.Call.Turn)
		}
		x.answerQuestion(s, q, []*wire.CallProgress{{Id: r.Call.Call, End: turns.Rejected}})
	}
	if !x.answer {
		return nil
	}
	return &v1.Result{Response: &v1.Result_EndTurnCall{EndTurnCall: &v1.EndTurnCallResponse{}}}
}
