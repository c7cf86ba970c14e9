package client_test

import (
	"context"

	"intentledger/client"
)

func aBatchThatIsPricedItemByItemKeepsToItsBudget(tr *trip) {
	_, err := tr.client.SetTask(tr.ctx, tr.task, client.TaskSettings{Budgets: map[string]int64{"trip": 500}})
	must(tr, err)
	nights := tr.nights(2)
	nights[0].Budget, nights[1].Budget = "trip", "trip"
	results, err := tr.begin(tr.step("hotel")).PerformAll(tr.ctx, client.Batch{Effects: nights, Call: func(ctx context.Context, items []*client.Item) error {
		for i, item := range items {
			_ = item.Charged([]int64{200, 900}[i]) // ReadToken has the same error.
			if receipt, err := tr.a.book(ctx, item.Grant); err != nil {
				item.Fail(client.Declined(err))
			} else {
				item.Done(receipt)
			}
		}
		return nil
	}})
	must(tr, err)
	must(tr, results[0].Err)
	wantErr(tr, results[1].Err, client.ErrOverBudget)
	tr.totals("lodging:200")
}
