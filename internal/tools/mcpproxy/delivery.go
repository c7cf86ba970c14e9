package mcpproxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
)

// The methods whose requests are followed.
const callsTool, listsTools = "tools/call", "tools/list"

var errSessionEnded = errors.New("the proxy's session at the server has ended")

// delivery follows one call's requests to the upstream, to learn whether the tool can have run, and what it answered.
// The MCP SDK's errors do not say, and it drops the answers of all calls when their session ends.
type delivery struct {
	method string

	mu       sync.Mutex
	mayRun   int       // Requests that are under way, or that were not turned away.
	rejected error     // Why the last one that was turned away was.
	status   int       // Of the last answer over HTTP.
	last     *incoming // That answer, if it had a 2xx.
}

// incoming is an answer over HTTP.
type incoming struct {
	done     chan struct{}     // Closed once it has come, or never will.
	response *jsonrpc.Response // Set by then, if it has.
}

type deliveryKey struct{}

func withDelivery(ctx context.Context, method string) (context.Context, *delivery) {
	d := &delivery{method: method}
	return context.WithValue(ctx, deliveryKey{}, d), d
}

// beginDelivery is for a request that is about to be written. One that nobody follows gets a delivery of its own.
func beginDelivery(ctx context.Context, method string) *delivery {
	d, followed := ctx.Value(deliveryKey{}).(*delivery)
	if !followed || d.method != method {
		d = &delivery{method: method}
	}
	d.update(func() { d.mayRun, d.status, d.last = d.mayRun+1, 0, nil })
	return d
}

func (d *delivery) update(change func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change()
}

func (d *delivery) turnedAway(why error) { d.update(func() { d.mayRun, d.rejected = d.mayRun-1, why }) }

// neverRan returns why a call that has failed did not reach the tool, or nil if it may have.
func (d *delivery) neverRan() (why error) {
	d.update(func() {
		if d.mayRun == 0 {
			why = cmp.Or(d.rejected, errSessionEnded)
		}
	})
	return why
}

// explain prefers the reason why a request was turned away to the MCP SDK's error.
func (d *delivery) explain(err error) (why error) {
	d.update(func() { why = d.rejected })
	return cmp.Or(why, fmt.Errorf("the server's tools could not be listed: %w", withoutURL(err)))
}

func (d *delivery) lastStatus() (status int) {
	d.update(func() { status = d.status })
	return status
}

// awaitResponse returns the upstream's answer, if one has come over HTTP or is on its way.
func (d *delivery) awaitResponse(ctx context.Context) *jsonrpc.Response {
	var last *incoming
	if d.update(func() { last = d.last }); last == nil {
		return nil
	}
	select {
	case <-last.done:
		return last.response
	case <-ctx.Done():
		return nil
	}
}
