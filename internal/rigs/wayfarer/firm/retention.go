package firm

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/rigs/audit"
	"intentledger/internal/tools/apiclient"
)

// shrinkPatience is how long the audit waits when no more tasks shrink.
const shrinkPatience = time.Minute

// auditRetention gives the namespace the shortest period, and sees what becomes of each task. It comes after
// the final reads, since a tombstone lists no effects.
func (f *Firm) auditRetention(ctx context.Context) error {
	if !f.Erase {
		return nil
	}
	api, err := apiclient.NewOfAny(ctx, f.ledger.Addrs, apiclient.Credentials{CAFile: f.ledger.CAFile, Key: f.ledger.Key})
	if err != nil {
		return err
	}
	defer api.Close()
	before := make([]audit.Remains, f.Tasks())
	if err := eachOf(len(before), func(i int) (err error) { before[i], err = f.remains(ctx, api, uint32(i)); return err }); err != nil {
		return err
	}
	if err := f.auditPeriod(ctx, api, before, v1.SpanUnit_SPAN_UNIT_NO_TIME); err != nil || f.w.Sharing.TripsPerTraveller == 0 {
		return err
	}
	return f.auditPeriod(ctx, api, before, v1.SpanUnit_SPAN_UNIT_MILLISECONDS) // The travellers' nights are then long past.
}

func (f *Firm) auditPeriod(ctx context.Context, api *apiclient.Client, before []audit.Remains, nights v1.SpanUnit) error {
	excludes := f.audit.HoldersOfEndlessSlots(nights != v1.SpanUnit_SPAN_UNIT_NO_TIME)
	remains := func(task int) (audit.Remains, error) {
		r, err := f.remains(ctx, api, uint32(task))
		r.Excludes = excludes[uint32(task)]
		return r, err
	}
	for i := range before {
		before[i].Excludes = excludes[uint32(i)]
	}
	retention := &v1.Retention{PeriodMs: 1, Spans: []*v1.KindUnit{{Kind: "lodging", Unit: nights}}}
	last, err := api.Review.GetRetention(ctx, &v1.GetRetentionRequest{})
	if err != nil {
		return fmt.Errorf("read the retention period: %w", err)
	}
	if _, err := api.Review.SetRetention(ctx, &v1.SetRetentionRequest{Retention: retention, Version: last.Version}); err != nil {
		return fmt.Errorf("set a retention period: %w", err)
	}
	var lastShrank atomic.Int64
	lastShrank.Store(int64(f.Now()))
	awaited := eachOf(len(before), func(i int) (err error) {
		for now := before[i]; now.MustShrink() && err == nil && f.Now()-time.Duration(lastShrank.Load()) < shrinkPatience; time.Sleep(drainPoll) {
			if now, err = remains(i); now.Shrunk {
				lastShrank.Store(int64(f.Now()))
				break
			}
		}
		return err
	})
	return errors.Join(awaited, eachOf(len(before), func(i int) error {
		after, err := remains(i)
		if err == nil {
			f.audit.JudgeErasure(uint32(i), before[i], after)
		}
		return err
	}))
}

// remains also tries to begin a step at a tombstone, as a late retry would.
func (f *Firm) remains(ctx context.Context, api *apiclient.Client, task uint32) (audit.Remains, error) {
	name := f.taskName(task)
	state, err := f.others.GetTask(ctx, name)
	r := audit.Remains{Shrunk: errors.Is(err, client.ErrTaskClosed)}
	if r.Shrunk {
		_, err = f.others.Do(ctx, &v1.Op{Request: &v1.Op_Begin{Begin: &v1.BeginRequest{Task: name, Step: "late", AttemptId: "late"}}})
		r.Begins, err = !errors.Is(err, client.ErrTaskClosed), nil
	}
	totals, describeErr := api.Review.DescribeTask(ctx, &v1.DescribeTaskRequest{Task: name})
	r.Busy = len(state.GetOpen()) > 0 || totals.GetLiveAttempts() > 0
	r.Known, r.Claims, r.Effects = totals.GetKnown(), totals.GetClaims(), totals.GetEffects()
	if !r.Shrunk && f.wholeTrips && err == nil {
		var entries []audit.MoneyEntry
		if entries, err = f.entries(ctx, task); errors.Is(err, client.ErrTaskClosed) {
			return f.remains(ctx, api, task)
		}
		for _, e := range entries {
			r.Held += e.Held
		}
	}
	return r, errors.Join(err, describeErr)
}
