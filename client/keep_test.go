package client_test

import (
	"context"

	"intentledger/client"
)

func (tr *trip) mail(text string, policy client.Policy) client.Effect {
	return client.Effect{Intent: &client.Intent{Kind: "mail"}, Provider: tr.a.name, Request: []byte(text), IfDiffers: policy, Call: tr.a.book}
}

func oneEffectAnswersOneCallOfAnAttempt(tr *trip) {
	// The first attempt sends the welcome. The others are its retries.
	for _, texts := range [][2]string{{"welcome", "invoice"}, {"welcome", "invoice"}, {"invoice", "welcome"}, {"hello", "invoice"}} {
		for _, policy := range []client.Policy{client.Keep, client.KeepOrSwap} {
			a := tr.begin(tr.step("mail"))
			tr.perform(a, tr.mail(texts[0], policy))
			tr.perform(a, tr.mail(texts[0], policy))
			_, err := a.Perform(tr.ctx, tr.mail(texts[1], policy))
			wantErr(tr, err, client.ErrDiffers)

			second := tr.mail(texts[1], client.Keep)
			second.Call = nil
			results, err := a.PerformAll(tr.ctx, client.Batch{Effects: []client.Effect{second}, Call: func(context.Context, []*client.Item) error { return nil }})
			must(tr, err)
			wantErr(tr, results[0].Err, client.ErrDiffers)
		}
	}
	equal(tr, "calls", tr.a.called(), 1)
}

func aModelMayBeHandedOneEffectTwice(tr *trip) {
	step := tr.step("mail")
	step.ByModel, step.Requires = true, []*client.Intent{}
	a := tr.begin(step)
	tr.perform(a, tr.mail("welcome", client.Keep))
	equal(tr, "it is told", tr.perform(a, tr.mail("invoice", client.Keep)).Differs, true)
}

func aRetryIsDeclinedTheItemThatItsStepChoseAnotherFor(tr *trip) {
	items := []client.Effect{tr.mail("letter", client.Refuse), tr.mail("text", client.Refuse)}
	items[0].Call, items[1].Call, items[1].Intent = nil, nil, &client.Intent{Kind: "sms"}
	batches := 0
	for range 2 {
		a := tr.begin(tr.step("mail"))
		results, err := a.PerformAll(tr.ctx, client.Batch{Effects: items, Call: func(_ context.Context, items []*client.Item) error {
			batches++
			items[0].Fail(client.Declined(nil))
			items[1].Done([]byte("sent"))
			return nil
		}})
		must(tr, err)
		wantErr(tr, results[0].Err, client.ErrNotPerformed)
		must(tr, results[1].Err)
		tr.perform(a, tr.mail("postcard", client.Refuse))
	}
	equal(tr, "calls", batches+tr.a.called(), 2)
}

func aSecondCallInOneSlotIsNotMadeGoodByTheFirst(tr *trip) {
	for _, policy := range []client.Policy{client.Refuse, client.Keep} {
		a := tr.begin(tr.step("mail"))
		tr.perform(a, tr.mail("welcome", policy))
		_, err := a.Perform(tr.ctx, tr.mail("invoice", policy))
		wantErr(tr, err, client.ErrDiffers)
		wantErr(tr, a.Finish(tr.ctx, nil), client.ErrUnmet)
	}
}
