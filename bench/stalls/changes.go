package main

// The cases in which the effects of one task are changed very often, or depend on very many others.

import (
	"context"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
)

// bookStep runs a step of one effect, and returns its token.
func bookStep(ctx context.Context, r *rig, i int, step string, req *v1.ClaimRequest, receipt []byte) (string, error) {
	h, err := hold(ctx, r.client(i), trip, step, req)
	if err != nil {
		return "", err
	}
	commit := &v1.CommitRequest{Attempt: h.ref, Token: h.token, Receipt: receipt, Finish: true}
	_, err = h.ledger.Do(ctx, &v1.Op{Request: &v1.Op_Commit{Commit: commit}})
	return h.token, err
}

// amendments amends each of n effects as often as is allowed.
func amendments(receiptBytes int) func(context.Context, *rig, int) (work, error) {
	return func(_ context.Context, r *rig, n int) (work, error) {
		receipt := randomBytes(receiptBytes)
		amend := func(ctx context.Context, i int) error {
			var follows *v1.Follows
			for turn := range limits.MaxAmendments + 1 {
				req := &v1.ClaimRequest{Intent: slot(name("guest", i)), Amount: int64(1 + turn), Follows: follows}
				if follows == nil {
					req.Terms = &v1.Terms{Purpose: v1.Purpose_PURPOSE_BOOK, Currency: "usd"}
				}
				token, err := bookStep(ctx, r, i, name(name("change", i), turn), req, receipt)
				if err != nil {
					return err
				}
				follows = &v1.Follows{Token: token, How: v1.Succession_SUCCESSION_AMEND}
			}
			return nil
		}
		return timed(func(ctx context.Context) error { return each(ctx, n, n, amend) }), nil
	}
}

func manyNeeds(ctx context.Context, r *rig, n int) (work, error) {
	const callers = 100
	needs := make([]*v1.Need, limits.MaxNeeds)
	err := each(ctx, len(needs), gently, func(ctx context.Context, i int) error {
		token, err := bookStep(ctx, r, i, name("agent", i), &v1.ClaimRequest{Intent: slot(name("guest", i))}, randomBytes(256))
		needs[i] = &v1.Need{Token: token}
		return err
	})
	pay := func(ctx context.Context, i int) error {
		_, err := bookStep(ctx, r, i, name("payer", i), &v1.ClaimRequest{Intent: slot(name("bill", i)), Needs: needs}, nil)
		return err
	}
	return timed(func(ctx context.Context) error { return each(ctx, n, callers, pay) }), err
}

// afterChanges has sub-agents finish whose steps began before all the changes.
func afterChanges(ctx context.Context, r *rig, n int) (work, error) {
	claims, err := r.holdMany(ctx, trip, n)
	if err != nil {
		return nil, err
	}
	// A report that an effect has ended is a change, and unlike a cancel needs no chore.
	err = each(ctx, n, gently, func(ctx context.Context, i int) error {
		token, err := bookStep(ctx, r, i, name("lapsed", i), &v1.ClaimRequest{Intent: slot(name("lapsed", i))}, nil)
		if err == nil {
			report := &v1.ReportRequest{Task: trip, Token: token, Outcome: v1.Report_REPORT_ENDED}
			_, err = r.client(i).Do(ctx, &v1.Op{Request: &v1.Op_Report{Report: report}})
		}
		return err
	})
	finish := func(ctx context.Context, i int) error {
		commit := &v1.CommitRequest{Attempt: claims[i].ref, Token: claims[i].token, Finish: true}
		_, err := claims[i].ledger.Do(ctx, &v1.Op{Request: &v1.Op_Commit{Commit: commit}})
		return err
	}
	return timed(func(ctx context.Context) error { return each(ctx, n, gently, finish) }), err
}
