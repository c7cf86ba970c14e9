package client_test

import (
	"context"
	"errors"
	"time"

	"intentledger/client"
)

func onlyItsOwnRefusalReopensAStep(t *trip) {
	a := t.begin(t.step("hotel"))
	room := t.perform(a, t.a.stay(3, 6))
	must(t, a.Finish(t.ctx, room.Receipt))
	_, err := t.begin(t.step("change")).Cancel(t.ctx, room.Token)
	must(t, err)

	_, err = t.client.Begin(t.ctx, t.step("hotel"))
	wantErr(t, err, client.ErrUndone)
	undone, _ := errors.AsType[*client.Undone](err)
	equal(t, "the old result", string(undone.Result), string(room.Receipt))
	other, again := t.step("car"), t.step("hotel")
	other.Reopen, again.Reopen = undone, undone
	_, err = t.client.Begin(t.ctx, other)
	wantErr(t, err, client.ErrInvalid)
	equal(t, "the epoch", t.begin(again).Epoch(), 2)
}

func aCheckThatGoesByTheStampIsNotMisled(t *trip) {
	behind := func() time.Time { return time.Now().Add(-30 * time.Hour) }
	bank := client.Provider{Name: t.task + "/bank", Check: func(_ context.Context, c *client.Claim) (client.Finding, error) {
		if age := behind().Sub(time.UnixMilli(c.ClaimedAtMs)); age < 24*time.Hour {
			t.Errorf("a claim whose age cannot be told looks %v old", age)
		}
		return client.Finding{Outcome: client.Exists}, nil
	}}
	must(t, t.client.SetProvider(t.ctx, bank))
	serve(t, connectTo(t, client.Options{Addrs: t.addrs, WallClock: behind}), bank)
	t.perform(t.begin(t.step("pay")), client.Effect{
		Intent: &client.Intent{Kind: "payment"}, Provider: bank.Name, Request: []byte("card"), Purpose: client.Charge, Currency: "usd",
		Call: func(context.Context, *client.Grant) ([]byte, error) { return nil, errTimeout },
	})
}
