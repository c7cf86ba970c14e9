package client_test

import "intentledger/client"

func oneGuestsCaptureDoesNotMakeAnothersGood(tr *trip) {
	a := tr.begin(tr.step("pay"))
	captureOf := func(guest string) client.Effect {
		e := tr.a.stay(1, 4)
		e.Intent, e.Purpose = &client.Intent{Kind: "payment", Subject: guest}, client.Hold
		e.Intent, e.Purpose, e.Of = &client.Intent{Kind: "payment"}, client.Capture, tr.perform(a, e).Token
		return e
	}
	ann, bob := captureOf("ann"), captureOf("bob")
	declined := ann
	declined.Call = soldOut
	_, err := a.Perform(tr.ctx, declined)
	wantErr(tr, err, client.ErrNotPerformed)
	tr.perform(a, bob)
	wantErr(tr, a.Finish(tr.ctx, nil), client.ErrUnmet)
	tr.perform(a, ann)
	must(tr, a.Finish(tr.ctx, nil))
}

func aHoldDoesNotMakeADeclinedChargeGood(tr *trip) {
	a, e := tr.begin(tr.step("pay")), tr.a.stay(1, 4)
	e.Intent, e.Purpose = &client.Intent{Kind: "payment"}, client.Hold
	charge := e
	charge.Purpose, charge.Call = client.Charge, soldOut
	_, err := a.Perform(tr.ctx, charge)
	wantErr(tr, err, client.ErrNotPerformed)
	tr.perform(a, e)
	wantErr(tr, a.Finish(tr.ctx, nil), client.ErrUnmet)
}

func aRepeatedChargeMakesNoRefusedRefundGood(tr *trip) {
	a, charge := tr.begin(tr.step("pay")), tr.a.stay(1, 4)
	charge.Intent, charge.Purpose, charge.Amount = &client.Intent{Kind: "payment"}, client.Charge, 300
	refund := charge
	refund.Purpose, refund.Key, refund.Amount = client.Refund, "too much", 400
	tr.perform(a, charge)
	_, err := a.Perform(tr.ctx, refund)
	wantErr(tr, err, client.ErrConflict)
	tr.perform(a, charge)
	wantErr(tr, a.Finish(tr.ctx, nil), client.ErrUnmet)
	refund.Amount = 40
	another := refund
	another.Key = "the next of a loop"
	tr.perform(a, another)
	wantErr(tr, a.Finish(tr.ctx, nil), client.ErrUnmet)
	tr.perform(a, refund)
	must(tr, a.Finish(tr.ctx, nil))
}

func theNextRefundMakesNoSecondOneUnderAKeyGood(tr *trip) {
	a, charge := tr.begin(tr.step("pay")), tr.a.stay(1, 4)
	charge.Intent, charge.Purpose, charge.Amount = &client.Intent{Kind: "payment"}, client.Charge, 300
	refund := charge
	refund.Purpose, refund.Key, refund.Amount = client.Refund, "first", 30
	second, next := refund, refund
	second.Request, second.Amount, next.Key = []byte("another"), 80, "next"
	tr.perform(a, charge)
	tr.perform(a, refund)
	_, err := a.Perform(tr.ctx, second)
	wantErr(tr, err, client.ErrDiffers)
	tr.perform(a, next)
	wantErr(tr, a.Finish(tr.ctx, nil), client.ErrUnmet)
}

func noRefundOrRepeatMakesASecondChargeGood(tr *trip) {
	charge := tr.a.stay(1, 4)
	charge.Intent, charge.Purpose, charge.Amount = &client.Intent{Kind: "payment"}, client.Charge, 100
	second, refund := charge, charge
	second.Request, second.Amount = []byte("another"), 250
	refund.Purpose, refund.Key, refund.Amount = client.Refund, "goodwill", 30
	for range 2 { // The retry is handed the charge and the refund.
		a := tr.begin(tr.step("pay"))
		tr.perform(a, charge)
		_, err := a.Perform(tr.ctx, second)
		wantErr(tr, err, client.ErrDiffers)
		for _, e := range []client.Effect{refund, charge} {
			tr.perform(a, e)
			wantErr(tr, a.Finish(tr.ctx, nil), client.ErrUnmet)
		}
	}
}

func aNewSaleCorrectsNoRefusedRefund(tr *trip) {
	a, hold := tr.begin(tr.step("pay")), tr.a.stay(1, 4)
	hold.Intent, hold.Purpose, hold.Amount = &client.Intent{Kind: "payment"}, client.Hold, 300
	refund, charge := hold, hold
	refund.Purpose, refund.Key, refund.Amount = client.Refund, "goodwill", 80
	charge.Purpose, charge.IfDiffers = client.Charge, client.Replace
	tr.perform(a, hold)
	_, err := a.Perform(tr.ctx, refund)
	wantErr(tr, err, client.ErrConflict)
	for _, charge.Amount = range []int64{300, 450, 221, 220} {
		tr.perform(a, charge)
		wantErr(tr, a.Finish(tr.ctx, nil), client.ErrUnmet)
	}
	tr.perform(a, refund)
	must(tr, a.Finish(tr.ctx, nil))
}

func aRetryDoesNotRefundWhatALowerChargeLeftOut(tr *trip) {
	hold := tr.payment(300)
	hold.Purpose, hold.Needs = client.Hold, nil
	refund, charge := hold, hold
	refund.Purpose, refund.Key, refund.Amount = client.Refund, "noise", 80
	charge.Purpose, charge.Amount, charge.IfDiffers = client.Charge, 220, client.Replace
	tr.alone("hold", hold)
	for range 3 {
		a := tr.begin(tr.step("pay"))
		_, err := a.Perform(tr.ctx, refund)
		wantErr(tr, err, client.ErrConflict)
		tr.perform(a, charge)
		wantErr(tr, a.Finish(tr.ctx, nil), client.ErrUnmet)
		tr.totals("payment:220")
	}
}

func aCaptureMakesNoRefusedRefundOrAdditionGood(tr *trip) {
	for _, purpose := range []client.Purpose{client.Refund, client.Add} {
		a, hold := tr.begin(tr.step(purpose.String())), tr.a.stay(1, 4)
		hold.Intent, hold.Purpose, hold.Amount = &client.Intent{Kind: "payment", Subject: purpose.String()}, client.Hold, 300
		misfit, capture := hold, hold
		misfit.Purpose, misfit.Key, misfit.Amount, capture.Purpose = purpose, "first", 80, client.Capture
		tr.perform(a, hold)
		_, err := a.Perform(tr.ctx, misfit)
		wantErr(tr, err, client.ErrConflict)
		tr.perform(a, capture)
		wantErr(tr, a.Finish(tr.ctx, nil), client.ErrUnmet)
		tr.perform(a, misfit)
		must(tr, a.Finish(tr.ctx, nil))
	}
}

func aCancelOrTheFreeNightMendsARefusedFollowUp(tr *trip) {
	a, room, longer, night := tr.begin(tr.step("book")), tr.a.stay(1, 4), tr.a.stay(1, 5), tr.a.stay(4, 5)
	room.Purpose, room.Amount, night.Purpose = client.Book, 300, client.Book
	longer.Purpose, longer.Key, longer.Amount = client.Add, "night", 100
	refund := room
	refund.Purpose, refund.Key, refund.Amount = client.Refund, "too much", 400
	booked := tr.perform(a, room)
	_, err := a.Perform(tr.ctx, longer)
	wantErr(tr, err, client.ErrConflict)
	tr.perform(a, night)
	must(tr, a.Finish(tr.ctx, nil))

	a = tr.begin(tr.step("cancel"))
	_, err = a.Perform(tr.ctx, refund)
	wantErr(tr, err, client.ErrConflict)
	_, err = a.Cancel(tr.ctx, booked.Token)
	must(tr, err)
	must(tr, a.Finish(tr.ctx, nil))
}
