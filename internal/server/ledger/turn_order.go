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
	"intentledger/internal/server/wire"
)

// The calls of an open turn go wave by wave, and stop at the first failure. Say that a model asks for a room and its
// charge. Both claims arrive at once. The charge waits until the room is committed, and is WITHHELD if the hotel declines.
//
// A call that has started is never held back again, so that it can end what it began, or try once more.

// endOf says how a call has ended. Unless that is recorded, its claim shows it.
func (u stepTurns) endOf(call *wire.CallProgress) v1.TurnCallEnd {
	if call.End != callUnderWay || call.Claim == 0 {
		return call.End
	}
	c := u.claimAt(offset(call.Claim))
	var swapped *claim // A swap is done once the old effect has gone.
	if u.graph.at(c.at).how == relSwaps && c.stepName == u.step.name {
		swapped = u.baseOf(c)
	}
	switch {
	case c.state == claimed || c.state == inDoubt || c.state == found:
		return callUnderWay
	case c.commitSeq == 0 || c.flags.has(flagDisputed):
		return callFailed
	case swapped != nil && swapped.state.holds() && swapped.state != cancelling:
		return callFailed
	case swapped != nil && swapped.state == cancelling, call.OpenEnded:
		return callUnderWay
	}
	return callDone
}

// ends yields the calls of a turn with their ends. It looks up no claim of a wave that is known to have succeeded.
func (u stepTurns) ends(turn *wire.OpenedTurn) func(yield func(*wire.CallProgress, v1.TurnCallEnd) bool) {
	var reached uint32
	for _, c := range turn.Calls {
		if c.Started {
			reached = max(reached, c.Wave)
		}
	}
	return func(yield func(*wire.CallProgress, v1.TurnCallEnd) bool) {
		for _, c := range turn.Calls {
			end := cmp.Or(c.End, callDone)
			if c.Wave >= reached {
				end = u.endOf(c)
			}
			if !yield(c, end) {
				return
			}
		}
	}
}

func (u stepTurns) isStopped(turn *wire.OpenedTurn) bool {
	for _, end := range u.ends(turn) {
		if end == callFailed || end == callRejected {
			return true
		}
	}
	return turn.Refused
}

func (u stepTurns) hasEnded(turn *wire.OpenedTurn) bool {
	stopped := u.isStopped(turn)
	for c, end := range u.ends(turn) {
		if end == callUnderWay && (c.Started || !stopped) {
			return false
		}
	}
	return true
}

// A turnPlace is where a call stands in its turn.
type turnPlace struct {
	turn     *wire.OpenedTurn   // Nil if the attempt does not have it.
	call     *wire.CallProgress // Nil too if the turn has no such call.
	withheld bool
	ahead    []string // The calls of the first wave that it waits for.
}

func (u stepTurns) placeOf(ref *v1.TurnRef) (p turnPlace) {
	p.turn = u.step.turns.open(u.turnAt(ref.Turn))
	p.call = callNamed(p.turn.GetCalls(), ref.Call)
	if p.call.GetStarted() {
		return p
	}
	if p.withheld = p.call == nil || u.isStopped(p.turn); p.withheld {
		return p
	}
	first := p.call.Wave
	for c, end := range u.ends(p.turn) {
		switch {
		case end == callDone || c.Wave > first || c.Wave == p.call.Wave:
		case c.Wave < first:
			first, p.ahead = c.Wave, []string{c.Id}
		case len(p.ahead) < limits.MaxRefusalClaims:
			p.ahead = append(p.ahead, c.Id)
		}
	}
	return p
}

func (u stepTurns) hasSucceeded(ref *v1.TurnRef) bool {
	c := u.placeOf(ref).call
	return c != nil && u.endOf(c) == callDone
}

// refuseWithheld takes nil for a call that is not stored.
func (x *call) refuseWithheld(id string, c *wire.CallProgress) *v1.Result {
	if c.GetEnd() != callRejected {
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
func (k *inTurn[R]) admitted(u stepTurns, r R, p turnPlace) (R, *wire.CallProgress) {
	c := p.call.CloneVT()
	if !c.Started {
		c.Started, c.Seq = true, k.seq(u, r)
	}
	if u.endOf(c) == callFailed { // Its next claim must not hide that.
		c.End = callFailed
	}
	if c.Seq != 0 || p.turn.ApprovedView != "" {
		r = k.with(r, c.Seq, p.turn.ApprovedView)
	}
	return r, c
}

func (k *inTurn[R]) blocked(t rulebook, r R) bool {
	s := t.findStep(r.GetAttempt().Step)
	if k.ref(r) == nil || !s.runs(r.GetAttempt().Epoch) {
		return k.waits(t, r)
	}
	p := t.turnsOf(s).placeOf(k.ref(r))
	if p.withheld || len(p.ahead) > 0 {
		return !p.withheld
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
	p := u.placeOf(ref)
	switch {
	case p.turn != nil && p.call == nil:
		return x.unknownTurnCall(ref)
	case p.withheld && p.call.GetOnlyHanded() && k.onlyHanded != nil && k.onlyHanded(x.rulebook, r):
		return k.rule(x, r)
	case p.withheld:
		return x.refuseWithheld(ref.Call, p.call)
	case len(p.ahead) > 0:
		x.waitable = true
		result := x.refuse(v1.Reason_REASON_UNRESOLVED, nil, "call %s waits for %s of its turn", ref.Call, strings.Join(p.ahead, ", "))
		result.GetError().Refusal.Ahead = p.ahead
		return result
	}
	r, c := k.admitted(u, r, p)
	before := x.history.End()
	result := k.rule(x, r)
	switch {
	case x.waitable:
		c.Started = p.call.Started || x.history.End() != before
	case result.GetError() != nil:
		c.End = cmp.Or(c.End, callFailed)
	default:
		k.note(u, r, result, c)
	}
	if c.Started && !c.EqualVT(p.call) {
		x.recordTurn(u.step, callsMoved(p.turn.At, c))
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
			c.End = cmp.Or(c.End, callFailed)
		} else if !c.OpenEnded && c.Claim == 0 {
			c.End = cmp.Or(c.End, callDone)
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
			c.End = cmp.Or(c.End, callFailed)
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
	if c.Claim == 0 || c.OpenEnded || u.endOf(c) != callUnderWay {
		c.Claim = uint64(u.findClaimByText(cmp.Or(answer.AmendedTo, answer.Claim).Token).at)
	}
	if answer.Differs {
		c.End = cmp.Or(c.End, callFailed)
	}
}

func (x *call) endTurnCall(r *v1.EndTurnCallRequest) *v1.Result {
	s := x.findStep(r.Attempt.Step)
	if !s.runs(r.Attempt.Epoch) {
		return x.fenced(s, r.Attempt.Step, r.Attempt.Epoch)
	}
	u := x.turnsOf(s)
	if turn := s.turns.open(x.turnAt(r.Call.Turn)); turn != nil {
		c := callNamed(turn.Calls, r.Call.Call)
		if c == nil {
			return x.unknownTurnCall(r.Call)
		}
		if told := u.ending(turn, c, r.End); told != nil {
			x.recordTurn(s, told)
		}
	} else if q := u.question(r.Call.Turn); q != nil {
		if r.End != callRejected {
			return x.errorf(connect.CodeInvalidArgument, "end: turn %s is paused, so its calls can only be REJECTED", r.Call.Turn)
		}
		x.answerQuestion(s, q, []*wire.CallProgress{{Id: r.Call.Call, End: callRejected}})
	}
	if !x.answer {
		return nil
	}
	return &v1.Result{Response: &v1.Result_EndTurnCall{EndTurnCall: &v1.EndTurnCallResponse{}}}
}

// ending is nil if a caller's word on a call adds nothing. It cannot make a success of what the ledger has not seen succeed.
func (u stepTurns) ending(turn *wire.OpenedTurn, was *wire.CallProgress, end v1.TurnCallEnd) *wire.TurnFact {
	if was.End != callUnderWay || end == callDone && (!was.OpenEnded || u.endOf(was) == callFailed) {
		return nil
	}
	c := was.CloneVT()
	c.End = end
	told := callsMoved(turn.At, c)
	if end == callRejected && len(u.step.turns.Rejected) < limits.MaxCallOutcomes {
		told.Rejected = slices.DeleteFunc(u.turnFact(turn.At).GetOpened().Terms, func(terms *wire.CallTerms) bool { return terms.Id != c.Id })
	}
	return told
}
