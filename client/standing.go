package client

import (
	"context"
	"math"

	v1 "intentledger/api/intentledger/v1"
)

// Standing is what is in force in a task, at one moment.
type Standing struct {
	// Effects were committed and still hold a slot. They are in the order of their commits.
	Effects []*v1.StandingEffect
	Totals  map[string]int64 // Of their actual amounts, by kind.
	// Uncommitted counts the claims that are under way or in doubt. Their effects may exist too.
	Uncommitted uint64
}

// Standing returns a task's effects as they are now. Use it, and not Effects, to add up money. The
// read is linearizable. A task of over 500 effects is read again if it changes meanwhile.
func (c *Client) Standing(ctx context.Context, task string) (*Standing, error) {
	for tries := 0; ; tries++ {
		all, oneMoment, err := c.readStanding(ctx, task)
		if err != nil || oneMoment {
			return all, err
		}
		_ = c.sleep(ctx, backoff(tries)) // The next request reports the cause.
	}
}

// readStanding reads every page once.
func (c *Client) readStanding(ctx context.Context, task string) (all *Standing, oneMoment bool, err error) {
	all, oneMoment = &Standing{Totals: map[string]int64{}}, true
	var last *v1.GetStandingResponse
	for last == nil || last.NextSeq != 0 {
		req := &v1.GetStandingRequest{Task: task, AfterSeq: last.GetNextSeq()}
		res, err := c.Do(ctx, &v1.Op{Request: &v1.Op_GetStanding{GetStanding: req}})
		if err != nil {
			return nil, false, err
		}
		page := res.GetGetStanding()
		oneMoment = oneMoment && (last == nil || last.Version == page.Version)
		all.Effects, all.Uncommitted = append(all.Effects, page.Effects...), page.Uncommitted
		for kind, total := range page.Totals {
			all.Totals[kind] += min(total, math.MaxInt64-all.Totals[kind])
		}
		last = page
	}
	return all, oneMoment, nil
}
