package firm

import (
	"cmp"
	"errors"

	"intentledger/client"
	"intentledger/internal/rigs/wayfarer/report"
)

// isOneCall reports whether the attempt knows its one call from the start, as a queue's job does. It then neither thinks nor decides.
func (a *attempt) isOneCall() bool {
	d := a.step.dice.Fork(forOneCall)
	return len(a.wants) == 1 && a.loop == nil && d.Chance(a.step.trip.shape.OneCall)
}

func (a *attempt) beginOnce(step client.Step) (*client.Attempt, error) {
	if !a.isOneCall() {
		return a.worker.Begin(a, step)
	}
	sdk, err := a.worker.BeginWith(a, step, a.effect(order{Want: a.wants[0]}, new(spot), new(report.Sample)))
	if !errors.Is(err, client.ErrDiffers) {
		return sdk, err
	}
	// The step has finished with another choice than this delivery's. A plain Begin must say so.
	sdk, plainly := a.worker.Begin(a, step)
	return sdk, cmp.Or(plainly, err)
}
