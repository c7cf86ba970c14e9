package client_test

import (
	"context"
	"testing"

	"intentledger/client"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestATurnStopsAtAChangeWhoseEffectEndedMeanwhile(t *testing.T) {
	t.Parallel()
	tr := newTrip(t, client.Options{Addrs: clustertest.Start(t, 1).Addrs()})
	longer, pay := tr.a.stay(1, 5), tr.payment(150)
	longer.Amends, longer.Amount, pay.Needs = tr.alone("book", tr.a.stay(1, 4)).Token, 150, nil
	longer.Purpose = 0
	longer.Call = func(ctx context.Context, g *client.Grant) ([]byte, error) {
		tr.report(longer.Amends, client.ReportEnded)
		return tr.a.book(ctx, g)
	}
	results := tr.turn(tr.beginForModel("extend"), client.TurnCall{Effect: &longer}, client.TurnCall{Effect: &pay})
	wantErr(tr, results[1].Err, client.ErrWithheld)
	equal(tr, "charges", tr.b.called(), 0)
}

func TestAPauseDoesNotMakeAFailedCallGood(t *testing.T) {
	t.Parallel()
	tr := newTrip(t, client.Options{Addrs: clustertest.Start(t, 1).Addrs()})
	step, full := tr.step("book"), tr.a.stay(1, 4)
	step.ByModel, step.Requires, full.Call = true, []*client.Intent{}, soldOut
	paused := tr.begin(step)
	_, err := paused.Perform(tr.ctx, full)
	wantErr(tr, err, client.ErrNotPerformed)
	step.Resumes = paused.View()
	must(tr, paused.Release(tr.ctx))

	resumed := tr.begin(step)
	wantErr(tr, resumed.Finish(tr.ctx, []byte("sorry")), client.ErrUnmet)
	tr.perform(resumed, tr.b.stay(1, 4))
	must(tr, resumed.Finish(tr.ctx, nil))

	step.Resumes += "!"
	_, err = tr.client.Begin(tr.ctx, step)
	wantErr(tr, err, client.ErrInvalid)
}
