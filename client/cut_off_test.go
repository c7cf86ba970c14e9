package client_test

import (
	"context"
	"strings"

	"intentledger/client"
)

func aReplacementThatIsCutOffSaysWhatIsBeingCancelled(t *trip) {
	ctx, cutOff := context.WithCancel(t.ctx)
	defer cutOff()
	slow := t.opaque.provider()
	slow.Cancel = func(ctx context.Context, _ *client.Claim) (client.Finding, error) {
		cutOff()
		<-ctx.Done()
		return client.Finding{}, ctx.Err()
	}
	serve(t, t.client, slow)
	a := t.begin(t.step("hotel"))
	old := t.perform(a, t.opaque.stay(3, 6))
	e := t.a.stay(3, 6)
	e.IfDiffers = client.Replace
	_, err := a.Perform(ctx, e)
	wantErr(t, err, context.Canceled)
	equal(t, "the old room is named in "+err.Error(), strings.Contains(err.Error(), old.Token+") is being cancelled"), true)
}

func anOversizedReceiptWithNoTokenIsNotVoided(t *trip) {
	bank := newHotel(t.Name() + "/bank").provider()
	bank.NeedsToken = true
	must(t, t.client.SetProvider(t.ctx, bank))
	done := t.perform(t.begin(t.step("pay")), client.Effect{
		Intent: &client.Intent{Kind: "payment"}, Provider: bank.Name, Request: []byte("card"), Purpose: client.Charge, Currency: "usd",
		Call: func(context.Context, *client.Grant) ([]byte, error) { return make([]byte, 1<<20+1), nil },
	})
	equal(t, "it is committed", done.CommitSeq > 0, true)
}
