package mcpproxy

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/client"
	"intentledger/internal/tools/rules"
)

// Over HTTP any gateway may get an agent's next request. So each request has a proxy of its own, which remembers
// nothing, as with a host that starts a proxy for each call. Only the link to the upstream is shared.

// redialPause is the time between two tries to reach an upstream that has gone.
const redialPause = time.Second

// ParseForHTTP reads a proxy's file that stands at key in a gateway's. task applies unless it has its own.
func ParseForHTTP(data json.RawMessage, key string, task rules.Template) (*Config, rules.Mistakes) {
	c := newConfig()
	c.overHTTP, c.Task = true, task
	if err := rules.Decode(data, c, key); err != nil {
		return nil, rules.Mistakes{err}
	}
	m := c.validate()
	m.Add(len(c.Pass) > 0, "pass", "a gateway keeps no session with an agent, so it passes on no questions or logs")
	for i, mistake := range m {
		m[i] = fmt.Errorf("%s.%w", key, mistake)
	}
	return c, m
}

func (c *Config) taskSources() []string {
	if c.overHTTP {
		return []string{rules.FromArgs, rules.FromHeader}
	}
	return []string{rules.FromArgs}
}

// Endpoint serves one upstream to any number of agents, over Streamable HTTP.
type Endpoint struct {
	config  *Config
	log     *slog.Logger
	first   *Proxy
	running atomic.Pointer[Proxy] // Nil while the upstream is away.
	handler http.Handler
}

type proxyKey struct{}

// NewEndpoint is as Connect. The caller must Close the endpoint.
func NewEndpoint(ctx context.Context, c *Config, room *rules.Room, log *slog.Logger) (*Endpoint, error) {
	c.room = room
	first, err := Connect(ctx, c, nil, log)
	if err != nil {
		return nil, err
	}
	server := func(r *http.Request) *mcp.Server { return r.Context().Value(proxyKey{}).(*Proxy).newServer() }
	// The gateway has judged the Host already, and with a key it may be any.
	options := &mcp.StreamableHTTPOptions{Stateless: true, JSONResponse: true, DisableLocalhostProtection: true}
	return &Endpoint{config: c, log: log, first: first, handler: mcp.NewStreamableHTTPHandler(server, options)}, nil
}

// LongestCall is how long a tool call may take, with all its waits.
func (c *Config) LongestCall() time.Duration {
	return waitsInACall*(c.Wait.Duration+rules.Slack) + c.Timeout.Duration
}

// Close disconnects from the upstream. Run must have returned, if it was called.
func (e *Endpoint) Close() { e.first.Close() }

// Open lets agents be served. It comes before any request, and before Run.
func (e *Endpoint) Open(ledger *client.Client) {
	e.first.ledger = ledger
	e.running.Store(e.first)
}

// Run serves chores until ctx ends. If the upstream goes away, it is reached or started again.
func (e *Endpoint) Run(ctx context.Context) error {
	for p := e.first; p != nil; p = e.reconnect(ctx) {
		err := p.run(ctx)
		e.running.Store(nil)
		p.Close()
		if !errors.Is(err, errUpstreamClosed) {
			return err
		}
		e.log.Warn("tool calls are refused until the upstream is back", "error", err)
	}
	return nil
}

// reconnect returns nil once ctx has ended.
func (e *Endpoint) reconnect(ctx context.Context) *Proxy {
	for told := ""; ; {
		starting, stop := context.WithTimeout(ctx, e.config.Timeout.Duration)
		p, err := Connect(starting, e.config, nil, e.log)
		stop()
		if err == nil {
			p.ledger = e.first.ledger
			e.running.Store(p)
			return p
		}
		if err.Error() != told {
			told = err.Error()
			e.log.Warn("the upstream is not back", "error", err)
		}
		select {
		case <-time.After(redialPause):
		case <-ctx.Done():
			return nil
		}
	}
}

func (e *Endpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	running := e.running.Load()
	if running == nil {
		w.Header().Set("Retry-After", "1")
		http.Error(w, "Not done: the MCP server behind the gateway is out of reach. Repeat this request later.", http.StatusServiceUnavailable)
		return
	}
	config, err := e.config.withHeaders(r.Header)
	if err != nil {
		http.Error(w, fmt.Sprintf("Not done: %v. It names the task, so give the same value on every retry.", err), http.StatusBadRequest)
		return
	}
	p := &Proxy{link: running.link, config: config}
	p.session.id = rand.Text()
	e.handler.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), proxyKey{}, p)))
}

// withHeaders returns the configuration with a request's headers as fixed text in the names of its tasks.
func (c *Config) withHeaders(header http.Header) (_ *Config, err error) {
	own := *c
	own.asWritten, own.header = c, url.Values(header)
	if own.Task, err = taskWith(c.Task, header); err != nil {
		return nil, err
	}
	own.Tools = map[string]*tool{}
	for name, t := range c.Tools {
		copied := *t
		if copied.Task, err = taskWith(t.Task, header); err != nil {
			return nil, err
		}
		own.Tools[name] = &copied
	}
	return &own, nil
}

func taskWith(task rules.Template, header http.Header) (rules.Template, error) {
	task = slices.Clone(task)
	for i, p := range task {
		if p.Source == rules.FromHeader {
			text, err := rules.Template{p}.Fill(rules.Scope{rules.FromHeader: url.Values(header)})
			if err != nil {
				return nil, err
			}
			task[i] = rules.Part{Text: text}
		}
	}
	return task, nil
}
