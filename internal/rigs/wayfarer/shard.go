package wayfarer

import (
	"context"
	"fmt"
	"time"

	"intentledger/internal/rigs/wayfarer/dice"
	"intentledger/internal/rigs/wayfarer/report"
	"intentledger/internal/rigs/wayfarer/workload"
)

// shareOf is a generator's part of a workload. Shards have no task or provider in common,
// so each one's audit is complete by itself.
func shareOf(whole *workload.Workload, s report.Shard) *workload.Workload {
	if s.Of == 0 {
		return whole
	}
	w := whole.Scaled(1 / float64(s.Of))
	w.Seed = uint64(dice.Dice(whole.Seed).Fork(uint64(s.Index)))
	w.Workers = max(1, (whole.Workers+s.Index)/s.Of)
	if whole.ChoreWorkers > 0 {
		w.ChoreWorkers = max(1, (whole.ChoreWorkers+s.Index)/s.Of)
	}
	for i, e := range whole.Events {
		w.Events[i].Count = (e.Count + s.Index) / s.Of // These add up to Count.
	}
	return w
}

// awaitStart holds the generators of one run to the same clock.
func (r *run) awaitStart(ctx context.Context) (err error) {
	if r.connected != nil {
		r.StartAt, err = r.connected()
	}
	if r.StartAt.IsZero() || err != nil {
		return err
	}
	r.report.StartedAt = r.StartAt
	wait := time.Until(r.StartAt)
	if wait < 0 && r.connected == nil {
		return fmt.Errorf("the generator was ready %v after the time to start", -wait.Round(time.Millisecond))
	}
	select {
	case <-time.After(wait):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
