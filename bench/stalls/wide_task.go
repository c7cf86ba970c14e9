package main

// The cases in which one task is very wide or very long.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

const trip = "trip"

func doubts(ctx context.Context, r *rig, n int) (work, error) {
	claims, err := r.holdMany(ctx, trip, n)
	if err != nil {
		return nil, err
	}
	err = each(ctx, n, gently, func(ctx context.Context, i int) error { return claims[i].release(ctx) })
	return timed(func(ctx context.Context) error {
		return each(ctx, n, n, func(ctx context.Context, i int) error {
			step := name("newcomer", i)
			_, err := hold(ctx, r.client(i), trip, step, &v1.ClaimRequest{Intent: slot(step)})
			return expect(err, client.ErrUnresolved)
		})
	}), err
}

func settleClosed(ctx context.Context, r *rig, n int) (work, error) {
	const mostFindings = 1000
	claims, err := r.holdMany(ctx, trip, n)
	batches := slices.Collect(slices.Chunk(claims, mostFindings))
	var settled atomic.Int64
	settle := func(ctx context.Context, i int) error {
		req := new(v1.SettleRequest)
		for _, h := range batches[i] {
			req.Findings = append(req.Findings, &v1.Finding{Task: trip, Token: h.token, Outcome: client.Barred, Manual: true, Note: "by phone"})
		}
		_, err := r.client(i).Do(ctx, &v1.Op{Request: &v1.Op_Settle{Settle: req}})
		if err == nil {
			settled.Add(int64(len(batches[i])))
		}
		return err
	}
	return func(ctx context.Context) (string, error) {
		began := time.Now()
		// The close puts every claim in doubt. A finding that came before that might be ignored.
		err := until(ctx, func() (bool, error) {
			closure, err := r.client(0).CloseTask(ctx, trip, client.Closing{})
			return closure.GetWaiting() == uint64(n), err
		})
		if err != nil {
			return "", err
		}
		closed := time.Now()
		err = each(ctx, len(batches), loadClients, settle)
		figure := fmt.Sprintf("closed in %s, settled %d in %s", seconds(closed.Sub(began)), settled.Load(), seconds(time.Since(closed)))
		if err != nil {
			return figure, err
		}
		if _, err := awaitSettled(ctx, r, client.Closing{}); err != nil {
			return figure, err
		}
		return figure + ", all done in " + seconds(time.Since(began)), nil
	}, err
}

func awaitSettled(ctx context.Context, r *rig, how client.Closing) (closure *v1.Closure, err error) {
	err = until(ctx, func() (bool, error) {
		closure, err = r.client(0).CloseTask(ctx, trip, how)
		return closure.GetSettled(), err
	})
	return closure, err
}

func cancelClose(ctx context.Context, r *rig, n int) (work, error) {
	// Cancels go one after another, so each costs a few writes. More means that they wait for a timer.
	const cancelLimit = 5 * time.Millisecond
	return func(ctx context.Context) (string, error) {
		if err := serve(ctx, r.clientOptions(), client.Provider{Cancel: answer(client.Cancelled)}); err != nil {
			return "", err
		}
		began := time.Now()
		closure, err := awaitSettled(ctx, r, client.Closing{Cancel: true, Note: "called off"})
		if err != nil {
			return "", err
		}
		if closure.Cancelled != uint64(n) {
			return "", fmt.Errorf("only %d effects were cancelled", closure.Cancelled)
		}
		took := time.Since(began)
		return fmt.Sprintf("%.0f cancels/s", float64(n)/took.Seconds()), within("the time for each", took/time.Duration(n), cancelLimit)
	}, r.bookMany(ctx, trip, n)
}

func lateClaims(ctx context.Context, r *rig, n int) (work, error) {
	a, err := begin(ctx, r.client(0), trip, "long")
	if err != nil {
		return nil, err
	}
	err = each(ctx, n, gently, func(ctx context.Context, i int) error { return a.perform(ctx, name("guest", i), nil) })
	if err != nil {
		return nil, err
	}
	if err := a.finish(ctx); err != nil {
		return nil, err
	}
	// The restart leaves the step only in the store.
	return timed(func(ctx context.Context) error {
		return each(ctx, n/100, n, func(ctx context.Context, i int) error {
			_, err := attempt{r.client(i), a.ref}.claim(ctx, &v1.ClaimRequest{Intent: slot(name("late", i))})
			return expect(err, client.ErrFenced)
		})
	}), r.restartAll(ctx)
}

func waiters(ctx context.Context, r *rig, n int) (work, error) {
	attempts := make([]attempt, n)
	err := each(ctx, n, gently, func(ctx context.Context, i int) (err error) {
		attempts[i], err = begin(ctx, r.client(i), trip, name("agent", i))
		return err
	})
	return timed(func(ctx context.Context) error {
		return each(ctx, n, n, func(ctx context.Context, i int) error {
			for {
				token, err := attempts[i].claim(ctx, &v1.ClaimRequest{Intent: slot("the suite"), WaitMs: longMs})
				if err == nil {
					return attempts[i].fail(ctx, token, true)
				}
				if !errors.Is(err, client.ErrConflict) { // A node may cut a wait short.
					return err
				}
			}
		})
	}), err
}
