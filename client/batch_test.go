package client_test

import (
	"context"

	"intentledger/client"
)

func aBatchThatIsPricedItemByItemKeepsToItsBudget(tr *trip) {
	_, err := tr.client.SetTask(tr.ctx, tr.task, client.TaskSettings{Budgets: map[string]int64{"trip": 600}})
	must(tr, err)
	nights := tr.nights(3)
	for i := range nights {
		nights[i].Budget = "trip"
	}
	results, err := tr.begin(tr.step("hotel")).PerformAll(tr.ctx, client.Batch{Effects: nights, Call: func(ctx context.Context, items []*client.Item) error {
		for i, item := range items {
			_ = item.Charged([]int64{900, 200, 900}[i]) // ReadToken has the same error.
			if receipt, err := tr.a.book(ctx, item.Grant); err != nil {
				item.Fail(err)
			} else {
				item.Done(receipt)
			}
		}
		return nil
	}})
	must(tr, err)
	wantErr(tr, results[0].Err, client.ErrOverBudget)
	must(tr, results[1].Err)
	wantErr(tr, results[2].Err, client.ErrOverBudget)
	equal(tr, "checks", tr.a.checks, 0)
	tr.totals("lodging:200")
}
