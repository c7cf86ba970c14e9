package client_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestStepsOfOneCall(t *testing.T) {
	t.Parallel()
	addrs := clustertest.Start(t, 1).Addrs()
	for name, test := range map[string]func(*trip){
		"writes":     aFencingProviderCostsNoMark,
		"notes":      notesRideOnTheFinish,
		"unused":     anUnusedEarlyGrantIsGivenBack,
		"unanswered": anUnansweredBeginHoldsNoSlot,
		"priced":     aFinishedStepRefusesAnotherPricedCall,
		"no token":   aFencedCallWithoutItsTokenIsListed,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newTrip(t, client.Options{Addrs: addrs}))
		})
	}
}

func aFencingProviderCostsNoMark(t *trip) {
	for _, c := range []struct {
		provider client.Provider
		writes   string
	}{
		{client.Provider{Name: "unchecked"}, "Begin Mark Commit"},
		{client.Provider{Name: "fencing", Fencing: true}, "Begin Commit"},
		{client.Provider{Name: "idempotent", NeedsToken: true}, "Begin Mark Commit"},
	} {
		must(t, t.client.SetProvider(t.ctx, c.provider))
		h, s := newHotel(c.provider.Name), client.Step{Task: t.task + c.provider.Name, Name: "hotel"}
		first, err := t.client.Perform(t.ctx, s, h.stay(3, 6))
		must(t, err)
		equal(t, "writes", t.writes(s.Task), c.writes)
		unknown := newHotel("unknown").stay(3, 6)
		_, err = t.client.Perform(t.ctx, s, unknown)
		wantErr(t, err, client.ErrNotFound)
		s.Input = []byte("the job") // With that, a finished step has its result whatever is wrong with its claim.
		again, err := t.client.Perform(t.ctx, s, unknown)
		must(t, err)
		equal(t, "the redelivery's result", string(again), string(first))
		equal(t, "calls", h.called(), 1)
	}
}

func notesRideOnTheFinish(t *trip) {
	s := t.step("plan")
	s.Requires = []*client.Intent{{Kind: "lodging"}} // It stays unfinished, so that a retry can show its decisions.
	a := t.begin(s)
	a.Note("choice", []byte("none"))
	wantErr(t, a.Finish(t.ctx, nil), client.ErrUnmet)
	equal(t, "writes", t.writes(t.task), "Begin Finish")
	choice, _ := t.begin(s).Decision("choice")
	equal(t, "the decision", string(choice), "none")
}

func anUnusedEarlyGrantIsGivenBack(t *trip) {
	for name, goOn := range map[string]func(*client.Attempt){
		"release": func(a *client.Attempt) { must(t, a.Release(t.ctx)) },
		"finish":  func(a *client.Attempt) { must(t, a.Finish(t.ctx, nil)) },
		"another": func(a *client.Attempt) { equal(t, "night", t.perform(a, t.opaque.stay(8, 9)).Intent.Span.From, 8) },
	} {
		a, err := t.client.BeginWith(t.ctx, t.step(name), t.opaque.stay(3, 6))
		must(t, err)
		equal(t, "open claims before "+name, len(t.open()), 1)
		goOn(a)
		equal(t, "open claims after "+name, len(t.open()), 0)
	}
}

func anUnansweredBeginHoldsNoSlot(t *trip) {
	var gate sync.RWMutex
	gaveUp := make(chan struct{}, 1)
	worker := connectTo(t, client.Options{
		Addrs: t.addrs,
		Dial: func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := dialTCP(ctx, network, addr)
			return heldConn{conn, &gate}, err
		},
		Trace: func(_ context.Context, e client.TraceEvent) {
			if e.Op.GetBegin().GetTakeover() {
				gaveUp <- struct{}{}
			}
		},
	})
	_, err := worker.GetTask(t.ctx, t.task)
	must(t, err)
	ctx, giveUp := context.WithCancel(t.ctx)
	s := t.step("hotel")
	s.Lease = time.Hour
	gate.Lock()
	var running sync.WaitGroup
	running.Go(func() { _, err = worker.Perform(ctx, s, t.opaque.stay(3, 6)) })
	eventually(t, "the claim is granted", func() bool { return len(t.open()) == 1 })
	giveUp()
	<-gaveUp
	gate.Unlock()
	running.Wait()
	wantErr(t, err, context.Canceled)
	equal(t, "open claims", len(t.open()), 0)
	equal(t, "calls", t.opaque.called(), 0)
}

func aFencedCallWithoutItsTokenIsListed(t *trip) {
	must(t, t.client.SetProvider(t.ctx, client.Provider{Name: t.opaque.name, Fencing: true}))
	e := t.opaque.stay(3, 6)
	e.Call = func(context.Context, *client.Grant) ([]byte, error) { return []byte("sold out"), nil }
	_, err := t.client.Perform(t.ctx, t.step("hotel"), e)
	must(t, err)
	equal(t, "loose end", t.open()[0].LooseEnds[0], v1.LooseEnd_LOOSE_END_CONTRADICTED)
}

func aFinishedStepRefusesAnotherPricedCall(t *trip) {
	t.alone("hotel", t.dearerRoom())
	pay := func(step string, e client.Effect) error {
		_, err := t.client.Perform(t.ctx, t.step(step), e)
		return err
	}
	e := t.pricedPayment()
	must(t, pay("pay", e))
	must(t, pay("pay", e))
	e.Request = []byte("another card")
	wantErr(t, pay("pay", e), client.ErrDiffers)

	e.Intent, e.Price = &client.Intent{Kind: "deposit"}, func(client.Basis) ([]byte, int64, error) { return []byte("card"), 150, nil }
	wantErr(t, pay("deposit", e), client.ErrInvalid) // Its Request is not what it would send, so no delivery could be compared by it.
	e.Request = nil
	wantErr(t, pay("deposit", e), client.ErrConflict) // Nor by none, so its step needs an input.
	deposit := t.step("deposit")
	deposit.Input = []byte("the job")
	for range 2 {
		_, err := t.client.Perform(t.ctx, deposit, e)
		must(t, err)
	}
	wantErr(t, pay("pay", client.Effect{Intent: e.Intent, Provider: e.Provider, Call: e.Call}), client.ErrInvalid) // It has no request at all.
	e = t.pricedPayment()
	e.Exclusive = true // Only the ledger asks for its subject.
	wantErr(t, pay("pay", e), client.ErrInvalid)
}
