package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"strconv"

	v1 "intentledger/api/intentledger/v1"
)

// TurnCall is one of the calls that a model asks for at once. Set exactly one field.
type TurnCall struct {
	Effect       *Effect
	Cancel, Keep string // A token.
}

// PerformTurn makes the calls that a model has asked for at once. Nothing is sent until every Before has
// passed, and the ledger has judged the whole turn. The calls then go one at a time, in the model's order
// except that an effect follows what it needs. Once one has failed or is handed something else, the ledger
// refuses the others with ErrWithheld. From then on the step counts as ByModel, so it must state its Requires.
//
// An Effect of a turn cannot have both a Price and a Before, since its price may not be known in time.
func (a *Attempt) PerformTurn(ctx context.Context, calls ...TurnCall) ([]BatchResult, error) {
	if a.step.Requires == nil {
		return nil, errNoRequires
	}
	a.outcomes.byModel.Store(true)
	results := make([]BatchResult, len(calls))
	turn, err := a.openTurn(ctx, calls, results)
	if err != nil {
		for _, call := range calls {
			a.outcomes.unmade(call, err)
		}
		return nil, err
	}
	var order []int
	for i, verdict := range turn.Verdicts {
		if verdict.Code == 0 && results[i].Err == nil {
			order = append(order, i)
			continue
		}
		refusal := a.step.explain(errorOf(&v1.Error{Code: verdict.Code, Message: verdict.Message, Refusal: verdict.Refusal}))
		results[i].Err = cmp.Or(results[i].Err, refusal)
		a.told(results[i].Err)
		a.outcomes.unmade(calls[i], results[i].Err)
	}
	slices.SortStableFunc(order, func(i, j int) int { return cmp.Compare(turn.Verdicts[i].Wave, turn.Verdicts[j].Wave) })
	for _, i := range order {
		results[i] = a.performTurnCall(ctx, calls[i], &v1.TurnRef{Turn: turn.Turn, Call: strconv.Itoa(i)})
	}
	return results, nil
}

// openTurn runs the guards, and has the ledger judge and store the turn. The error of a guard goes into results.
func (a *Attempt) openTurn(ctx context.Context, calls []TurnCall, results []BatchResult) (_ *v1.OpenTurnResponse, err error) {
	f, err := a.enter(ctx)
	if err != nil {
		return nil, err
	}
	defer a.leave(f)
	defer func() { a.told(err) }()
	req := &v1.OpenTurnRequest{Attempt: a.ref, RequestId: rand.Text(), Seen: f.seen}
	for i, call := range calls {
		asked := &v1.TurnCall{Id: strconv.Itoa(i), Cancel: call.Cancel, Keep: call.Keep}
		if e := call.Effect; e != nil {
			if err := e.validate(); err != nil {
				return nil, err
			}
			if e.Price != nil && e.Before != nil {
				return nil, invalidf("call %d has a Price and a Before: make it after the turn, with Perform", i)
			}
			asked.Claim, asked.Unpriced = a.claimRequest(f, "turn", e), e.Price != nil
		} else if call.Cancel == "" && call.Keep == "" {
			return nil, invalidf("call %d has no Effect, Cancel or Keep", i)
		}
		req.Calls = append(req.Calls, asked)
	}
	if err := a.adoptInherited(f.ctx); err != nil {
		return nil, err
	}
	for i, call := range calls {
		if call.Effect == nil {
			continue
		}
		if results[i].Err = a.approve(f, call.Effect.Before, call.Effect); results[i].Err != nil {
			req.Calls[i].End = v1.TurnCallEnd_TURN_CALL_END_FAILED
			if paused := a.questions.paused.Load(); paused != nil {
				return nil, paused
			}
			if a.standIn == nil { // The others will be withheld, so nobody need approve them.
				break
			}
		}
	}
	res, err := a.patiently(f.ctx, func(ctx context.Context, waitMs uint32) (*v1.Result, error) {
		req := req.CloneVT()
		req.WaitMs = waitMs
		return a.do(ctx, &v1.Op{Request: &v1.Op_OpenTurn{OpenTurn: req}})
	})
	return res.GetOpenTurn(), err
}

func (a *Attempt) performTurnCall(ctx context.Context, call TurnCall, ref *v1.TurnRef) (result BatchResult) {
	switch {
	case call.Cancel != "":
		result.Claim, result.Err = a.cancelEffect(ctx, &v1.ResolveRequest{Token: call.Cancel, Turn: ref})
	case call.Keep != "":
		result.Claim, result.Err = a.keep(ctx, &v1.ResolveRequest{Token: call.Keep, Turn: ref})
	default:
		e := *call.Effect
		e.Before, e.Finish, e.turn = nil, nil, ref // It has been approved, and other calls may follow.
		result.Performed, result.Err = a.Perform(ctx, e)
	}
	if result.Err != nil { // The ledger cannot see every failure. If this request is lost, the later calls wait in vain.
		end := &v1.EndTurnCallRequest{Attempt: a.ref, Call: ref, End: v1.TurnCallEnd_TURN_CALL_END_FAILED}
		_, _ = a.do(ctx, &v1.Op{Request: &v1.Op_EndTurnCall{EndTurnCall: end}})
	}
	return result
}

// unmade records a call of a turn that was refused or withheld.
func (o *outcomes) unmade(call TurnCall, err error) {
	switch {
	case call.Effect != nil:
		o.performed(call.Effect, Performed{}, err, nil)
	case call.Cancel != "":
		o.cancelled(call.Cancel, err)
	}
}
