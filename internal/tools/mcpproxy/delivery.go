package mcpproxy

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"intentledger/client/sendonce"
	"intentledger/internal/tools/rules"
)

// delivery follows the HTTP requests of one tool call, to learn whether the tool can have run.
// The MCP SDK's errors do not say.
type delivery struct {
	isListing bool // The requests are for the list of tools, and call none.

	mu       sync.Mutex
	mayRun   int   // POSTs that are under way, or that were not turned away.
	rejected error // Why the last one that was turned away was.
}

type deliveryKey struct{}

func withDelivery(ctx context.Context) (context.Context, *delivery) {
	d := new(delivery)
	return context.WithValue(ctx, deliveryKey{}, d), d
}

// neverRan returns why the call did not reach the tool, or nil if it may have.
func (d *delivery) neverRan() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.mayRun > 0 {
		return nil
	}
	return d.rejected
}

// explain prefers the reason why a request was turned away to the MCP SDK's error.
func (d *delivery) explain(err error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.rejected != nil {
		return d.rejected
	}
	return fmt.Errorf("the server's tools could not be listed: %w", withoutURL(err))
}

func (d *delivery) begin() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.mayRun++
}

func (d *delivery) turnedAway(why error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.mayRun--
	d.rejected = why
}

// httpTransport adds the configured headers, sends each request once, and keeps its call's delivery.
type httpTransport struct {
	headers map[string]rules.Template
	once    *sendonce.Transport
}

func (t httpTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	req = req.Clone(req.Context())
	for name, value := range t.headers {
		req.Header.Set(name, value.String())
	}
	d, followed := req.Context().Value(deliveryKey{}).(*delivery)
	if !followed || req.Method != http.MethodPost {
		return t.once.RoundTrip(req)
	}
	d.begin()
	res, err := t.once.RoundTrip(req)
	if err == nil && d.sessionExpired(req, res) {
		d.turnedAway(fmt.Errorf("the proxy's session at the server has expired (HTTP %d)", res.StatusCode))
		// The MCP SDK ends its session only for a 404 with no JSON-RPC error in it.
		_ = res.Body.Close()
		res.StatusCode, res.Body = http.StatusNotFound, http.NoBody
	} else if why := rejection(res, err); why != nil {
		d.turnedAway(why)
	}
	return res, err
}

// sessionExpired allows for servers that answer 400 to a session they have forgotten. That status
// could also be a tool's own failure, so it counts only for a request that calls no tool.
func (d *delivery) sessionExpired(req *http.Request, res *http.Response) bool {
	unknown := res.StatusCode == http.StatusNotFound || res.StatusCode == http.StatusBadRequest && d.isListing
	return unknown && req.Header.Get("Mcp-Session-Id") != ""
}

// rejection returns nil unless a request was turned away before any tool saw it. These statuses
// show that only because the request was sent once: a tool's own failure comes with status 200.
func rejection(res *http.Response, err error) error {
	switch {
	case errors.Is(err, sendonce.ErrNotSent):
		return fmt.Errorf("the server could not be reached: %w", err)
	case err != nil:
		return nil
	case res.StatusCode == http.StatusTooManyRequests:
		return rules.ErrTooManyRequests
	case res.StatusCode == http.StatusUnauthorized:
		return errors.New("the server does not accept the proxy's credentials (HTTP 401)")
	}
	return nil
}
