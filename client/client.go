// Package client is the Go SDK of intentledger. It keeps an agent that crashes and is
// retried from making the same booking twice:
//
//	step := client.Step{Task: "trip-9", Name: "hotel"}
//	receipt, err := ledger.Run(ctx, step, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
//		hotel := chooseHotel(ctx)
//		stay, err := a.Perform(ctx, client.Effect{
//			Intent:    &client.Intent{Kind: "lodging", Span: client.Nights(checkIn, checkOut)},
//			Provider:  hotel.Provider,
//			IfDiffers: client.KeepOrSwap,
//			Call: func(ctx context.Context, g *client.Grant) ([]byte, error) {
//				token, err := g.ReadToken()
//				if err != nil {
//					return nil, err
//				}
//				return hotel.Book(ctx, token)
//			},
//		})
//		return stay.GetReceipt(), err
//	})
//
// Some process must also [Client.Serve] each provider, so that calls whose outcome is
// unknown get checked. docs/sdk.md is the guide, and docs/protocol.md has the rules.
package client

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// The messages of the API that appear in the SDK's own signatures.
type (
	// Intent is what an effect is for. Effects whose intents overlap exclude each other.
	Intent = v1.Intent
	// Span is a half-open range, such as the nights of a stay.
	Span = v1.Span
	// Claim is the ledger's record of one provider call.
	Claim = v1.Claim
)

// Client talks to one cluster. It is safe for concurrent use, and one is enough for a
// process.
type Client struct {
	*core
	first    *node     // Set by At.
	observer *observer // Set in observe-only mode.
}

// core is what a Client shares with the views that At makes of it.
type core struct {
	cluster   *cluster
	leases    *renewer
	turnstile *turnstile
	trace     func(context.Context, TraceEvent)
	log       *slog.Logger
	wallClock func() time.Time
	hooks     Hooks
	unheard   unheardReports

	kinds sync.Map // By name, the ready.Kind of each provider that this client has set or served, and that needs the token.

	open  context.Context // Ends at Close.
	close context.CancelCauseFunc
	loops sync.WaitGroup
}

// New returns a client, and starts connecting in the background. It fails only on bad
// options; a wrong key or certificate fails the first operation.
func New(o Options) (*Client, error) {
	d, seeds, err := newDialer(o)
	if err != nil {
		return nil, err
	}
	c := &core{turnstile: processTurnstile, trace: o.Trace, log: o.Log, wallClock: o.WallClock, hooks: o.Hooks}
	if c.wallClock == nil {
		c.wallClock = time.Now
	}
	if c.log == nil {
		c.log = slog.Default()
	}
	c.unheard.byTask = map[string]map[string]chan struct{}{}
	c.open, c.close = context.WithCancelCause(context.Background())
	c.cluster = newCluster(c.open, d, seeds)
	c.leases = &renewer{leaseClock: newLeaseClock(c.wallClock), core: c, sooner: make(chan struct{}, 1)}
	c.loops.Go(c.cluster.keepConnected)
	c.loops.Go(c.cluster.watch)
	c.loops.Go(c.leases.run)
	if o.ObserveOnly {
		return &Client{core: c, observer: newObserver(&Client{core: c})}, nil
	}
	return &Client{core: c}, nil
}

// Close fails all operations with ErrClosed. Live attempts are not released: their
// leases run out. It first waits up to two seconds for the ledger to hear of calls that were not made, or in observe-only mode of the last calls.
func (c *Client) Close() {
	if c.observer != nil && c.open.Err() == nil {
		c.observer.drain()
	}
	c.unheard.drain()
	c.close(ErrClosed)
	c.loops.Wait()
}

// At returns a view of the client that sends each operation to the node at addr first,
// instead of to the leader, unless that node is known to be down. The view shares the
// client's connections, and closes with it.
func (c *Client) At(addr string) (*Client, error) {
	_, hostPort, err := splitAddr(addr)
	if err != nil {
		return nil, err
	}
	return &Client{core: c.core, first: c.cluster.pin(hostPort), observer: c.observer}, nil
}

// elsewhere returns a view that sends a task's operations to another node than this view does, if one is up.
func (c *Client) elsewhere(task string) *Client {
	routes := c.cluster.table.Load()
	if routes == nil {
		return c
	}
	r := routes.find(task)
	if other := r.pick(cmp.Or(c.first, r.leader.Load())); other != nil {
		return &Client{core: c.core, first: other.node}
	}
	return c
}

// sleep returns early, with the cause, if ctx ends or the client is closed.
func (c *core) sleep(ctx context.Context, d time.Duration) error {
	t := time.NewTimer(d)
	defer t.Stop()
	select {
	case <-t.C:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-c.open.Done():
		return ErrClosed
	}
}
