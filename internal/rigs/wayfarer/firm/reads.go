package firm

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/rigs/audit"
	"intentledger/internal/rigs/wayfarer/dice"
	"intentledger/internal/rigs/wayfarer/report"
)

type endedTasks struct {
	mu      sync.Mutex
	numbers []uint32
}

func (e *endedTasks) add(number uint32) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.numbers = append(e.numbers, number)
}

func (e *endedTasks) pick(d *dice.Dice) (number uint32, ok bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.numbers) == 0 {
		return 0, false
	}
	return e.numbers[d.Between(0, len(e.numbers)-1)], true
}

// startReads sets off the reads that follow a finished step.
func (f *Firm) startReads(s *step, due time.Duration) {
	d, t := s.dice.Fork(forReads), s.trip.task
	own, old := d.Poisson(s.trip.shape.Reads), d.Poisson(s.trip.shape.OldReads)
	for i := range own + old {
		reader := f.readers[d.Between(0, len(f.readers)-1)]
		if i < own {
			f.hold(t, due, func() { f.read(reader, t.number, due) })
		} else if number, ok := f.ended.pick(&d); ok {
			f.at(due, func() { f.read(reader, number, due) })
		}
	}
}

func (f *Firm) read(reader *client.Client, task uint32, due time.Duration) {
	since := f.Now()
	list, err := f.list(context.Background(), reader, task, nil)
	switch now := f.Now(); {
	case f.stopped.Load():
		f.Meter.Read(due, report.Forever)
	case err != nil:
		f.Meter.Read(due, report.Forever)
		f.surprise(fmt.Errorf("read %s: %w", f.taskName(task), err))
	default:
		f.Meter.Read(due, now-due)
		f.audit.Read(task, since, now, list)
	}
}

// list reads all of a task's effects, and keeps only what the audit needs of each page.
// progress, if set, is called after each.
func (f *Firm) list(ctx context.Context, c *client.Client, task uint32, progress func()) ([]audit.Entry, error) {
	var list []audit.Entry
	for name := f.taskName(task); ; {
		res, err := c.Do(ctx, &v1.Op{Request: &v1.Op_ListEffects{ListEffects: &v1.ListEffectsRequest{Task: name, AfterSeq: uint64(len(list))}}})
		if err != nil {
			return nil, err
		}
		page := res.GetListEffects()
		for _, e := range page.GetEffects() {
			if f.w.Gateways > 0 {
				unwrap(e.Claim)
			}
			list = append(list, entryOf(e, name, uint64(len(list)+1)))
		}
		if progress != nil {
			progress()
		}
		if !page.GetMore() {
			return list, nil
		} else if len(page.Effects) == 0 {
			return nil, errors.New("an empty page says that there is more")
		}
	}
}

// entryOf gives an effect that is out of place no sum, so that it matches no booking.
func entryOf(e *v1.Effect, task string, seq uint64) audit.Entry {
	c := e.GetClaim()
	entry := audit.Entry{Token: audit.TokenOf(c.GetToken())}
	switch {
	case e.Seq != seq || c.GetTask() != task:
	case stateOf(c) == audit.Compensated:
		entry.Compensation = true
	case stateOf(c) == audit.Amended, stateOf(c) == audit.Cancelling:
		entry.GaveWay = stateOf(c)
	case stateOf(c) == audit.Committed && c.Assumed:
		entry.Epoch, entry.Assumed = c.CommitEpoch, intentOf(c.Intent)
	case stateOf(c) == audit.Committed:
		entry.Epoch, entry.Sum = c.CommitEpoch, sum(c.Provider, intentOf(c.Intent), c.Amount, c.Request, c.Receipt)
	}
	return entry
}
