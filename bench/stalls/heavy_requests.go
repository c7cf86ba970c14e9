package main

// The cases in which each request costs a node many bytes or reads.

import (
	"context"
	"fmt"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

const mebibyte = 1 << 20

// fullPage is how many effects a ListEffects returns by default.
const fullPage = 1000

func listEffects(ctx context.Context, r *rig, n int) (work, error) {
	return timed(func(ctx context.Context) error { return each(ctx, n, n, r.listTrip) }), r.bookMany(ctx, trip, fullPage)
}

func (r *rig) listTrip(ctx context.Context, i int) error {
	res, err := r.client(i).Do(ctx, &v1.Op{Request: &v1.Op_ListEffects{ListEffects: &v1.ListEffectsRequest{Task: trip}}})
	page := res.GetListEffects()
	whole := len(page.GetEffects()) == fullPage
	cut := len(page.GetEffects()) > 0 && page.GetMore()
	if err == nil && !whole && !cut {
		err = fmt.Errorf("a list has %d effects", len(page.GetEffects()))
	}
	return err
}

// getTask reads the same tasks more often at greater sizes, since they already fill 4 GB of disk.
func getTask(ctx context.Context, r *rig, n int) (work, error) {
	const tasks, effects, receiptBytes, writers = 400, 100, 30_000, 32
	receipt := randomBytes(receiptBytes)
	err := each(ctx, tasks, writers, func(ctx context.Context, i int) error {
		ledger, task := r.client(i), name("task", i)
		settings := &v1.SetTaskRequest{Task: task, Budgets: map[string]int64{"travel": 1}}
		if _, err := ledger.Do(ctx, &v1.Op{Request: &v1.Op_SetTask{SetTask: settings}}); err != nil {
			return err
		}
		a, err := begin(ctx, ledger, task, "book")
		if err != nil {
			return err
		}
		err = each(ctx, effects, 4, func(ctx context.Context, e int) error { return a.perform(ctx, name("guest", e), receipt) })
		if err != nil {
			return err
		}
		return a.finish(ctx)
	})
	if err != nil {
		return nil, err
	}
	return timed(func(ctx context.Context) error {
		return each(ctx, n, n, func(ctx context.Context, i int) error {
			state, err := readTask(ctx, r.client(i), name("task", i%tasks))
			if err == nil && len(state.Budgets) != 1 {
				err = fmt.Errorf("a task has %d budgets", len(state.Budgets))
			}
			return err
		})
	}), r.restartAll(ctx)
}

func payloads(_ context.Context, r *rig, n int) (work, error) {
	const lasting = 5 * time.Second
	request := randomBytes(mebibyte)
	return func(ctx context.Context) (string, error) {
		done, err := repeat(ctx, n, lasting, func(ctx context.Context, i int) error {
			h, err := hold(ctx, r.client(i), name("task", i), "book", &v1.ClaimRequest{Intent: slot("book"), Request: request})
			if err != nil {
				return err
			}
			return h.fail(ctx, h.token, true)
		})
		return fmt.Sprintf("%.0f MiB/s", float64(done)/lasting.Seconds()), err
	}, nil
}
