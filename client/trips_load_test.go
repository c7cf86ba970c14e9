package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"intentledger/client"
	"intentledger/client/checks"
	"intentledger/internal/tools/localcluster/clustertest"
)

// books is a fencing provider's own account of what it has sold, in all trips.
type books struct {
	mu     sync.Mutex
	byCall map[string]*sale // By token. Nil if that is barred.
	rooms  map[string]int   // By trip.
	noRoom []string         // Trips whose last room was cancelled.
}

type sale struct {
	trip, kind string
	amount     int64
	cancelled  bool
}

func (b *books) sell(token string, g *client.Grant, s sale) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, barred := b.byCall[token]; barred {
		return client.Declined(nil)
	}
	if len(g.Amended) > 0 {
		b.byCall[token] = b.byCall[g.Amended[0].Token]
		b.byCall[token].amount -= s.amount
		return nil
	}
	b.byCall[token] = &s
	if s.kind == "lodging" {
		b.rooms[s.trip]++
	}
	return nil
}

func (b *books) findOrBar(_ context.Context, c *client.Claim) ([]byte, bool, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := b.byCall[c.Token]
	b.byCall[c.Token] = s
	return nil, s != nil, nil
}

func (b *books) cancel(_ context.Context, c *client.Claim) (int64, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := b.byCall[c.Token]
	if s.kind == "lodging" && !s.cancelled {
		b.rooms[s.trip]--
		if b.rooms[s.trip] == 0 {
			b.noRoom = append(b.noRoom, s.trip)
		}
	}
	s.cancelled = true
	return 0, nil
}

// effect crashes its attempt in one call of four, before or after the provider has acted.
func (b *books) effect(a *client.Attempt, s sale) client.Effect {
	call := func(_ context.Context, g *client.Grant) ([]byte, error) {
		token, err := g.ReadToken()
		luck := rand.N(8)
		if err == nil && luck != 0 {
			err = b.sell(token, g, s)
		}
		if luck < 2 {
			a.Crash()
		}
		return nil, err
	}
	return client.Effect{Intent: &client.Intent{Kind: s.kind}, Provider: "books", Request: []byte(s.kind), Amount: s.amount, Currency: "usd", Call: call}
}

// travel books and pays 300, swaps for a room of 450 and pays that instead, and has 50 refunded.
func (b *books) travel(ctx context.Context, c *client.Client, trip string) error {
	var charge string
	bookAndPay := func(price int64) func(context.Context, *client.Attempt) ([]byte, error) {
		return func(ctx context.Context, a *client.Attempt) ([]byte, error) {
			stay, payment := b.effect(a, sale{trip: trip, kind: "lodging", amount: price}), b.effect(a, sale{trip: trip, kind: "payment", amount: price})
			stay.Purpose, stay.IfDiffers, payment.Purpose = client.Book, client.Swap, client.Charge
			room, err := a.Perform(ctx, stay)
			if err != nil {
				return nil, err
			}
			payment.Needs, payment.IfDiffers = []*client.Need{client.NeedToken(room.Token)}, client.Replace
			paid, err := a.Perform(ctx, payment)
			return []byte(paid.GetToken()), err
		}
	}
	refund := func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		less := b.effect(a, sale{trip: trip, kind: "payment", amount: 50})
		less.Purpose, less.Key, less.Of = client.Refund, "goodwill", charge
		_, err := a.Perform(ctx, less)
		return nil, err
	}
	steps := []func(context.Context, *client.Attempt) ([]byte, error){bookAndPay(300), bookAndPay(450), refund}
	for i := 0; i < len(steps); {
		result, err := c.Run(ctx, client.Step{Task: trip, Name: fmt.Sprint(i), Takeover: true}, steps[i])
		switch {
		case err == nil:
			charge, i = string(result), i+1
		case !errors.Is(err, client.ErrCrashed) && !errors.Is(err, client.ErrFenced):
			return fmt.Errorf("step %d of %s: %w", i, trip, err)
		}
	}
	return nil
}

func TestTripsEndRightWhileAttemptsAndNodesFail(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, 3), within(t, 5*time.Minute)
	c := connectTo(t, client.Options{Addrs: cluster.Addrs()})
	b := &books{byCall: map[string]*sale{}, rooms: map[string]int{}}
	p := client.Provider{Name: "books", Check: checks.Fencing(b.findOrBar), Cancel: checks.Cancel(b.cancel)}
	must(t, c.SetProvider(ctx, p))
	serve(t, c, p)

	var begun atomic.Int64
	var enough atomic.Bool
	var travellers sync.WaitGroup
	stop := func() { enough.Store(true); travellers.Wait() }
	defer stop()
	for range 32 {
		travellers.Go(func() {
			for !enough.Load() {
				if err := b.travel(ctx, c, fmt.Sprint("trip-", begun.Add(1))); err != nil {
					t.Error(err)
				}
			}
		})
	}
	progress := func() {
		wanted := begun.Load() + 64
		eventually(t, "trips go on", func() bool { return begun.Load() >= wanted })
	}
	for _, node := range cluster.Nodes {
		progress()
		must(t, node.Kill())
		progress()
		must(t, node.Start())
		must(t, cluster.WaitServing(ctx))
	}
	stop()
	b.audit(t, c, begun.Load())
}

func (b *books) audit(t *testing.T, c *client.Client, trips int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	sold, counted := map[string]int64{}, map[*sale]bool{nil: true}
	for _, s := range b.byCall {
		if !counted[s] && !s.cancelled {
			sold[s.trip+" "+s.kind] += s.amount
		}
		counted[s] = true
	}
	equal(t, "trips that were left with no room", fmt.Sprint(b.noRoom), "[]")
	for n := range trips {
		trip := fmt.Sprint("trip-", n+1)
		equal(t, trip+" at its provider", [2]int64{sold[trip+" lodging"], sold[trip+" payment"]}, [2]int64{450, 400})
		standing, err := c.Standing(t.Context(), trip)
		must(t, err)
		equal(t, trip+" in the ledger", fmt.Sprint(standing.Totals), "map[lodging:450 payment:400]")
	}
	t.Logf("%d trips", trips)
}
