package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"intentledger/client"
	"intentledger/client/checks"
	"intentledger/internal/tools/localcluster/clustertest"
)

func aHungCallWithItsTokenUnreadIsDeclined(t *trip) {
	must(t, t.client.SetProvider(t.ctx, client.Provider{Name: t.opaque.name, NeedsToken: true}))
	ctx, giveUp := context.WithCancel(t.ctx)
	e := t.opaque.stay(3, 6)
	e.Call = func(ctx context.Context, g *client.Grant) ([]byte, error) {
		giveUp()
		eventually(t, "the claim is declined while its call still waits", func() bool { return len(t.open()) == 0 })
		return t.opaque.book(ctx, g)
	}
	_, err := t.client.Run(ctx, t.step("hotel"), func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		_, err := a.Perform(ctx, e)
		return nil, err
	})
	wantErr(t, err, client.ErrSealed)
	equal(t, "calls", t.opaque.called(), 0)
}

func aPanicIsDeclinedOnlyWithTheTokenUnread(t *trip) {
	must(t, t.client.SetProvider(t.ctx, client.Provider{Name: t.opaque.name, NeedsToken: true}))
	a, e := t.begin(t.step("hotel")), t.opaque.stay(3, 6)
	for reads := range 2 {
		e.Call = func(_ context.Context, g *client.Grant) ([]byte, error) {
			for range reads {
				_, _ = g.ReadToken()
			}
			panic("in the tool")
		}
		func() {
			defer func() { equal(t, "panic", recover(), "in the tool") }()
			_, _ = a.Perform(t.ctx, e)
		}()
		equal(t, "claims in doubt", len(t.open()), reads)
	}
}

func aPanicWithNoTokenIsNotFreedByAMiss(t *trip) {
	a, e := t.begin(t.step("hotel")), t.opaque.stay(3, 6)
	e.Call = func(context.Context, *client.Grant) ([]byte, error) { panic("in the tool") }
	defer func() {
		equal(t, "panic", recover(), "in the tool")
		equal(t, "the claim's token_unread", t.open()[0].TokenUnread, true)
	}()
	_, _ = a.Perform(t.ctx, e)
}

func aNestedGuardsDeclineVoidsNothing(t *trip) {
	a, outer, inner := t.begin(t.step("hotel")), t.a.stay(3, 6), t.b.stay(8, 9)
	inner.Before = func(context.Context) error { return client.Declined(errors.New("no")) }
	outer.Call = func(ctx context.Context, g *client.Grant) ([]byte, error) {
		_, _ = t.a.book(ctx, g)
		_, err := a.Perform(ctx, inner)
		return nil, err
	}
	done := t.perform(a, outer)
	equal(t, "receipt", string(done.Receipt), "room "+done.Token)
}

func aRequiredEffectIsNotSkippedByAnEarlyFinish(t *trip) {
	s, e := t.step("hotel"), t.a.stay(3, 6)
	s.Requires = []*client.Intent{{Kind: "payment"}}
	e.Finish = func(receipt []byte) []byte { return receipt }
	_, err := t.client.Run(t.ctx, s, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		_, err := a.Perform(ctx, e)
		return nil, err
	})
	wantErr(t, err, client.ErrUnmet)
	equal(t, "the next epoch", t.begin(s).Epoch(), 2)
}

func aChargeWaitsForTheHotelBesideIt(t *trip) {
	t.crash(t.step("hotel"), t.a.stay(3, 6), true)
	// The hotel's answer is held back until the charge has been asked for.
	asked, hotelAnswered := make(chan struct{}), make(chan struct{})
	slow := connectTo(t, client.Options{Addrs: t.addrs, Trace: func(_ context.Context, e client.TraceEvent) {
		if e.Op.GetClaim().GetIntent().GetKind() == "lodging" && e.Op.GetClaim().Dry == nil {
			close(hotelAnswered)
			<-asked
		}
	}})
	a, err := slow.Begin(t.ctx, t.step("hotel"))
	must(t, err)
	var hotel sync.WaitGroup
	var hotelErr error
	hotel.Go(func() { _, hotelErr = a.Perform(t.ctx, t.b.stay(3, 6)) })
	<-hotelAnswered
	charge := t.b.stay(3, 6)
	charge.Intent, charge.Purpose = &client.Intent{Kind: "payment"}, client.Charge
	charge.Before = func(context.Context) error { close(asked); return nil }
	_, err = a.Perform(t.ctx, charge)
	hotel.Wait()
	wantErr(t, hotelErr, client.ErrDiffers)
	wantErr(t, err, client.ErrDrift)
	equal(t, "calls", t.b.called(), 0)
}

// Each call's context ends just as it reads its token. Whichever comes first, the provider's record
// and the ledger's must agree, and the check must make no call that was not sent.
func aReadThatRacesWithTheSealIsOneOrTheOther(t *trip) {
	const calls = 400
	var charged, handedOut sync.Map
	bank := client.Provider{Name: t.task + "/bank", Check: checks.Idempotent{
		KeyLifetime: time.Hour,
		Repeat: func(_ context.Context, c *client.Claim) ([]byte, error) {
			charged.Store(c.Task, true)
			return nil, nil
		},
	}.Check}
	must(t, t.client.SetProvider(t.ctx, bank))
	serve(t, t.client, bank)
	var all sync.WaitGroup
	for i := range calls {
		all.Go(func() {
			step := client.Step{Task: fmt.Sprint(t.task, "/", i), Name: "pay"}
			ctx, giveUp := context.WithCancel(t.ctx)
			defer giveUp()
			charge := client.Effect{Intent: &client.Intent{Kind: "payment"}, Provider: bank.Name, Request: []byte("card"), Purpose: client.Charge, Currency: "usd"}
			charge.Call = func(_ context.Context, g *client.Grant) ([]byte, error) {
				if i%5 == 0 { // The read takes a write, so it would never come first by itself.
					defer giveUp()
				} else {
					giveUp()
				}
				time.Sleep(time.Duration(i%4) * 20 * time.Microsecond)
				if _, err := g.ReadToken(); err != nil {
					return nil, err
				}
				handedOut.Store(step.Task, true)
				return nil, errTimeout
			}
			_, _ = t.client.Run(t.ctx, step, func(_ context.Context, a *client.Attempt) ([]byte, error) {
				_, err := a.Perform(ctx, charge)
				return nil, err
			})
		})
	}
	all.Wait()
	for i := range calls {
		all.Go(func() {
			task := fmt.Sprint(t.task, "/", i)
			a, err := t.client.Begin(t.ctx, client.Step{Task: task, Name: "pay", Takeover: true})
			if err != nil {
				t.Error(err)
				return
			}
			standing, err := a.Inherited(t.ctx)
			err = errors.Join(err, a.Release(t.ctx))
			_, read := handedOut.Load(task)
			_, paid := charged.Load(task)
			if err != nil || paid != read || (len(standing) == 1) != read {
				t.Errorf("%s: token read: %v, charged: %v, effects on record: %d, error: %v", task, read, paid, len(standing), err)
			}
		})
	}
	all.Wait()
}

func aNeededTokenIsMarkedOnlyAsItIsRead(t *trip) {
	must(t, t.client.SetProvider(t.ctx, client.Provider{Name: t.opaque.name, NeedsToken: true}))
	marks := make(chan bool, 4)
	traced := connectTo(t, client.Options{Addrs: t.addrs, Transport: t.transport, Trace: func(_ context.Context, e client.TraceEvent) {
		if mark := e.Op.GetMark(); mark != nil && e.Err == nil {
			marks <- mark.Read
		}
	}})
	a, err := traced.Begin(t.ctx, t.step("hotel"))
	must(t, err)
	t.perform(a, t.a.stay(8, 9))
	equal(t, "marks of a call that needs no token", len(marks), 1)
	<-marks
	e := t.opaque.stay(3, 6)
	e.Call = func(ctx context.Context, g *client.Grant) ([]byte, error) {
		equal(t, "marks before the read", len(marks), 0)
		_, err := g.ReadToken()
		must(t, err)
		equal(t, "marks once the token is out", len(marks), 1)
		return t.opaque.book(ctx, g)
	}
	t.perform(a, e)
	equal(t, "the mark says read", <-marks, true)
	equal(t, "further marks", len(marks), 0)
}

// Each attempt is fenced at about the time that its call reads its token. A call that was sent must be
// on record, and one that was not sent must not, unless a copy of the mark that it was read went unanswered.
func aReadThatRacesWithAFenceIsOneOrTheOther(t *trip) {
	const calls = 300
	var charged, perhapsRead sync.Map
	bank := client.Provider{Name: t.task + "/bank", Check: checks.Idempotent{
		KeyLifetime: time.Hour,
		Repeat: func(_ context.Context, c *client.Claim) ([]byte, error) {
			charged.Store(c.Task, true)
			return nil, nil
		},
	}.Check}
	must(t, t.client.SetProvider(t.ctx, bank))
	serve(t, t.client, bank)
	traced := connectTo(t, client.Options{Addrs: t.addrs, Trace: func(_ context.Context, e client.TraceEvent) {
		if mark := e.Op.GetMark(); mark.GetRead() && e.Err != nil && (e.Result == nil || e.Sends > 1) {
			perhapsRead.Store(mark.Attempt.Task, true)
		}
	}})
	var all sync.WaitGroup
	for i := range calls {
		all.Go(func() {
			step := client.Step{Task: fmt.Sprint(t.task, "/", i), Name: "pay", Takeover: true}
			retried, sent := make(chan []*client.Claim, 1), false
			charge := client.Effect{Intent: &client.Intent{Kind: "payment"}, Provider: bank.Name, Request: []byte("card"), Purpose: client.Charge, Currency: "usd"}
			charge.Call = func(_ context.Context, g *client.Grant) ([]byte, error) {
				time.Sleep(time.Duration(i) * time.Millisecond)
				go func() {
					var standing []*client.Claim
					retry, err := t.client.Begin(t.ctx, step)
					if err == nil {
						standing, err = retry.Inherited(t.ctx)
						err = errors.Join(err, retry.Release(t.ctx))
					}
					if err != nil {
						t.Error(err)
					}
					retried <- standing
				}()
				time.Sleep(time.Duration(i%8) * time.Millisecond)
				_, err := g.ReadToken()
				if sent = err == nil; sent {
					charged.Store(step.Task, true)
				}
				retried <- <-retried // The first attempt says nothing more until it is fenced.
				return nil, errTimeout
			}
			_, _ = traced.Run(t.ctx, step, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
				_, err := a.Perform(ctx, charge)
				return nil, err
			})
			onRecord := len(<-retried) == 1
			_, paid := charged.Load(step.Task)
			if paid != onRecord {
				t.Errorf("%s: paid %v, on record %v (sent %v)", step.Task, paid, onRecord, sent)
			}
			if _, unknown := perhapsRead.Load(step.Task); paid != sent && !unknown {
				t.Errorf("%s: paid %v, sent %v", step.Task, paid, sent)
			}
		})
	}
	all.Wait()
}

// The worker never hears of its grant, or has its tool waiting. Either way nothing that it sends from then on is answered.
func TestNoCheckCallsForAWorkerThatEndedBeforeItsRead(t *testing.T) {
	t.Parallel()
	addrs := clustertest.Start(t, 1).Addrs()
	for _, point := range []string{"unheard", "waiting"} {
		for _, end := range []string{"deadline", "abort", "close", "kill"} {
			t.Run(point+"/"+end, func(t *testing.T) {
				t.Parallel()
				endBeforeTheRead(t, addrs, point == "waiting", end)
			})
		}
	}
}

func endBeforeTheRead(t *testing.T, addrs []string, toolStarts bool, end string) {
	tr := newTrip(t, client.Options{Addrs: addrs})
	bank := client.Provider{Name: tr.task + "/bank", Check: checks.Idempotent{
		KeyLifetime: time.Hour,
		Repeat:      func(context.Context, *client.Claim) ([]byte, error) { return []byte("charged by the check"), nil },
	}.Check}
	must(t, tr.client.SetProvider(tr.ctx, bank))
	serve(t, tr.client, bank)
	var gate sync.RWMutex
	worker := connectTo(t, client.Options{Addrs: addrs, Dial: func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dialTCP(ctx, network, addr)
		return heldConn{conn, &gate}, err
	}})
	ctx, stop := context.WithCancelCause(tr.ctx)
	defer stop(nil)
	s := tr.step("pay")
	s.Lease = time.Hour
	a, err := worker.Begin(ctx, s)
	must(t, err)

	held := make(chan struct{})
	hold := func() { gate.Lock(); close(held) }
	if !toolStarts {
		hold()
	}
	charge := client.Effect{Intent: &client.Intent{Kind: "payment"}, Provider: bank.Name, Request: []byte("card"), Purpose: client.Charge, Currency: "usd"}
	charge.Call = func(ctx context.Context, _ *client.Grant) ([]byte, error) {
		if toolStarts {
			hold()
		}
		<-ctx.Done()
		return nil, ctx.Err()
	}
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { _, _ = a.Perform(ctx, charge) })
	<-held
	defer gate.Unlock()
	eventually(t, "the claim is granted", func() bool { return len(tr.open()) == 1 })
	switch end {
	case "deadline":
		stop(context.DeadlineExceeded)
	case "abort":
		stop(context.Canceled)
	case "close":
		running.Go(worker.Close)
	}

	s.Takeover = true
	standing, err := tr.begin(s).Inherited(tr.ctx)
	stop(nil)
	must(t, err)
	equal(t, "charges", len(standing), 0)
}
