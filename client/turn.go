package client

import (
	"cmp"
	"context"
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// TurnCall is one of the calls that a model asks for at once. Set exactly one field.
type TurnCall struct {
	Effect       *Effect
	Cancel, Keep string // A token.
}

// PerformTurn makes the calls that a model has asked for at once. Nothing is sent until every Before has
// passed, and the ledger has judged the whole turn. The calls then go one at a time, in the model's order
// except that an effect follows what it needs, and stop at the first that fails or is handed something
// else. The others are ErrWithheld. From then on the step counts as ByModel.
//
// An Effect of a turn cannot have both a Price and a Before, since its price may not be known in time.
func (a *Attempt) PerformTurn(ctx context.Context, calls ...TurnCall) ([]BatchResult, error) {
	a.outcomes.byModel.Store(true)
	results := make([]BatchResult, len(calls))
	order, err := a.judgeTurn(ctx, calls, results)
	if err != nil {
		for _, call := range calls {
			a.outcomes.unmade(call, err)
		}
		return nil, err
	}
	made := make([]bool, len(calls))
	for _, i := range order {
		results[i], made[i] = a.performTurnCall(ctx, calls[i]), true
		if results[i].Err != nil || results[i].Differs || results[i].GetDisputed() {
			break
		}
	}
	for i, call := range calls {
		if !made[i] {
			results[i].Err = cmp.Or(results[i].Err, ErrWithheld)
			a.outcomes.unmade(call, results[i].Err)
		}
	}
	return results, nil
}

// judgeTurn returns the order in which to make the calls, and gives those that are refused their errors.
func (a *Attempt) judgeTurn(ctx context.Context, calls []TurnCall, results []BatchResult) (order []int, err error) {
	f, err := a.enter(ctx)
	if err != nil {
		return nil, err
	}
	defer a.leave(f)
	defer func() { a.told(err) }()
	asked := make([]*v1.TurnCall, len(calls))
	for i, call := range calls {
		asked[i] = &v1.TurnCall{Cancel: call.Cancel, Keep: call.Keep}
		if e := call.Effect; e != nil {
			if err := e.validate(); err != nil {
				return nil, err
			}
			if e.Price != nil && e.Before != nil {
				return nil, invalidf("call %d has a Price and a Before: make it after the turn, with Perform", i)
			}
			asked[i].Claim, asked[i].Unpriced = a.claimRequest(f, "turn", e), e.Price != nil
		}
	}
	if err := a.adoptInherited(f.ctx); err != nil {
		return nil, err
	}
	for i, call := range calls {
		if e := call.Effect; e != nil {
			if results[i].Err = approve(f.ctx, e.Before); results[i].Err != nil {
				return nil, nil //nolint:nilerr // It is that call's result.
			}
		}
	}
	res, err := a.patiently(f.ctx, func(ctx context.Context, waitMs uint32) (*v1.Result, error) {
		req := &v1.CheckTurnRequest{Attempt: a.ref, Calls: asked, WaitMs: waitMs, Seen: f.seen}
		return a.do(ctx, &v1.Op{Request: &v1.Op_CheckTurn{CheckTurn: req}})
	})
	verdicts := res.GetCheckTurn().GetVerdicts()
	for i, verdict := range verdicts {
		if verdict.Code != 0 {
			results[i].Err = a.step.explain(errorOf(&v1.Error{Code: verdict.Code, Message: verdict.Message, Refusal: verdict.Refusal}))
			a.told(results[i].Err)
		} else if res.GetCheckTurn().Passes || verdict.Answer.GetDiffers() { // That one is only handed over.
			order = append(order, i)
		}
	}
	slices.SortStableFunc(order, func(i, j int) int { return cmp.Compare(verdicts[i].Wave, verdicts[j].Wave) })
	return order, err
}

func (a *Attempt) performTurnCall(ctx context.Context, call TurnCall) (result BatchResult) {
	switch {
	case call.Cancel != "":
		result.Claim, result.Err = a.Cancel(ctx, call.Cancel)
	case call.Keep != "":
		result.Claim, result.Err = a.Keep(ctx, call.Keep)
	default:
		e := *call.Effect
		e.Before, e.Finish = nil, nil // It has been approved, and other calls may follow.
		result.Performed, result.Err = a.Perform(ctx, e)
	}
	return result
}

// unmade records a call of a turn that was refused or withheld.
func (o *outcomes) unmade(call TurnCall, err error) {
	switch {
	case call.Effect != nil:
		o.performed(call.Effect, Performed{}, err)
	case call.Cancel != "":
		o.cancelled(call.Cancel, err)
	}
}
