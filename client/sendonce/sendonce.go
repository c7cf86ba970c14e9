// Package sendonce is an HTTP transport for provider calls, which sends each request at most once:
//
//	provider := &http.Client{Transport: sendonce.NewTransport(nil)}
//
// When a reused connection breaks, net/http silently sends a GET again, and any request with an
// Idempotency-Key. The caller then sees only the second answer, so a 429 or 401 can hide a send that
// acted, and declining on it books twice.
//
// It speaks only HTTP/1.1, where a connection carries one request at a time. Over HTTP/2 one connection's end
// puts all its calls in doubt, and healthy servers end theirs: nginx does after 1,000 requests.
package sendonce

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
)

var (
	// ErrNotSent marks a failure from before there was a connection, such as a refused one.
	// If the request was the call's only one, that is proof enough for client.Declined.
	ErrNotSent = errors.New("the request was not sent")
	// ErrRedirected is the failure of a request that was answered with a redirect. It may have acted.
	ErrRedirected = errors.New("the request was redirected, and is not sent again")
)

// Transport is an http.RoundTripper that never repeats a request, and follows no redirect.
type Transport struct {
	pooled *http.Transport
	// fresh is for requests with no body, which net/http can always replay. It does so only on a
	// reused connection.
	fresh *http.Transport
}

// NewTransport returns a Transport with a copy of base's settings. Nil means http.DefaultTransport's.
func NewTransport(base *http.Transport) *Transport {
	if base == nil {
		base, _ = http.DefaultTransport.(*http.Transport)
	}
	if base == nil { // The program has wrapped the default.
		base = &http.Transport{Proxy: http.ProxyFromEnvironment}
	}
	pooled := base.Clone()
	pooled.Protocols = new(http.Protocols)
	pooled.Protocols.SetHTTP1(true)
	pooled.TLSNextProto = nil
	if pooled.TLSClientConfig != nil {
		pooled.TLSClientConfig.NextProtos = nil // The copy may offer HTTP/2.
	}
	fresh := pooled.Clone()
	fresh.DisableKeepAlives = true
	return &Transport{pooled: pooled, fresh: fresh}
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(req *http.Request) (*http.Response, error) {
	hasBody := req.Body != nil && req.Body != http.NoBody
	if req.Response != nil { // http.Client is following a redirect.
		if hasBody {
			_ = req.Body.Close()
		}
		return nil, ErrRedirected
	}
	var connected atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }}
	once := req.WithContext(httptrace.WithClientTrace(req.Context(), trace))
	once.GetBody = nil // A body that cannot be read again cannot be sent again.
	transport := t.fresh
	if hasBody {
		transport = t.pooled
	}
	res, err := transport.RoundTrip(once)
	if err != nil && !connected.Load() {
		return nil, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	return res, err
}

// CloseIdleConnections is what http.Client's method of that name calls.
func (t *Transport) CloseIdleConnections() { t.pooled.CloseIdleConnections() }
