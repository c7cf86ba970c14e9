package client

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

// NotReplaced is Perform's error when it has cancelled an effect in order to replace it, and
// then failed. The old effect is gone. Err says what became of the new one.
type NotReplaced struct {
	Cancelled *Claim
	Err       error
}

func (e *NotReplaced) Error() string {
	return fmt.Sprintf("%q at %q (token %s) was cancelled, and then its replacement failed: %v",
		e.Cancelled.GetIntent().GetKind(), e.Cancelled.Provider, e.Cancelled.Token, e.Err)
}

func (e *NotReplaced) Unwrap() error { return e.Err }

// judgeReplacement returns the refusal that e would get once held is cancelled, as far as that can
// be foreseen. The ledger has already judged e's fields and provider, and the gate. A cancellation
// fee, or another step's claim, can still take the room in the budget.
func (a *Attempt) judgeReplacement(ctx context.Context, e *Effect, held *Claim) error {
	owed := a.inheritedWhere(func(in inheritance) bool {
		return in.open() && !in.accounted && in.claim.Intent.GetKind() == held.Intent.GetKind()
	})
	if len(owed) > 0 {
		return refusef(v1.Reason_REASON_DRIFT, owed,
			"DRIFT: an earlier attempt's effect %s must be kept or cancelled first; nothing was cancelled", owed[0].Token)
	}
	if e.Budget == "" {
		return nil
	}
	res, err := a.do(ctx, &v1.Op{Request: &v1.Op_GetTask{GetTask: &v1.GetTaskRequest{Task: a.ref.Task}}})
	if err != nil {
		return err
	}
	budgets := res.GetGetTask().GetBudgets()
	i := slices.IndexFunc(budgets, func(b *v1.Budget) bool { return b.Name == e.Budget })
	if i < 0 {
		return errorf(connect.CodeNotFound, "the task has no budget %q; nothing was cancelled", e.Budget)
	}
	spent := budgets[i].Spent
	if held.Budget == e.Budget {
		spent = max(spent-held.Amount, 0)
	}
	// In this order, no step overflows.
	left := max(budgets[i].Limit-spent, 0) - budgets[i].Reserved
	overspent := spent > budgets[i].Limit
	if overspent || e.Amount > left {
		return refusef(v1.Reason_REASON_OVER_BUDGET, nil,
			"OVER_BUDGET: %d does not fit budget %q, which would have %d left without the effect to be replaced; nothing was cancelled",
			e.Amount, e.Budget, max(left, 0))
	}
	return nil
}
