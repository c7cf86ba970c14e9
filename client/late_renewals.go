package client

import (
	"context"
	"errors"
	"sync"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// lateRenewals batches the renewals of attempts whose grant came late. Grants are late in
// thousands, and just when a node can least afford a message for each.
type lateRenewals struct {
	mu        sync.Mutex
	gathering map[*node]*lateBatch // By the node that is tried first, or nil.
}

type lateBatch struct {
	attempts []*v1.Attempt // Under lateRenewals.mu while it gathers.
	done     chan struct{}

	// Set before done is closed.
	sent              time.Duration
	fenced, unreached map[ref]bool
	err               error
}

// renewNow renews one lease, which was last confirmed at the given time, and returns that time as it is afterwards.
func (c *Client) renewNow(ctx context.Context, attempt *v1.Attempt, confirmed time.Duration) (time.Duration, error) {
	batch := c.joinLateBatch(attempt)
	select {
	case <-batch.done:
	case <-ctx.Done():
		return confirmed, giveUp(ctx, context.Cause(ctx), nil, true)
	}
	switch {
	case batch.fenced[refOf(attempt)]:
		return confirmed, leaseLost(attempt)
	case batch.unreached[refOf(attempt)], errors.Is(batch.err, context.DeadlineExceeded):
		return confirmed, nil // The renewer goes on trying.
	case batch.err != nil:
		return confirmed, batch.err
	}
	return batch.sent, nil
}

func (c *Client) joinLateBatch(attempt *v1.Attempt) *lateBatch {
	c.late.mu.Lock()
	defer c.late.mu.Unlock()
	batch := c.late.gathering[c.first]
	if batch == nil || len(batch.attempts) == renewBatch {
		batch = &lateBatch{done: make(chan struct{})}
		c.late.gathering[c.first] = batch
		time.AfterFunc(renewTick, func() { c.sendLateBatch(batch) })
	}
	batch.attempts = append(batch.attempts, attempt)
	return batch
}

func (c *Client) sendLateBatch(batch *lateBatch) {
	defer close(batch.done)
	c.late.mu.Lock()
	if c.late.gathering[c.first] == batch {
		delete(c.late.gathering, c.first)
	}
	c.late.mu.Unlock()

	ctx, cancel := context.WithTimeout(c.open, renewTimeout)
	defer cancel()
	batch.sent = c.leases.now()
	res, err := c.Do(ctx, &v1.Op{Request: &v1.Op_Renew{Renew: &v1.RenewRequest{Attempts: batch.attempts}}})
	batch.fenced, batch.unreached, batch.err = refSet(res.GetRenew().GetFenced()), refSet(res.GetRenew().GetUnreached()), err
}
