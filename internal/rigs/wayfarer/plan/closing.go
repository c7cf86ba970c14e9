package plan

import (
	"slices"

	"intentledger/internal/rigs/audit"
	"intentledger/internal/rigs/wayfarer/dice"
	"intentledger/internal/rigs/wayfarer/workload"
)

// Change is what a step does to one of its trip's bookings.
type Change int

// The changes.
const (
	NoChange Change = iota
	Swap
	Amend
	Cancel
)

// Closing is a step that works on what the trip's agents have booked: its payment, its change or its refund.
type Closing struct {
	Pays   bool
	Change Change
	// Pick, modulo the number of bookings, is the one to change.
	Pick int
	// Booking is the changed booking, but for its intent. With Rebook, an earlier attempt's change
	// is changed again.
	Booking Want
	// Charge is a new charge, but for its amount.
	Charge Want
	// AmendsCharge: a wrong charge is corrected by an addition if it is final. Otherwise it is replaced.
	AmendsCharge bool
	// Margin, if above 0, has a first payment hold that much more than its sum, capture the sum, and release the rest.
	Margin int64
	// Refund is what the step gives back, or 0. All of a trip's refunds are one, under one key.
	Refund int64
}

func (p *Planner) closing(number uint32, shape *workload.Shape) (steps []Closing) {
	d := p.seed.Fork(forClosing, uint64(number))
	pays, changes := d.Chance(shape.Pay), d.Chance(shape.Change)
	if pays {
		steps = append(steps, Closing{Pays: true, Charge: p.want(shape, audit.Charge, &d), AmendsCharge: d.Chance(0.5)})
	}
	if changes {
		steps = append(steps, Closing{
			Change: drawChange(&d), Pick: d.Between(0, shape.MostEffects()), Booking: p.want(shape, audit.Intent{}, &d),
			Charge: p.want(shape, audit.Charge, &d), AmendsCharge: d.Chance(0.5),
		})
	}
	if pays && shape.Hold+shape.Refund > 0 {
		return withHoldAndRefund(steps, shape, d.Fork(forPurposes))
	}
	return steps
}

// forPurposes keeps those draws apart, so that a workload without them is the same run as before they existed.
const forPurposes = 1

// withHoldAndRefund may turn a payment into a hold, and add two steps that each ask for the same refund.
func withHoldAndRefund(steps []Closing, shape *workload.Shape, d dice.Dice) []Closing {
	holds, refunds := d.Chance(shape.Hold), d.Chance(shape.Refund)
	if holds {
		steps[0].Margin = int64(d.Between(1, 100))
	}
	if refunds {
		refund := Closing{Refund: int64(d.Between(1, 20)), Charge: steps[0].Charge}
		for range 2 {
			steps = slices.Insert(steps, d.Between(1, len(steps)), refund)
		}
	}
	return steps
}

func drawChange(d *dice.Dice) Change { return Change(d.Between(int(Swap), int(Cancel))) }

// DivergeClosing returns what a later attempt at a closing step wants instead of the first plan.
func (p *Planner) DivergeClosing(c Closing, d dice.Dice) Closing {
	p.reconsider(&c.Charge, &d)
	c.AmendsCharge = d.Chance(0.5)
	if c.Pays || c.Refund > 0 {
		return c
	}
	p.reconsider(&c.Booking, &d)
	c.Booking.Rebook = d.Chance(p.w.Diverge.Rebook)
	if c.Booking.Rebook {
		c.Change = drawChange(&d)
	}
	if d.Chance(p.w.Diverge.Drop) {
		c.Change = NoChange
	}
	return c
}
