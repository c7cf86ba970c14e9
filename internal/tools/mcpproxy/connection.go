package mcpproxy

import (
	"context"
	"sync"

	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// Once the proxy has given up on a call, any question on that connection may be the call's own, so none passes.
// If the upstream is one that asks, later tool calls therefore go over a new connection.

// A connection is one session with the upstream, and the tool calls that are open on it.
type connection struct {
	*mcp.ClientSession
	open  openCalls
	users sync.WaitGroup
}

func (p *Proxy) dial(ctx context.Context) (c *connection, err error) {
	c = &connection{}
	newest := &mcp.ClientSessionOptions{ProtocolVersion: p.protocols()[0]}
	c.ClientSession, err = mcp.NewClient(identity, p.clientOptions(&c.open)).Connect(ctx, p.config.Upstream.transport(p.config.room, p.log), newest)
	return c, withoutURL(err)
}

// connectionForCall gives the connection for a tool call. The caller must call users.Done.
func (p *Proxy) connectionForCall(ctx context.Context) *connection {
	p.redialling.Lock()
	defer p.redialling.Unlock()
	if old := p.forCalls.Load(); old.open.missesQuestions() {
		if fresh, err := p.dial(ctx); err != nil {
			p.log.Warn("no questions pass until the upstream takes a new connection", "error", err)
		} else {
			p.forCalls.Store(fresh)
			go p.retire(old)
			go p.endWith(fresh)
			if level := p.logLevel.Load(); level != nil {
				_ = fresh.SetLoggingLevel(ctx, level) //nolint:staticcheck // Servers still use logging. The call does not depend on it.
			}
		}
	}
	c := p.forCalls.Load()
	c.users.Add(1)
	return c
}

// retire leaves the first connection open, since the agent's subscriptions are on it.
func (p *Proxy) retire(old *connection) {
	if old.users.Wait(); old != p.upstream {
		_ = old.Close()
	}
}

// endWith ends the proxy if the upstream closes a connection that is still in use.
func (p *Proxy) endWith(c *connection) {
	if _ = c.Wait(); p.forCalls.Load() == c {
		_ = p.upstream.Close()
	}
}

// Close disconnects from the upstream, and ends it if it is a command.
func (p *Proxy) Close() {
	_ = p.forCalls.Load().Close()
	_ = p.upstream.Close()
}
