package firm

import (
	"context"
	"errors"
	"slices"
	"time"

	"intentledger/client"
	"intentledger/internal/rigs/audit"
	"intentledger/internal/rigs/wayfarer/plan"
	"intentledger/internal/rigs/wayfarer/report"
	"intentledger/internal/rigs/wayfarer/workload"
)

// The decisions of a change.
const (
	bookingKey  = "booking"  // the intent that it changes
	rechargeKey = "recharge" // it has begun to put the charge right
)

// The spots of a closing step's kinds of call.
const (
	changeSpot = iota
	chargeSpot
	refundSpot
)

// closeTrip is the work of a payment or a change. A change looks at the charge only when the ledger
// says that it must, so a ledger that forgets to leaves wrong money.
func (a *attempt) closeTrip(ctx context.Context) error {
	if a.closing.Change != plan.NoChange {
		if err := a.change(ctx); err != nil {
			return err
		}
	}
	if a.closing.Refund > 0 {
		if err := a.refund(ctx); err != nil {
			return err
		}
	}
	_, recharging := a.sdk.Decision(rechargeKey)
	for charging, at := a.closing.Pays || recharging, (spot{want: chargeSpot}); ; charging = true {
		if charging {
			if err := a.charge(ctx, &at); err != nil {
				return err
			}
		}
		err := a.finish(ctx)
		if !errors.Is(err, client.ErrUnfounded) {
			return err
		}
		a.f.counts.unfounded.Add(1)
		a.record(audit.Event{What: audit.Unfounded})
		// Once the old charge is cancelled nothing is unfounded, so only this tells a retry to make the new one.
		if _, err := a.sdk.Decide(ctx, rechargeKey, []byte("yes")); err != nil {
			return err
		}
	}
}

// change swaps, amends or cancels one booking. Retries keep to the same one.
func (a *attempt) change(ctx context.Context) error {
	b, err := a.readBill(ctx)
	if err != nil || len(b.bookings) == 0 {
		return err
	}
	name := func(c *client.Claim) string { return intentOf(c.Intent).String() }
	chosen, err := a.sdk.Decide(ctx, bookingKey, []byte(name(b.bookings[a.closing.Pick%len(b.bookings)])))
	if err != nil {
		return err
	}
	i := slices.IndexFunc(b.bookings, func(c *client.Claim) bool { return name(c) == string(chosen) })
	if i < 0 { // An earlier attempt has cancelled it.
		return nil
	}
	base := b.bookings[i]
	if base.Step == a.step.id.String() && !a.closing.Booking.Rebook {
		return nil
	}
	at := spot{want: changeSpot}
	if a.closing.Change == plan.Cancel {
		if err := a.resolve(ctx, a.sdk.Cancel, base); err != nil {
			return err
		}
		return a.pass(workload.AfterCommit, at)
	}
	o, follow := swapOf(base, a.closing.Booking), func(e *client.Effect) { e.Replaces, e.IfDiffers = base.Token, client.Swap }
	if a.closing.Change == plan.Amend {
		o, follow = a.f.amendmentOf(base, a.closing.Booking), func(e *client.Effect) { e.Amends = base.Token }
	}
	for {
		err := a.tryOrder(ctx, o, &at, follow)
		if errors.Is(err, client.ErrOverBudget) {
			a.f.counts.overBudget.Add(1)
			return nil
		}
		if !errors.Is(err, client.ErrNotPerformed) && !errors.Is(err, client.ErrUnresolved) {
			return err
		}
	}
}

// charge leaves the trip with one charge that needs its bookings, for their sum.
func (a *attempt) charge(ctx context.Context, at *spot) error {
	for {
		b, err := a.readBill(ctx)
		if err != nil {
			return err
		}
		done := true
		if b.total > 0 {
			done, err = a.pay(ctx, b, at)
		} else if b.charge != nil {
			err = a.resolve(ctx, a.sdk.Cancel, b.charge)
		}
		if overtaken(err) {
			time.Sleep(billPoll)
		} else if done || err != nil {
			return err
		}
	}
}

// overtaken is true of the errors that mean that the trip is no longer as it was read.
func overtaken(err error) bool {
	return slices.ContainsFunc([]error{
		client.ErrNotPerformed, client.ErrUnmet, client.ErrConflict, client.ErrDiffers, client.ErrUnresolved, client.ErrDrift, client.ErrStale,
	}, func(target error) bool { return errors.Is(err, target) })
}

func (a *attempt) keepCharge(ctx context.Context, charge *client.Claim, needs []*client.Need) error {
	return a.resolve(ctx, func(ctx context.Context, token string) (*client.Claim, error) {
		return a.sdk.KeepOn(ctx, token, needs...)
	}, charge)
}

// tryOrder makes one try at an effect, after relate has said what that needs and follows.
func (a *attempt) tryOrder(ctx context.Context, o order, at *spot, relate func(*client.Effect)) error {
	if !a.delivery.first() {
		a.record(audit.Event{What: audit.Wanted, Provider: o.Provider, Intent: o.Intent, Amount: o.Amount})
	}
	var sample report.Sample
	this, effect := *at, a.effect(o, at, &sample)
	effect.IfDiffers = client.Refuse
	relate(&effect)
	_, err := a.perform(ctx, effect, &sample)
	if errors.Is(err, client.ErrNotPerformed) {
		a.backOff(this, err, &sample)
	}
	a.samples = append(a.samples, sample)
	if err != nil {
		return err
	}
	return a.pass(workload.AfterCommit, this)
}
