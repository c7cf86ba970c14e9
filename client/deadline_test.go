package client_test

import (
	"context"
	"time"

	"intentledger/client"
)

func aStepsDeadlineEndsAnAttempt(tr *trip) {
	for _, c := range []struct {
		ctx            context.Context
		deadline, want time.Duration
	}{
		{tr.Context(), 0, time.Hour},
		{within(tr, 3*time.Hour), 0, 3 * time.Hour},
		{tr.Context(), 5 * time.Hour, 5 * time.Hour},
		{tr.Context(), client.NoDeadline, 0},
	} {
		step := tr.step("wait")
		step.Deadline = c.deadline
		a, err := tr.client.Begin(c.ctx, step)
		must(tr, err)
		var left time.Duration
		if at, has := a.Context().Deadline(); has {
			left = time.Until(at).Round(time.Hour)
		}
		equal(tr, "the time left", left, c.want)
	}

	step := tr.step("hang")
	step.Deadline = 50 * time.Millisecond
	_, err := tr.client.Run(tr.Context(), step, func(ctx context.Context, _ *client.Attempt) ([]byte, error) {
		select {
		case <-ctx.Done():
		case <-tr.ctx.Done():
		}
		return nil, ctx.Err()
	})
	wantErr(tr, err, context.DeadlineExceeded)
	step.Deadline = -time.Second
	_, err = tr.client.Begin(tr.ctx, step)
	wantErr(tr, err, client.ErrInvalid)
}
