package main

// The cases in which some tasks take the memory that new ones need.

import (
	"context"
	"errors"
	"fmt"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

// hugeReaders reads a task that is bigger than a partition's whole cache, from end to end.
func hugeReaders(ctx context.Context, r *rig, n int) (work, error) {
	const readers, readFor = 4, 10 * time.Second
	err := each(ctx, n/2, gently, func(ctx context.Context, i int) error { return bookAndPay(ctx, r.client(i), i) })
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context) (string, error) {
		pages, err := repeat(ctx, readers, readFor, func(ctx context.Context, i int) error {
			page := &v1.ListEffectsRequest{Task: trip, AfterSeq: uint64(i * fullPage % n)}
			_, err := r.client(i).Do(ctx, &v1.Op{Request: &v1.Op_ListEffects{ListEffects: page}})
			return err
		})
		return fmt.Sprintf("%.0f pages/s", float64(pages)/readFor.Seconds()), err
	}, r.restartAll(ctx)
}

// bookAndPay gives the trip a step of two effects, of which the second needs the first.
func bookAndPay(ctx context.Context, ledger *client.Client, i int) error {
	step := name("agent", i)
	booking, err := hold(ctx, ledger, trip, step, &v1.ClaimRequest{Intent: slot(step)})
	if err != nil {
		return err
	}
	if err := booking.commitWith(ctx, &v1.CommitRequest{}); err != nil {
		return err
	}
	payment := held{attempt: booking.attempt}
	claim := &v1.ClaimRequest{Intent: &v1.Intent{Kind: "payment", Subject: step}, Needs: []*v1.Need{{Token: booking.token}}}
	claim.Terms = &v1.Terms{Purpose: v1.Purpose_PURPOSE_CHARGE, Currency: "usd"}
	if payment.token, err = payment.claim(ctx, claim); err != nil {
		return err
	}
	return payment.commitWith(ctx, &v1.CommitRequest{Finish: true})
}

// pendingEffects leaves effects that their provider has only accepted, which nobody confirms.
func pendingEffects(ctx context.Context, r *rig, n int) (work, error) {
	const newTasks = 10_000
	err := each(ctx, n, paced, func(ctx context.Context, i int) error {
		h, err := hold(ctx, r.client(i), name("pending", i), "book", &v1.ClaimRequest{Intent: slot("book")})
		if err != nil {
			return err
		}
		return h.commitWith(ctx, &v1.CommitRequest{Receipt: randomBytes(200), Pending: true, Finish: true})
	})
	return timed(func(ctx context.Context) error {
		err := each(ctx, newTasks, gently, r.bookTask)
		if r.peakMiB() > smallNodeMiB {
			err = errors.Join(err, fmt.Errorf("a node took over %d MiB", smallNodeMiB))
		}
		return err
	}), err
}

func (h held) commitWith(ctx context.Context, req *v1.CommitRequest) error {
	req.Attempt, req.Token = h.ref, h.token
	_, err := h.ledger.Do(ctx, &v1.Op{Request: &v1.Op_Commit{Commit: req}})
	return err
}
