package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/client/checks"
)

// payment is a charge at the provider b for all lodging.
func (tr *trip) payment(amount int64) client.Effect {
	return client.Effect{
		Intent: &client.Intent{Kind: "payment"}, Provider: tr.b.name, Request: []byte("card"), Purpose: client.Charge, Amount: amount, Currency: "usd", Call: tr.b.book,
		Needs: []*client.Need{client.NeedIntent(&client.Intent{Kind: "lodging"})},
	}
}

// alone performs an effect in a step of its own, and finishes that.
func (tr *trip) alone(step string, e client.Effect) client.Performed {
	tr.Helper()
	a := tr.begin(tr.step(step))
	done := tr.perform(a, e)
	must(tr, a.Finish(tr.ctx, nil))
	return done
}

func (tr *trip) totals(want string) {
	tr.Helper()
	standing, err := tr.client.Standing(tr.ctx, tr.task)
	must(tr, err)
	equal(tr, "totals", fmt.Sprint(standing.Totals), "map["+want+"]")
}

func (tr *trip) report(token string, outcome v1.Report) {
	tr.Helper()
	_, err := tr.client.Report(tr.ctx, client.Report{Token: token, Outcome: outcome})
	must(tr, err)
}

// pending has an effect's provider only accept the call. Its token then comes on the channel.
func pending(e client.Effect) (client.Effect, <-chan string) {
	call, tokens := e.Call, make(chan string, 1)
	e.Call = func(ctx context.Context, g *client.Grant) ([]byte, error) {
		g.Pending()
		receipt, err := call(ctx, g)
		token, _ := g.ReadToken()
		tokens <- token
		return receipt, err
	}
	return e, tokens
}

func (tr *trip) later(a *client.Attempt, e client.Effect) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := a.Perform(tr.ctx, e)
		result <- err
	}()
	return result
}

func soldOut(context.Context, *client.Grant) ([]byte, error) { return nil, client.Declined(nil) }

func aChargeNeedsAFinalBooking(tr *trip) {
	hurried := tr.step("pay")
	hurried.Patience = client.NoWait
	_, err := tr.begin(hurried).Perform(tr.ctx, tr.payment(100))
	wantErr(tr, err, client.ErrUnmet)
	stay, _ := pending(tr.a.stay(1, 4))
	room := tr.alone("hotel", stay)
	equal(tr, "pending", room.Pending, true)
	_, err = tr.begin(hurried).Perform(tr.ctx, tr.payment(100))
	wantErr(tr, err, client.ErrUnmet)
	equal(tr, "charges", tr.b.called(), 0)

	charge, seen := tr.payment(100), ""
	charge.Call = func(ctx context.Context, g *client.Grant) ([]byte, error) {
		seen = string(g.Needs[0].Receipt)
		return tr.b.book(ctx, g)
	}
	paid := tr.later(tr.begin(tr.step("pay")), charge)
	tr.report(room.Token, client.ReportConfirmed)
	must(tr, <-paid)
	equal(tr, "what the charge saw", seen, string(room.Receipt))
}

func aChangeMustDealWithItsCharge(tr *trip) {
	old := tr.alone("hotel", tr.a.stay(1, 4))
	charge := tr.alone("pay", tr.payment(100))
	a, moved := tr.begin(tr.step("change")), tr.a.stay(5, 8)
	moved.Replaces = old.Token
	moved.Finish = func([]byte) []byte { return nil }
	room := tr.perform(a, moved)
	err := a.Finish(tr.ctx, nil)
	wantErr(tr, err, client.ErrUnfounded)
	equal(tr, "dependent", client.InTheWay(err)[0].Token, charge.Token)
	_, err = a.Perform(tr.ctx, tr.payment(100))
	wantErr(tr, err, client.ErrDiffers)
	_, err = a.KeepOn(tr.ctx, charge.Token, client.NeedToken(old.Token))
	wantErr(tr, err, client.ErrUnmet)
	_, err = a.KeepOn(tr.ctx, charge.Token, client.NeedToken(room.Token))
	must(tr, err)
	must(tr, a.Finish(tr.ctx, nil))
	equal(tr, "rooms", tr.a.rooms(), 1)
	tr.totals("lodging:100 payment:100")
}

func manyDependentsAreCancelledOnLoss(tr *trip) {
	room := tr.alone("hotel", tr.a.stay(1, 4))
	a := tr.begin(tr.step("pay"))
	var charges sync.WaitGroup
	for i := range 150 { // More than the ledger tells at once.
		charge := tr.payment(1)
		charge.Intent.Subject, charge.CancelOnLoss = fmt.Sprint(i), true
		charges.Go(func() { _, _ = a.Perform(tr.ctx, charge) })
	}
	charges.Wait()
	tr.totals("lodging:100 payment:150")
	a = tr.begin(tr.step("change"))
	_, err := a.Cancel(tr.ctx, room.Token)
	must(tr, err)
	must(tr, a.Finish(tr.ctx, nil))
	equal(tr, "charges", tr.b.rooms(), 0)
}

func aFailedReplacementSaysWhatIsGone(tr *trip) {
	_, err := tr.client.SetTask(tr.ctx, tr.task, client.TaskSettings{Budgets: map[string]int64{"trip": 100}})
	must(tr, err)
	old := tr.alone("hotel", tr.a.stay(1, 4))
	a, moved := tr.begin(tr.step("change")), tr.b.stay(5, 8)
	moved.Replaces, moved.Budget, moved.Amount, moved.Call = old.Token, "trip", 101, soldOut
	_, err = a.Perform(tr.ctx, moved)
	wantErr(tr, err, client.ErrOverBudget)
	_, gone := errors.AsType[*client.NotReplaced](err)
	equal(tr, "said to be gone", gone, false)
	equal(tr, "rooms", tr.a.rooms(), 1)

	moved.Amount = 100
	_, err = a.Perform(tr.ctx, moved)
	wantErr(tr, err, client.ErrNotPerformed)
	failed, _ := errors.AsType[*client.NotReplaced](err)
	equal(tr, "cancelled", string(failed.Cancelled.Receipt), string(old.Receipt))

	_, err = tr.begin(tr.step("rival")).Perform(tr.ctx, moved)
	wantErr(tr, err, client.ErrConflict)
	_, gone = errors.AsType[*client.NotReplaced](err)
	equal(tr, "a rival is said to have cancelled it", gone, false)
	moved.Call = tr.b.book
	tr.perform(a, moved)
}

func aLateCopyOfARefusedReplacementCancelsNothing(tr *trip) {
	old := tr.alone("hotel", tr.a.stay(1, 4))
	moved, other := tr.b.stay(5, 8), tr.b.stay(1, 4)
	moved.Replaces, other.IfDiffers = old.Token, client.Replace
	for i, e := range []client.Effect{moved, other} {
		e.Budget = fmt.Sprint("trip-", i)
		_, err := tr.begin(tr.step("change")).Perform(tr.ctx, e)
		wantErr(tr, err, client.ErrNotFound)
		_, err = tr.client.SetTask(tr.ctx, tr.task, client.TaskSettings{Budgets: map[string]int64{e.Budget: 100}, Version: uint64(i)})
		must(tr, err)
		late := tr.where(func(sent client.TraceEvent) bool { return sent.Op.GetClaim().GetBudget() == e.Budget })[0]
		_, err = tr.client.Do(tr.ctx, late.Op)
		wantErr(tr, err, client.ErrConflict)
		equal(tr, "rooms", tr.a.rooms(), 1)
	}
}

func aSwapNeverLeavesNoRoom(tr *trip) {
	tr.perform(tr.begin(tr.step("hotel")), tr.a.stay(1, 4))
	a, other := tr.begin(tr.step("hotel")), tr.b.stay(1, 4)
	other.IfDiffers, other.Call = client.Swap, soldOut
	_, err := a.Perform(tr.ctx, other)
	wantErr(tr, err, client.ErrNotPerformed)
	equal(tr, "old rooms", tr.a.rooms(), 1)

	other.Call = tr.b.book
	tr.crash(tr.step("hotel"), other, true)
	a = tr.begin(tr.step("hotel"))
	equal(tr, "existed", tr.perform(a, other).Existed, true)
	equal(tr, "old rooms", tr.a.rooms(), 0)
	inherited, err := a.Inherited(tr.ctx)
	must(tr, err)
	equal(tr, "inherited", len(inherited), 1)
	must(tr, a.Finish(tr.ctx, nil))
	equal(tr, "calls", tr.b.called(), 1)
}

func aSwapThatLeavesBothSaysSo(tr *trip) {
	tr.a.final = true
	tr.alone("hotel", tr.a.stay(1, 4))
	other := tr.b.stay(1, 4)
	other.IfDiffers = client.Swap
	for range 2 {
		done, err := tr.begin(tr.step("change")).Perform(tr.ctx, other)
		wantErr(tr, err, client.ErrKept)
		both, _ := errors.AsType[*client.NotSwapped](err)
		equal(tr, "made", both.Made.Token, done.Token)
	}
	tr.totals("lodging:200")
}

func aPendingSwapWaitsForItsProvider(tr *trip) {
	tr.alone("hotel", tr.a.stay(1, 4))
	a := tr.begin(tr.step("change"))
	swap := func(outcome v1.Report) error {
		other, tokens := pending(tr.opaque.stay(1, 4))
		other.IfDiffers = client.Swap
		result := tr.later(a, other)
		token := <-tokens
		eventually(tr, "it is pending", func() bool { return tr.open()[0].Pending })
		equal(tr, "old rooms", tr.a.rooms(), 1)
		tr.report(token, outcome)
		return <-result
	}
	wantErr(tr, swap(client.ReportEnded), client.ErrNotPerformed)
	must(tr, swap(client.ReportConfirmed))
	equal(tr, "old rooms", tr.a.rooms(), 0)
}

func anAmendmentIsMadeOnceAndCancelledWhole(tr *trip) {
	p := client.Provider{Name: tr.opaque.name, Check: tr.opaque.provider().Check, CancelsAmendments: true}
	undone := make(chan *client.Claim, 10)
	p.Cancel = checks.Cancel(func(_ context.Context, c *client.Claim) (int64, error) { undone <- c; return 0, nil })
	serve(tr, tr.client, p)
	room := tr.perform(tr.begin(tr.step("hotel")), tr.opaque.stay(1, 4))
	longer, seen := tr.opaque.stay(1, 5), ""
	longer.Amends, longer.Purpose, longer.Amount = room.Token, 0, 130
	longer.Call = func(ctx context.Context, g *client.Grant) ([]byte, error) {
		seen = string(g.Amended[0].Receipt)
		return tr.opaque.book(ctx, g)
	}
	tr.crash(tr.step("hotel"), longer, true)
	equal(tr, "what the call saw", seen, string(room.Receipt))
	step := tr.step("hotel")
	step.AllowUndone = true // It makes an invalid call on purpose.
	a := tr.begin(step)
	changed := tr.perform(a, longer)
	equal(tr, "calls", tr.opaque.called(), 2)
	tr.totals("lodging:130")
	longer.IfDiffers = client.Replace
	_, err := a.Perform(tr.ctx, longer)
	wantErr(tr, err, client.ErrInvalid)
	_, err = a.Cancel(tr.ctx, changed.Token)
	must(tr, err)
	equal(tr, "chain", (<-undone).Amended[0].Token, room.Token)
	must(tr, a.Finish(tr.ctx, nil))
}

func aReportMayComeBeforeTheCallReturns(tr *trip) {
	a := tr.begin(tr.step("hotel"))
	perform := func(outcome v1.Report, callErr error) error {
		e := tr.opaque.stay(1, 4)
		e.Call = func(_ context.Context, g *client.Grant) ([]byte, error) {
			token, _ := g.ReadToken()
			tr.report(token, outcome)
			return nil, callErr
		}
		_, err := a.Perform(tr.ctx, e)
		return err
	}
	wantErr(tr, perform(client.ReportEnded, nil), client.ErrNotPerformed)
	wantErr(tr, perform(client.ReportEnded, errTimeout), client.ErrNotPerformed, errTimeout)
	must(tr, perform(client.ReportConfirmed, client.Declined(nil)))
	tr.totals("lodging:100")
}

func aCheckFollowsAPendingEffect(tr *trip) {
	answers := make(chan error, 1)
	answers <- checks.ErrPending
	p := client.Provider{Name: tr.opaque.name, PendingCheck: 20 * time.Millisecond}
	p.Check = checks.Idempotent{
		KeyLifetime: time.Hour,
		Repeat:      func(context.Context, *client.Claim) ([]byte, error) { return []byte("debit"), checks.ErrPending },
		Search: func(ctx context.Context, _ *client.Claim) ([]byte, bool, error) {
			select {
			case err := <-answers:
				return []byte("debit"), true, err
			case <-ctx.Done():
				return nil, false, ctx.Err()
			}
		},
	}.Check
	must(tr, tr.client.SetProvider(tr.ctx, p))
	serve(tr, tr.client, p)
	tr.crash(tr.step("hotel"), tr.opaque.stay(1, 4), false)
	equal(tr, "pending", tr.alone("hotel", tr.opaque.stay(1, 4)).Pending, true)
	answers <- checks.ErrEnded
	eventually(tr, "it has ended", func() bool {
		standing, err := tr.client.Standing(tr.ctx, tr.task)
		return err == nil && len(standing.Effects) == 0
	})
}

func (tr *trip) nights(n int64) (effects []client.Effect) {
	for night := range n {
		e := tr.a.stay(night, night+1)
		e.Call = nil
		effects = append(effects, e)
	}
	return effects
}

func aBatchSucceedsInPart(tr *trip) {
	a, sent := tr.begin(tr.step("hotel")), 0
	batch := client.Batch{Effects: tr.nights(4), Call: func(ctx context.Context, items []*client.Item) error {
		sent = len(items)
		for _, item := range items {
			switch item.Index {
			case 0:
				receipt, _ := tr.a.book(ctx, item.Grant)
				item.Done(receipt)
			case 1:
				item.Fail(client.Declined(nil))
			case 2:
				_, _ = tr.a.book(ctx, item.Grant)
			}
		}
		return errTimeout
	}}
	for _, want := range []int{4, 2} {
		results, err := a.PerformAll(tr.ctx, batch)
		must(tr, err)
		equal(tr, "items sent", sent, want)
		equal(tr, "existed", results[2].Existed, want == 2)
		must(tr, errors.Join(results[0].Err, results[2].Err))
		wantErr(tr, results[1].Err, client.ErrNotPerformed)
		wantErr(tr, results[3].Err, client.ErrNotPerformed, errTimeout)
	}
	batch.Effects[2].Amount, sent = 7, 0
	_, err := a.PerformAll(tr.ctx, batch)
	wantErr(tr, err, client.ErrDiffers)
	equal(tr, "items sent", sent, 0)
	equal(tr, "open claims", len(tr.open()), 0)
	tr.totals("lodging:200")
}

func oneTokenSendsTheWholeBatch(tr *trip) {
	p := tr.a.provider()
	p.NeedsToken = true
	must(tr, tr.client.SetProvider(tr.ctx, p))
	a := tr.begin(tr.step("hotel"))
	for _, read := range []bool{false, true} {
		results, err := a.PerformAll(tr.ctx, client.Batch{Effects: tr.nights(2), Call: func(_ context.Context, items []*client.Item) error {
			if read {
				_, _ = items[0].ReadToken()
			}
			return errTimeout
		}})
		must(tr, err)
		equal(tr, "the second item was checked", errors.Is(results[1].Err, client.ErrNotPerformed), read)
	}
}

func whatStandsIsAddedUpOverPages(tr *trip) {
	a := tr.begin(tr.step("hotel"))
	all := tr.nights(520)
	for i := 0; i < len(all); i += 20 {
		_, err := a.PerformAll(tr.ctx, client.Batch{Effects: all[i : i+20], Call: func(_ context.Context, items []*client.Item) error {
			for _, item := range items {
				item.Done(nil)
			}
			return nil
		}})
		must(tr, err)
	}
	tr.totals("lodging:52000")
}
