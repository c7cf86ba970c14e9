package main

// The cases in which a leader must decide whose work goes on.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

func costly(ctx context.Context, r *rig, n int) (work, error) {
	const needed, lasting = 1000, 20 * time.Second
	needs := make([]*v1.Need, needed)
	err := each(ctx, needed, gently, func(ctx context.Context, i int) error {
		step := name("agent", i)
		h, err := hold(ctx, r.client(i), trip, step, &v1.ClaimRequest{Intent: slot(step)})
		if err != nil {
			return err
		}
		needs[i] = &v1.Need{Token: h.token}
		return errors.Join(h.commit(ctx, h.token), h.finish(ctx))
	})
	return func(ctx context.Context) (string, error) {
		done, err := repeat(ctx, n, lasting, func(ctx context.Context, i int) error {
			h, err := hold(ctx, r.client(i), trip, name("pay", i), &v1.ClaimRequest{Intent: &v1.Intent{Kind: "fee", Subject: name("fee", i)}, Needs: needs})
			if err != nil {
				return err
			}
			if err := h.fail(ctx, h.token, true); err != nil {
				return err
			}
			return h.release(ctx)
		})
		return fmt.Sprintf("%.0f claims/s", float64(done)/lasting.Seconds()), err
	}, err
}

func (a attempt) commit(ctx context.Context, token string) error {
	_, err := a.ledger.Do(ctx, &v1.Op{Request: &v1.Op_Commit{Commit: &v1.CommitRequest{Attempt: a.ref, Token: token}}})
	return err
}

func unknownTokens(ctx context.Context, r *rig, n int) (work, error) {
	const lasting, tokenLength = 5 * time.Second, 20
	return func(ctx context.Context) (string, error) {
		done, err := repeat(ctx, n, lasting, func(ctx context.Context, i int) error {
			token := rand.Text()[:tokenLength]
			report := &v1.ReportRequest{Token: token, Outcome: v1.Report_REPORT_CONFIRMED}
			_, err := r.client(i).Do(ctx, &v1.Op{Request: &v1.Op_Report{Report: report}})
			return expect(err, client.ErrNotFound)
		})
		return fmt.Sprintf("%.0f reports/s", float64(done)/lasting.Seconds()), err
	}, each(ctx, 100_000, paced, r.bookTask)
}

func growth(ctx context.Context, r *rig, n int) (work, error) {
	const lasting, commitWithin = 40 * time.Second, time.Second
	running := make([]held, n)
	err := each(ctx, n, paced, func(ctx context.Context, i int) (err error) {
		running[i], err = hold(ctx, r.client(i), name("task", i), "book", &v1.ClaimRequest{Intent: slot("book")})
		return err
	})
	value := randomBytes(1000)
	return func(ctx context.Context) (string, error) {
		decided, err := repeat(ctx, paced, lasting, func(ctx context.Context, i int) error {
			a := running[i%n]
			decide := &v1.DecideRequest{Attempt: a.ref, Decision: &v1.Decision{Key: rand.Text(), Value: value}}
			_, err := a.ledger.Do(ctx, &v1.Op{Request: &v1.Op_Decide{Decide: decide}})
			return err
		})
		began := time.Now()
		err = errors.Join(err, each(ctx, gently, gently, func(ctx context.Context, i int) error { return running[i].commit(ctx, running[i].token) }))
		err = errors.Join(err, within("a commit", time.Since(began), commitWithin), r.withinMemory(smallNodeMiB))
		return fmt.Sprintf("%d decisions", decided), err
	}, err
}

func (r *rig) withinMemory(mib float64) error {
	if r.peakMiB() > mib {
		return fmt.Errorf("a node took over %.0f MiB", mib)
	}
	return nil
}

// full begins attempts until none has been let in for a while. Their claims then fill the nodes further.
func full(ctx context.Context, r *rig, n int) (work, error) {
	const shedFor, finishWithin = 3 * time.Second, 15 * time.Second
	var (
		mu      sync.Mutex
		running []attempt
	)
	filling, stop := context.WithCancel(ctx)
	defer stop()
	idle := time.AfterFunc(shedFor, stop)
	defer idle.Stop()
	err := each(filling, n, gently, func(ctx context.Context, i int) error {
		a, err := begin(ctx, r.client(i), name("task", i), "book")
		if err != nil {
			return err
		}
		idle.Reset(shedFor)
		mu.Lock()
		defer mu.Unlock()
		running = append(running, a)
		return nil
	})
	if filling.Err() != nil && len(running) > 0 {
		err = ctx.Err()
	}
	request, filledTo := randomBytes(4000), r.peakMiB()
	return func(ctx context.Context) (string, error) {
		var finished atomic.Int64
		began := time.Now()
		err := each(ctx, len(running), len(running), func(ctx context.Context, i int) error {
			token, err := running[i].claim(ctx, &v1.ClaimRequest{Intent: slot("book"), Request: request})
			if err == nil {
				err = errors.Join(sleep(ctx, time.Second), running[i].commit(ctx, token), running[i].finish(ctx))
			}
			if err == nil {
				finished.Add(1)
			}
			return err
		})
		took := time.Since(began)
		figure := fmt.Sprintf("%d of %d attempts filled %.0f MiB and finished in %s", finished.Load(), len(running), filledTo, seconds(took))
		return figure, errors.Join(err, within("the time", took, finishWithin), r.withinMemory(leastNodeMiB))
	}, err
}
