package ledger

import (
	"cmp"
	"slices"

	"connectrpc.com/connect/v2"
	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/ledger/turns"
	"intentledger/internal/server/wire"
)

// An opening is an OpenTurn that is being judged.
type opening struct {
	stepTurns
	request  *v1.OpenTurnRequest
	question *turns.Question // The paused turn that it answers, or nil.
	turn     *wire.OpenedTurn
	verdicts []*v1.TurnVerdict // One for each of the request's calls. Nil until it is judged.
}

// openingOf is nil if the request's approval is unknown.
func (u stepTurns) openingOf(r *v1.OpenTurnRequest) *opening {
	o := &opening{stepTurns: u, request: r, verdicts: make([]*v1.TurnVerdict, len(r.Calls))}
	o.turn = &wire.OpenedTurn{RequestId: xxhash.Sum64String(r.RequestId), Terms: u.termsOf(r.Calls)}
	o.turn.ApprovedView = u.step.turns.OpenAt(u.turnAt(r.Within.GetTurn())).GetApprovedView()
	if r.Approval != "" {
		if o.question = u.question(r.Approval); o.question == nil {
			return nil
		}
		o.turn.ApprovedView = u.viewText(u.with(u.viewOf(u.step, o.question.ViewFor(r.Calls)), u.triesOn(o.question)...))
		o.turn.Question = o.question.At
	}
	for _, asked := range r.Calls {
		c := turns.CallNamed(o.turn.Calls, asked.Id)
		if c == nil {
			c = &wire.CallProgress{Id: asked.Id, OpenEnded: requests.AsksOf(asked) == 0}
			o.turn.Calls = append(o.turn.Calls, c)
		} else {
			c.OpenEnded = true
		}
		c.OpenEnded, c.End = c.OpenEnded || asked.OpenEnded, max(c.End, asked.End)
		c.Edited = o.turn.Question != 0 && o.isOnlyEdited(asked)
		if o.question.AnswerTo(asked.Id) == turns.Rejected {
			c.End = turns.Rejected
		}
	}
	return o
}

// triesOn returns the attempts whose work is no news to a question's approved turn.
func (u stepTurns) triesOn(q *turns.Question) []offset {
	return append(q.Tries(), u.step.began)
}

// dryRun is nil if the turn is stopped before the ledger has judged it.
func (o *opening) dryRun() *v1.CheckTurnRequest {
	r := o.request
	ended := func(c *wire.CallProgress) bool { return c.End != turns.UnderWay }
	if slices.ContainsFunc(o.turn.Calls, ended) {
		return nil
	}
	asks := slices.DeleteFunc(slices.Clone(r.Calls), func(c *v1.TurnCall) bool { return requests.AsksOf(c) == 0 })
	return &v1.CheckTurnRequest{Attempt: r.Attempt, Calls: asks, Seen: cmp.Or(o.turn.ApprovedView, r.Seen)}
}

// isNotAsApproved reports whether a call asks for something else than when a person was asked about it.
// That happens when its tool works a price out anew.
func (o *opening) isNotAsApproved(asked *v1.TurnCall) bool {
	now := o.termsOf([]*v1.TurnCall{asked})
	if o.question == nil || len(now) == 0 || o.isOnlyEdited(asked) {
		return false
	}
	wasAsked := false
	for _, then := range o.question.Calls {
		if then.Id == asked.Id {
			if then.Unmade == nil || turns.SameTerms(then, now[0]) { // What is not known yet is judged at the claim.
				return false
			}
			wasAsked = true
		}
	}
	return wasAsked
}

// isOnlyEdited reports whether a person has changed a call, and its price has not also moved unseen.
func (o *opening) isOnlyEdited(asked *v1.TurnCall) bool {
	if asked.UneditedAmount == nil {
		return asked.Edited
	}
	hasMoved := func(then *wire.CallTerms) bool { return then.Amount != nil && *then.Amount != *asked.UneditedAmount }
	return asked.Edited && !slices.ContainsFunc(o.question.TermsFor(asked.Id), hasMoved)
}

func (t rulebook) openTurnWaits(r *v1.OpenTurnRequest) bool {
	s := t.findStep(r.Attempt.Step)
	if !s.runs(r.Attempt.Epoch) {
		return false
	}
	o := t.turnsOf(s).openingOf(r)
	return o != nil && o.dryRun() != nil && t.turnWaits(o.dryRun())
}

// openTurn always words its answer; see inTurn.
func (x *call) openTurn(r *v1.OpenTurnRequest) *v1.Result {
	s := x.findStep(r.Attempt.Step)
	if !s.runs(r.Attempt.Epoch) {
		return x.fenced(s, r.Attempt.Step, r.Attempt.Epoch)
	}
	o := x.turnsOf(s).openingOf(r)
	if o == nil {
		return x.refuseUnknownTurn(s.name, r.Approval)
	}
	response := &v1.OpenTurnResponse{Verdicts: o.verdicts}
	if dry := o.dryRun(); dry != nil {
		judged := x.checkTurn(dry)
		if judged.GetError() != nil {
			return judged
		}
		// A call whose terms have changed is judged too. Its caller must hear of a changed room, or it would ask again on the old view.
		response.Passes = judged.GetCheckTurn().Passes && !slices.ContainsFunc(r.Calls, o.isNotAsApproved)
		o.takeVerdicts(judged.GetCheckTurn().Verdicts)
	}
	stored := firstThat(s.turns.State().GetOpen(), func(u *wire.OpenedTurn) bool { return u.RequestId == o.turn.RequestId })
	if stored == nil && !x.waitable {
		if refusal := x.storeTurn(o, response.Passes); refusal != nil {
			return refusal
		}
		stored = s.turns.Open[len(s.turns.Open)-1]
	}
	if stored != nil {
		response.Turn = x.turnID(offset(stored.At))
		response.Passes = response.Passes && !o.judge().IsStopped(stored)
	}
	x.completeVerdicts(o, stored, response.Passes)
	return &v1.Result{Response: &v1.Result_OpenTurn{OpenTurn: response}}
}

// takeVerdicts takes those of the dry run, which has only the calls that ask for something.
func (o *opening) takeVerdicts(dry []*v1.TurnVerdict) {
	for i, asked := range o.request.Calls {
		if requests.AsksOf(asked) > 0 {
			o.verdicts[i], dry = dry[0], dry[1:]
		}
	}
}

// storeTurn gives each call its wave, and records the turn. It returns nil, or why it could not.
func (x *call) storeTurn(o *opening, passes bool) *v1.Result {
	s, told := o.step, &wire.TurnFact{Kind: &wire.TurnFact_Opened{Opened: o.turn}, Forgets: o.judge().TurnsToForget(o.turnAt(o.request.Within.GetTurn()))}
	for _, terms := range o.turn.Terms {
		if turns.CallNamed(o.turn.Calls, terms.Id).End == turns.Rejected {
			told.Rejected = append(told.Rejected, terms)
		}
	}
	if len(s.turns.State().GetRejected())+len(told.Rejected) > limits.MaxCallOutcomes {
		return x.errorf(connect.CodeInvalidArgument, "%s/%s would have over %d rejected calls", x.key.Name, s.name, limits.MaxCallOutcomes)
	}
	o.turn.Refused = !passes
	last := uint32(len(o.verdicts))
	for i, asked := range o.request.Calls {
		c, verdict := turns.CallNamed(o.turn.Calls, asked.Id), o.verdicts[i]
		c.Wave = max(c.Wave, verdict.GetWave())
		switch {
		case verdict.GetAnswer().GetDiffers():
			c.End, c.OnlyHanded = turns.Failed, !c.OpenEnded && !asked.Unpriced
		case verdict.GetCode() != 0, o.isNotAsApproved(asked):
			c.End = max(c.End, turns.Failed) // So that the history shows which call stopped the turn.
		case requests.AsksOf(asked) == 0, passes && asked.Queued && x.keepForQueued(s, verdict.Answer):
			c.Wave = last
		}
	}
	if o.question != nil {
		x.answerQuestion(s, o.question, o.turn.Calls)
		x.rejectGuarded(s, o.question, told.Rejected)
		if !passes {
			told.Learned = turns.LessonsOf(o.question.Calls, o.turn.Terms...)
		}
	}
	x.recordTurn(s, told)
	return nil
}

// keepForQueued accounts for the inherited effect that a queued call would repeat, if there is one. That call would
// have to go first, or the drift guard would refuse the others. But it cannot start until they have ended.
func (x *call) keepForQueued(s *step, answer *v1.ClaimResponse) bool {
	c := x.findClaimByText(answer.GetClaim().GetToken())
	if c == nil || s.entry(c.at) == nil || !s.entry(c.at).owed() {
		return false
	}
	x.keep(s, c)
	return true
}

// completeVerdicts refuses the calls that may not be sent, if the dry run has not. stored is nil if the turn may yet pass.
func (x *call) completeVerdicts(o *opening, stored *wire.OpenedTurn, passes bool) {
	for i, asked := range o.request.Calls {
		verdict, c := cmp.Or(o.verdicts[i], &v1.TurnVerdict{}), turns.CallNamed(stored.GetCalls(), asked.Id)
		var failure *v1.Error
		switch {
		case passes || verdict.Code != 0 || c.GetOnlyHanded():
		case c.GetEnd() != turns.Rejected && o.isNotAsApproved(asked):
			failure = x.refuseOtherTerms(o.termsOf([]*v1.TurnCall{asked})[0]).GetError()
		default:
			failure = x.refuseWithheld(asked.Id, c).GetError()
		}
		if failure != nil {
			verdict.Code, verdict.Message, verdict.Refusal, verdict.Answer = failure.Code, failure.Message, failure.Refusal, nil
		}
		o.verdicts[i], verdict.Wave = verdict, cmp.Or(c.GetWave(), verdict.Wave)
	}
}
