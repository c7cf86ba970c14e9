package client_test

import (
	"context"
	"testing"

	"intentledger/client"
	"intentledger/internal/tools/localcluster/clustertest"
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

func TestAnItemThatFailsWithItsRefusedPriceLeavesTheOthersToGoOn(t *testing.T) {
	t.Parallel()
	tr := newTrip(t, client.Options{Addrs: clustertest.Start(t, 1).Addrs()})
	must(t, tr.client.SetProvider(tr.ctx, client.Provider{Name: tr.a.name, NeedsToken: true}))
	_, err := tr.client.SetTask(tr.ctx, tr.task, client.TaskSettings{Budgets: map[string]int64{"trip": 600}})
	must(t, err)
	nights := tr.nights(3)
	for i := range nights {
		nights[i].Budget = "trip"
	}
	results, err := tr.begin(tr.step("hotel")).PerformAll(tr.ctx, client.Batch{Effects: nights, Call: func(ctx context.Context, items []*client.Item) error {
		for i, item := range items {
			if err := item.Charged([]int64{900, 200, 900}[i]); err != nil {
				item.Fail(err)
			} else if receipt, err := tr.a.book(ctx, item.Grant); err == nil {
				item.Done(receipt)
			}
		}
		return nil
	}})
	must(t, err)
	wantErr(t, results[0].Err, client.ErrOverBudget)
	must(t, results[1].Err)
	equal(t, "checks", tr.a.checks, 0)
}
