// Package gateway stands in front of REST APIs and MCP servers, and turns the requests that act into protected effects.
// docs/gateway.md is the guide, and journal/gateway.md has the reasons.
//
// Each protected REST request is one attempt at a step of one call, which is named for its slot. Nothing
// outlives a request but the ledger's record, so any gateway can carry on another's work.
package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"intentledger/client"
	"intentledger/client/sendonce"
	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/mcpproxy"
	"intentledger/internal/tools/rules"
)

const (
	// room bounds the bytes of the protected requests in progress. Each counts as at least leastRoom, so there are at most 16,384.
	room, leastRoom = 512 << 20, 32 << 10
	// bodyTime is how long an agent may take to send a protected request's body, which holds room meanwhile.
	bodyTime = 30 * time.Second
)

// Gateway serves one file.
type Gateway struct {
	config   *Config
	log      *slog.Logger
	warnings *rate.Sometimes
	keys     [][sha256.Size]byte
	once     *sendonce.Transport
	reads    *http.Transport
	room     *semaphore.Weighted
	answers  *rules.Room
	servers  map[string]*mcpproxy.Endpoint

	ledger       *client.Client // Set by Serve.
	providersSet chan struct{}  // Closed once the cluster has the providers' settings.
}

// New reaches the file's MCP servers, and checks it against their tools. ctx bounds only that.
// With no keys, the gateway must listen on loopback. The caller must Close it.
func New(ctx context.Context, c *Config, keys []string, log *slog.Logger) (*Gateway, error) {
	base := rules.NewTransport()
	g := &Gateway{
		config: c, log: log, warnings: &rate.Sometimes{First: 10, Interval: time.Second}, once: sendonce.NewTransport(base), reads: base,
		room: semaphore.NewWeighted(room), answers: rules.NewRoom(), servers: map[string]*mcpproxy.Endpoint{}, providersSet: make(chan struct{}),
	}
	g.reads.ResponseHeaderTimeout = c.Timeout.Duration
	for _, key := range keys {
		g.keys = append(g.keys, sha256.Sum256([]byte(key)))
	}
	for _, name := range rules.Sorted(c.servers) {
		server, err := mcpproxy.NewEndpoint(ctx, c.servers[name], g.answers, log.With("mcp", name))
		if err != nil {
			g.Close()
			return nil, fmt.Errorf("mcp.%s: %w", name, err)
		}
		g.servers[name] = server
	}
	return g, nil
}

// Close disconnects from the APIs and the MCP servers.
func (g *Gateway) Close() {
	for _, server := range g.servers {
		server.Close()
	}
	g.once.CloseIdleConnections()
	g.reads.CloseIdleConnections()
}

// Serve serves agents and chores until ctx ends, and returns once the requests in progress are recorded.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener, ledger *client.Client) error {
	g.ledger = ledger
	// Chores outlast ctx, since a request in progress may be waiting for its check.
	working, stopWork := context.WithCancel(context.WithoutCancel(ctx))
	all, serving := errgroup.WithContext(ctx)
	work := func(serve func() error) {
		all.Go(func() error {
			if err := serve(); working.Err() == nil {
				return err
			}
			return nil
		})
	}
	work(func() error { return rules.Serve(working, ledger, g.providers(), g.log, g.providersSet) })
	for _, server := range g.servers {
		work(func() error { return server.Run(working, ledger) })
	}
	front := &http.Server{Handler: g, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, ErrorLog: slog.NewLogLogger(g.log.Handler(), slog.LevelWarn)}
	all.Go(func() error {
		if err := front.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	<-serving.Done()
	patient, stop := context.WithTimeout(working, 2*(g.config.Wait.Duration+slack)+g.config.Timeout.Duration)
	defer stop()
	if front.Shutdown(patient) != nil { // Only a request that passes through can take that long.
		_ = front.Close()
	}
	stopWork()
	return all.Wait()
}

// awaitProviders holds calls back while the cluster may have weaker settings than the file.
func (g *Gateway) awaitProviders(ctx context.Context) error {
	select {
	case <-g.providersSet:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (g *Gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/" && r.Method == http.MethodGet {
		g.tellHealth(w)
	} else if refusal := g.admit(r); refusal != nil {
		refusal.write(w)
	} else if reply := g.dispatch(w, r); reply != nil {
		reply.write(w)
	}
}

// tellHealth needs no key, so that a load balancer can ask.
func (g *Gateway) tellHealth(w http.ResponseWriter) {
	select {
	case <-g.providersSet:
		fmt.Fprintln(w, "ready")
	default:
		http.Error(w, "waiting for the ledger", http.StatusServiceUnavailable)
	}
}

// dispatch returns nil if it has answered the request itself.
func (g *Gateway) dispatch(w http.ResponseWriter, r *http.Request) *reply {
	name, rest, _ := strings.Cut(strings.TrimPrefix(r.URL.EscapedPath(), "/"), "/")
	if server := g.servers[name]; server != nil {
		return g.withRoom(r, func() *reply { server.ServeHTTP(w, r); return nil })
	}
	a, path := g.config.APIs[name], "/"+rest
	if a == nil {
		return refuse(http.StatusNotFound, "no_such_api", "a path must start with the name of an API in the gateway's file: %s.", strings.Join(slices.Concat(rules.Sorted(g.config.APIs), rules.Sorted(g.servers)), ", "))
	}
	segments, ok := splitPath(path)
	if !ok {
		return refuse(http.StatusBadRequest, "invalid", "a path may not have . or .. as a part.")
	}
	if slices.ContainsFunc(methodOverrides, func(name string) bool { return r.Header[name] != nil }) || r.URL.RawQuery != "" && r.URL.Query().Has("_method") {
		return refuse(http.StatusBadRequest, "invalid", "a request may not override its method.")
	}
	if route := a.match(r.Method, segments); route != nil {
		return g.withRequest(w, r, path, route.touches, func(q *request) *reply {
			return (&call{Gateway: g, route: route, header: r.Header, request: q}).perform(r.Context())
		})
	}
	if routes := a.cancelledBy(r.Method, segments); len(routes) > 0 {
		return g.withRequest(w, r, path, func(string) bool { return true }, func(q *request) *reply { return g.cancel(r.Context(), routes, q, r.Header) })
	}
	if !slices.ContainsFunc(a.passed, func(p pattern) bool { return p.matches(r.Method, segments) }) {
		return refuse(http.StatusForbidden, "no_such_route", "the gateway's file has %s %s under neither apis.%s.routes nor apis.%[3]s.pass, so it may act and is not protected.", r.Method, jsondoc.Clip(path), name)
	}
	g.pass(w, r, a, path)
	return nil
}

func (g *Gateway) withRoom(r *http.Request, serve func() *reply) *reply {
	size := min(max(r.ContentLength, leastRoom), jsondoc.MaxPayload)
	if r.ContentLength < 0 {
		size = jsondoc.MaxPayload
	}
	if !g.room.TryAcquire(size) {
		return refuseForNow("overloaded", "the gateway has too many requests in progress. Repeat this one later.")
	}
	defer g.room.Release(size)
	return serve()
}

// withRequest reads the whole of a request.
func (g *Gateway) withRequest(w http.ResponseWriter, r *http.Request, path string, reads func(field string) bool, serve func(*request) *reply) *reply {
	return g.withRoom(r, func() *reply {
		if encoding := r.Header.Get("Content-Encoding"); encoding != "" && encoding != "identity" {
			return refuse(http.StatusUnsupportedMediaType, "invalid", "the gateway must read the body, so it may not be compressed.")
		}
		control := http.NewResponseController(w)
		_ = control.SetReadDeadline(time.Now().Add(bodyTime)) // It fails only on a closed connection.
		body, err := readAll(http.MaxBytesReader(w, r.Body, jsondoc.MaxPayload), r.ContentLength)
		if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
			return tooLarge()
		} else if err != nil {
			return refuseInput(errors.New("the body did not arrive whole"))
		}
		_ = control.SetReadDeadline(time.Time{})
		q := &request{Method: r.Method, Path: path, Query: r.URL.RawQuery, Headers: map[string]string{}}
		if err := checkPairs(q.Query); err != nil {
			return refuseInput(fmt.Errorf("the query cannot be read: %w", err))
		}
		if contentType := r.Header.Get("Content-Type"); contentType != "" {
			q.Headers["Content-Type"] = contentType
		}
		if err := q.setBody(body, reads); err != nil {
			return refuseInput(err)
		}
		return serve(q)
	})
}
