package client_test

import (
	"context"
	"strconv"
	"time"

	"intentledger/client"
)

func (tr *trip) charge() client.Effect {
	e := tr.b.stay(3, 6)
	e.Intent, e.Purpose = &client.Intent{Kind: "payment"}, client.Charge
	return e
}

// The guard ends only once the charge has, so the charge either overtakes it or is refused.
func aChargeDoesNotOvertakeTheGuardOfTheHotelBesideIt(t *trip) {
	t.crash(t.step("hotel"), t.a.stay(3, 6), true)
	first := t.begin(t.step("hotel"))
	_, err := first.Inherited(t.ctx)
	must(t, err)
	step := t.step("hotel")
	step.Patience = time.Second
	a := t.begin(step)
	var chargeErr error
	hotel := t.b.stay(3, 6)
	hotel.Before = func(context.Context) error {
		_, chargeErr = a.Perform(t.ctx, t.charge())
		return nil
	}
	_, err = a.Perform(t.ctx, hotel)
	wantErr(t, err, client.ErrDiffers)
	wantErr(t, chargeErr, client.ErrDrift)
	equal(t, "calls", t.b.called(), 0)
}

func aGuardsOwnCallDoesNotWaitForIt(t *trip) {
	t.crash(t.step("hotel"), t.a.stay(3, 6), true)
	a := t.begin(t.step("hotel"))
	hotel, notice := t.a.stay(3, 6), t.charge()
	notice.Intent = &client.Intent{Kind: "notice"} // A payment would be refused while the hotel is owed.
	hotel.Before = func(ctx context.Context) error {
		_, err := a.Perform(ctx, notice)
		return err
	}
	equal(t, "existed", t.perform(a, hotel).Existed, true)
	equal(t, "calls", t.b.called(), 1)
}

func aHugeBatchIsInvalid(t *trip) {
	batch := client.Batch{Effects: make([]client.Effect, 50_000), Call: func(context.Context, []*client.Item) error { return nil }}
	for i := range batch.Effects {
		batch.Effects[i] = client.Effect{Intent: &client.Intent{Kind: "k", Subject: strconv.Itoa(i)}, Provider: "p", Request: []byte("one")}
	}
	_, err := t.begin(t.step("payroll")).PerformAll(t.ctx, batch)
	wantErr(t, err, client.ErrInvalid)
}

// The hotel's guard holds its place until the deposit has its answer, so the deposit either overtakes it or is refused.
func aDepositInAChargesGuardDoesNotOvertakeTheHotel(t *trip) { depositInAGuard(t, false) }

func norDoesOneInTheGuardOfARepeatedCharge(t *trip) { depositInAGuard(t, true) }

func depositInAGuard(t *trip, chargedBefore bool) {
	t.crash(t.step("hotel"), t.a.stay(3, 6), true)
	earlier := t.begin(t.step("hotel"))
	_, err := earlier.Inherited(t.ctx)
	must(t, err)
	if chargedBefore {
		t.perform(earlier, t.a.stay(3, 6))
		t.perform(earlier, t.charge())
	}
	calls := t.b.called()
	step := t.step("hotel")
	step.Patience = time.Second
	a := t.begin(step)
	var chargeErr error
	hotel, charge, deposit := t.b.stay(3, 6), t.charge(), t.charge()
	deposit.Intent = &client.Intent{Kind: "deposit"}
	charge.Before = func(ctx context.Context) error {
		_, err := a.Perform(ctx, deposit)
		return err
	}
	hotel.Before = func(context.Context) error {
		_, chargeErr = a.Perform(t.ctx, charge)
		return nil
	}
	_, err = a.Perform(t.ctx, hotel)
	wantErr(t, err, client.ErrDiffers)
	wantErr(t, chargeErr, client.ErrDrift)
	equal(t, "calls", t.b.called(), calls)
}
