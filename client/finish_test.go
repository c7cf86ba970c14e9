package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

func aCaughtDeclineDoesNotFinishTheStep(t *trip) {
	full := t.a.stay(3, 6)
	full.Call = soldOut
	shrug := func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		_, _ = a.Perform(ctx, full)
		mail := client.Effect{Intent: &client.Intent{Kind: "mail"}, Provider: t.b.name, Request: []byte("one"), Call: t.b.book}
		mail.Finish = func([]byte) []byte { return []byte("sorry") }
		_, err := a.Perform(ctx, mail)
		return []byte("sorry"), err
	}
	step := t.step("hotel")
	_, err := t.client.Run(t.ctx, step, shrug)
	wantErr(t, err, client.ErrUnmet)
	step.AllowUndone = true
	_, err = t.client.Run(t.ctx, step, shrug)
	must(t, err)
}

func aModelsStepStatesWhatItRequires(t *trip) {
	step := t.step("hotel")
	step.ByModel = true
	_, err := t.client.Begin(t.ctx, step)
	wantErr(t, err, client.ErrInvalid)
	_, err = t.begin(t.step("hotel")).PerformTurn(t.ctx, client.TurnCall{Effect: new(t.a.stay(3, 6))})
	wantErr(t, err, client.ErrInvalid)
	step.Requires = []*client.Intent{{Kind: "lodging"}}
	wantErr(t, t.begin(step).Finish(t.ctx, []byte("I have booked it")), client.ErrUnmet)
	step.Requires = []*client.Intent{}
	must(t, t.begin(step).Finish(t.ctx, []byte("There is nothing to book")))
}

func aStepOfThousandsOfCallsIsJudgedByItsFailures(t *trip) {
	seat := func(n int, call func(context.Context, *client.Grant) ([]byte, error)) client.Effect {
		return client.Effect{Intent: &client.Intent{Kind: "seat", Subject: fmt.Sprint(n)}, Provider: t.a.name, Request: []byte("seat"), Call: call}
	}
	a := t.begin(t.step("seats"))
	_, err := a.Perform(t.ctx, seat(0, soldOut))
	wantErr(t, err, client.ErrNotPerformed)
	t.perform(a, seat(1, t.a.book))
	var repeats errgroup.Group // They cost no write, but each is a round trip.
	repeats.SetLimit(20)
	for range 2100 {
		repeats.Go(func() error {
			_, err := a.Perform(t.ctx, seat(1, t.a.book))
			return err
		})
	}
	must(t, repeats.Wait())
	wantErr(t, a.Finish(t.ctx, nil), client.ErrUnmet)
	t.perform(a, seat(0, t.a.book))
	must(t, a.Finish(t.ctx, nil))
}

// behind returns a client that reaches the trip's first node through an HTTP proxy, and no node in any other way.
func (tr *trip) behind(transport client.Transport, serve func(http.ResponseWriter, *http.Request, http.Handler)) *client.Client {
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: tr.addrs[0]})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serve(w, r, node) }))
	tr.Cleanup(proxy.Close)
	addr := strings.TrimPrefix(proxy.URL, "http://")
	return connectTo(tr, client.Options{Addrs: []string{addr}, Transport: transport, Dial: onlyTo(addr)})
}

func aProxyThatPassesNoUpgradeIsUsedWithUnaryCalls(t *trip) {
	c := t.behind(client.Stream, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.Header.Get("Upgrade") != "" {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		node.ServeHTTP(w, r)
	})
	_, err := c.Run(t.ctx, t.step("hotel"), func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		_, err := a.Perform(ctx, t.a.stay(3, 6))
		return nil, err
	})
	must(t, err)
	equal(t, "rooms", t.a.rooms(), 1)
}

// The first copy of a Commit that is to finish the step lands, the effect then fails, and the second copy is answered.
func aResentCommitWhoseEffectHasFailedIsNotToldToTryAgain(t *trip) {
	for name, pending := range map[string]bool{"pending": true, "final": false} {
		var token atomic.Value
		var lost sync.Once
		c := t.behind(client.UnaryProto, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
			first := false
			if strings.HasSuffix(r.URL.Path, "/Commit") {
				lost.Do(func() { first = true })
			}
			if !first {
				node.ServeHTTP(w, r)
				return
			}
			node.ServeHTTP(httptest.NewRecorder(), r)
			if _, err := t.client.Report(t.ctx, client.Report{Token: token.Load().(string), Outcome: client.ReportEnded}); err != nil {
				t.Error(err)
			}
			w.WriteHeader(http.StatusServiceUnavailable)
		})
		a, err := c.Begin(t.ctx, client.Step{Task: t.task + name, Name: "hotel"})
		must(t, err)
		room := t.a.stay(3, 6)
		room.Finish = func(receipt []byte) []byte { return receipt }
		room.Call = func(ctx context.Context, g *client.Grant) ([]byte, error) {
			read, _ := g.ReadToken()
			if token.Swap(read) == nil && pending {
				g.Pending()
			}
			return t.a.book(ctx, g)
		}
		_, err = a.Perform(t.ctx, room)
		if pending { // The step is still open, so the advice to try again holds.
			wantErr(t, err, client.ErrNotPerformed)
			equal(t, "the second try's room", t.perform(a, room).State, v1.ClaimState_CLAIM_STATE_COMMITTED)
			continue
		}
		undone, _ := errors.AsType[*client.Undone](err)
		wantErr(t, err, client.ErrUndone)
		equal(t, "the reopened epoch", t.begin(client.Step{Task: t.task + name, Name: "hotel", Reopen: undone}).Epoch(), 2)
	}
}

func aCallWithNoRequestIsRefusedInItsFirstRun(t *trip) {
	a, room, charge := t.begin(t.step("hotel")), t.a.stay(3, 6), t.payment(0)
	t.perform(a, t.a.stay(1, 2))
	room.Request, charge.Request, charge.Price = nil, nil, client.TotalOfNeeds
	for _, e := range []client.Effect{room, charge} {
		_, err := a.Perform(t.ctx, e)
		wantErr(t, err, client.ErrInvalid)
		_, err = t.client.Perform(t.ctx, client.Step{Task: t.task, Name: "alone", Input: []byte("the job")}, e)
		wantErr(t, err, client.ErrInvalid)
	}
	room.Call = nil
	_, err := a.PerformAll(t.ctx, client.Batch{Effects: []client.Effect{room}, Call: func(context.Context, []*client.Item) error { return nil }})
	wantErr(t, err, client.ErrInvalid)
	equal(t, "calls", t.a.called()+t.b.called(), 1)
	wantErr(t, a.Finish(t.ctx, nil), client.ErrUnmet)
}

func aCallThatFailedWithoutItsTokenIsNotFreedByAMiss(t *trip) {
	var misses atomic.Int32
	inn := client.Provider{Name: t.task + "/inn", LateCallBound: time.Millisecond, Check: func(context.Context, *client.Claim) (client.Finding, error) {
		misses.Add(1)
		return client.Finding{Outcome: client.Absent}, nil
	}}
	must(t, t.client.SetProvider(t.ctx, inn))
	serve(t, t.client, inn)
	failing := func(err error) client.Effect {
		e := t.a.stay(3, 6)
		e.Provider, e.Call = inn.Name, func(context.Context, *client.Grant) ([]byte, error) { return nil, err }
		return e
	}
	promised := failing(context.DeadlineExceeded)
	promised.SendsToken = true
	for _, unsent := range []client.Effect{failing(client.Declined(errors.New("the guest has no name"))), promised} {
		_, err := t.begin(t.step("hotel")).Perform(t.ctx, unsent)
		wantErr(t, err, client.ErrNotPerformed)
	}
	step := t.step("hotel")
	step.Patience = client.NoWait
	_, err := t.begin(step).Perform(t.ctx, failing(errors.New(`the answer has no "id"`)))
	wantErr(t, err, client.ErrUnresolved)
	before := misses.Load()
	eventually(t, "it is missed twice, or freed", func() bool { return misses.Load() >= before+2 || len(t.open()) == 0 })
	equal(t, "claims in doubt", len(t.open()), 1)
}

func aLongChainHasAllOfItsReceipts(t *trip) {
	const parts = 11
	voucher := bytes.Repeat([]byte("x"), 400_000)
	whole := func(chain []*v1.Amended) (n int) {
		for _, part := range chain {
			if bytes.Equal(part.Receipt, voucher) {
				n++
			}
		}
		return n
	}
	var cancelSaw atomic.Int64
	hotel := client.Provider{Name: t.task + "/inn", CancelsAmendments: true, Cancel: func(_ context.Context, c *client.Claim) (client.Finding, error) {
		cancelSaw.Store(int64(whole(c.Amended)))
		return client.Finding{Outcome: client.Cancelled}, nil
	}}
	must(t, t.client.SetProvider(t.ctx, hotel))
	serve(t, t.client, hotel)
	a, token := t.begin(t.step("hotel")), ""
	for n := range parts {
		night := client.Effect{Intent: &client.Intent{Kind: "lodging"}, Provider: hotel.Name, Request: fmt.Append(nil, n), Amount: int64(100 * (n + 1)), Amends: token}
		if n == 0 {
			night.Purpose, night.Currency = client.Book, "usd"
		}
		night.Call = func(_ context.Context, g *client.Grant) ([]byte, error) {
			equal(t, "receipts that the call sees", whole(g.Amended), n)
			return voucher, nil
		}
		token = t.perform(a, night).Token
	}
	_, err := a.Cancel(t.ctx, token)
	must(t, err)
	equal(t, "receipts that the cancel sees", cancelSaw.Load(), parts-1)
}

func aReadThatWasAcceptedBeforeAFenceHandsOutItsToken(t *trip) {
	must(t, t.client.SetProvider(t.ctx, client.Provider{Name: t.opaque.name, NeedsToken: true}))
	var a *client.Attempt
	slow := connectTo(t, client.Options{Addrs: t.addrs, Trace: func(_ context.Context, e client.TraceEvent) {
		if e.Op.GetMark().GetRead() { // The news of the fence overtakes this answer.
			t.begin(t.step("hotel"))
			<-a.Context().Done()
			_, _ = t.client.GetTask(t.ctx, t.task) // The grant has time to act on that.
		}
	}})
	a, err := slow.Begin(t.ctx, t.step("hotel"))
	must(t, err)
	_, err = a.Perform(t.ctx, t.opaque.stay(3, 6))
	wantErr(t, err, client.ErrFenced)
	equal(t, "calls", t.opaque.called(), 1)
}

func onlyTo(allowed string) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		if addr != allowed {
			return nil, errors.New("only the proxy is within reach")
		}
		return dialTCP(ctx, network, addr)
	}
}
