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
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"intentledger/client"
	"intentledger/client/sendonce"
	"intentledger/internal/tools/mcpproxy"
	"intentledger/internal/tools/rules"
)

const (
	// room bounds the bytes of the protected requests in progress. Each counts as at least leastRoom, so there are at most 16,384.
	room, leastRoom = 512 << 20, 32 << 10
	// bodyTime is how long an agent may take to send a protected request's body, or to read its answer. Each holds room meanwhile.
	bodyTime = 30 * time.Second
	// maxTaskReads bounds the tasks that are being read. Each read holds a page of some megabytes.
	maxTaskReads = 32
)

// Gateway serves one file.
type Gateway struct {
	config    *Config
	log       *slog.Logger
	warnings  *rate.Sometimes
	keys      [][sha256.Size]byte
	once      *sendonce.Transport
	reads     *http.Transport
	room      *semaphore.Weighted
	answers   *rules.Room
	taskReads *semaphore.Weighted
	servers   map[string]*mcpproxy.Endpoint

	ledger       *client.Client // Set by Serve.
	providersSet chan struct{}  // Closed once the cluster has the providers' settings.
}

// New reaches the file's MCP servers, and checks it against their tools. ctx bounds only that.
// With no keys, the gateway must listen on loopback. The caller must Close it.
func New(ctx context.Context, c *Config, keys []string, log *slog.Logger) (*Gateway, error) {
	base := rules.NewTransport()
	g := &Gateway{
		config: c, log: log, warnings: &rate.Sometimes{First: 10, Interval: time.Second}, once: sendonce.NewTransport(base), reads: base,
		room: semaphore.NewWeighted(room), answers: rules.NewRoom(), taskReads: semaphore.NewWeighted(maxTaskReads),
		servers: map[string]*mcpproxy.Endpoint{}, providersSet: make(chan struct{}),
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
		server.Open(ledger)
		work(func() error { return server.Run(working) })
	}
	front := &http.Server{Handler: g, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, ErrorLog: slog.NewLogLogger(g.log.Handler(), slog.LevelWarn)}
	all.Go(func() error {
		if err := front.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	<-serving.Done()
	patient, stop := context.WithTimeout(working, g.config.longestRequest())
	defer stop()
	if front.Shutdown(patient) != nil { // Only a request that passes through can take that long.
		_ = front.Close()
	}
	stopWork()
	return all.Wait()
}

// longestRequest is how long a protected one may take, with all its waits.
func (c *Config) longestRequest() time.Duration {
	longest := 2*(c.Wait.Duration+rules.Slack) + c.Timeout.Duration
	for _, server := range c.servers {
		longest = max(longest, server.LongestCall())
	}
	return longest
}

type (
	claimFilter = func(*client.Claim) bool
	taskReader  = func(context.Context, *client.Client, string, claimFilter) ([]*client.Claim, error)
)

func (g *Gateway) claims(ctx context.Context, task string, wanted claimFilter) ([]*client.Claim, error) {
	return g.readTask(ctx, rules.Claims, task, wanted)
}

func (g *Gateway) readTask(ctx context.Context, read taskReader, task string, wanted claimFilter) ([]*client.Claim, error) {
	if err := g.taskReads.Acquire(ctx, 1); err != nil {
		return nil, context.Cause(ctx)
	}
	defer g.taskReads.Release(1)
	return read(ctx, g.ledger, task, wanted)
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
		refusal.write(w, r)
	} else if reply := g.dispatch(w, r); reply != nil {
		reply.write(w, r)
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
