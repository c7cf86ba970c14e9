package firm

import (
	"context"
	"errors"

	"intentledger/client"
	"intentledger/internal/rigs/audit"
	"intentledger/internal/rigs/wayfarer/report"
	"intentledger/internal/rigs/wayfarer/workload"
)

// A loop is a step of plain code. Each attempt asks for the same items in order, catches a failure and goes on, and never
// looks at what it has inherited. So only the ledger keeps it from finishing without an item.
type loop struct {
	declined  int  // The item that is declined in the step's first delivery, or -1.
	rollsBack bool // That delivery undoes what it has booked, and gives up.
}

// errGaveUp ends an attempt whose step is to be retried.
var errGaveUp = errors.New("the loop has given up")

// drawLoop returns nil for a step that is no loop.
func (s *step) drawLoop() *loop {
	shape := s.trip.shape
	if s.closing != nil || shape.Loop+shape.Rollback == 0 {
		return nil
	}
	d, items := s.dice.Fork(forLoop), len(s.trip.Agents[s.id.Agent][s.id.Index])
	declines, l := d.Chance(shape.Loop), &loop{declined: -1, rollsBack: d.Chance(shape.Rollback)}
	if items == 0 || !declines && !l.rollsBack {
		return nil
	}
	if declines {
		l.declined = d.Between(0, items-1)
	}
	return l
}

func (a *attempt) runLoop(ctx context.Context) error {
	var booked []*client.Claim
	for i := range a.wants {
		item, err := a.makeItem(ctx, i)
		if err == nil {
			booked = append(booked, item)
		} else if !errors.Is(err, client.ErrNotPerformed) {
			return err
		}
	}
	if a.loop.rollsBack && a.delivery.first() {
		return a.rollBack(ctx, booked)
	}
	err := a.finish(ctx)
	if errors.Is(err, client.ErrUnmet) && len(booked) < len(a.wants) {
		return errGaveUp
	}
	return err
}

func (a *attempt) makeItem(ctx context.Context, index int) (*client.Claim, error) {
	var sample report.Sample
	defer func() { a.samples = append(a.samples, sample) }()
	effect := a.effect(order{Want: a.wants[index]}, &spot{want: index}, &sample)
	effect.InLoop = true
	if index == a.loop.declined && a.delivery.first() {
		effect.Call = func(context.Context, *client.Grant) ([]byte, error) { return nil, client.Declined(nil) }
	}
	for {
		performed, err := a.perform(ctx, effect, &sample)
		if err == nil {
			return performed.Claim, a.pass(workload.AfterCommit, spot{want: index})
		} else if !errors.Is(err, client.ErrUnresolved) || a.behind != "" {
			return nil, err
		}
	}
}

// rollBack may crash between two items, so that the retry finds only some of them undone.
func (a *attempt) rollBack(ctx context.Context, booked []*client.Claim) error {
	for i, item := range booked {
		if err := a.resolve(ctx, a.sdk.Rollback, item); err != nil {
			return err
		}
		if err := a.pass(workload.InRecovery, spot{want: i}); err != nil {
			return err
		}
	}
	return errGaveUp
}

// relyOnItems has the audit hold a loop that is done to all of its items.
func (a *attempt) relyOnItems() {
	for _, w := range a.wants {
		a.record(audit.Event{What: audit.Relied, Intent: w.Intent})
	}
}
