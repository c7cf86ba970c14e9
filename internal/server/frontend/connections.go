package frontend

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/budget"
	"intentledger/internal/server/chain"
	"intentledger/internal/server/socket"
)

// connections bounds a server's open connections. At the limit a new one takes the place of the one
// that has been idle for longest, so any number of keep-alive clients are served in turn. A connection
// counts as idle until a request on it has passed the door, so strangers cannot keep their places.
type connections struct {
	limit int64
	full  *v1.Error

	unhurried         *lobby
	handshakes        turns
	betweenHandshakes socket.Breather // For whoever has the turn.

	mu         sync.Mutex
	open, busy int64
	idle       chain.List[connection, *connection] // Those that are not busy, longest first.
}

type connection struct {
	socket.Conn
	chain.Link[connection]
	of                       *connections
	hasTurn                  atomic.Bool
	hasRequest, busy, closed bool // Under connections.mu.
}

func newConnections(limit int64) *connections {
	return &connections{limit: limit, unhurried: newLobby(), full: budget.LimitError("node", limit, "connections")}
}

// add returns nil if the limit is reached and every connection is busy.
func (cs *connections) add(conn net.Conn) *connection {
	cs.mu.Lock()
	full, longestIdle := cs.open >= cs.limit, cs.idle.First()
	cs.mu.Unlock()
	if full && longestIdle == nil {
		return nil
	}
	if full {
		_ = longestIdle.Close() // Its client dials again, as after the idle timeout.
	}
	c := &connection{Conn: socket.Conn{Conn: conn}, of: cs}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.open++
	cs.idle.Push(c)
	return c
}

func connectionOf(conn net.Conn) *connection {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return conn.(*connection)
}

type connectionKey struct{}

// withConnection is the server's ConnContext hook.
func withConnection(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connectionOf(conn))
}

// follow is the server's ConnState hook.
func (cs *connections) follow(conn net.Conn, state http.ConnState) {
	c := connectionOf(conn)
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if c.closed {
		return
	}
	if c.hasRequest = state == http.StateActive || state == http.StateHijacked; !c.hasRequest {
		c.setBusy(false)
	} else if !c.busy { // A health check's is then the last to be closed.
		cs.idle.Remove(c)
		cs.idle.Push(c)
	}
}

func (c *connection) setBusy(busy bool) {
	switch {
	case busy && !c.busy:
		c.of.busy++
		c.of.idle.Remove(c)
	case !busy && c.busy:
		c.of.busy--
		c.of.idle.Push(c)
	}
	c.busy = busy
}

// keep makes a request's connection busy until it has no request left, unless too many others are.
// A sixteenth of the places are thus always to be had, by health checks and operators.
func (cs *connections) keep(r *http.Request, p budget.Priority) *v1.Error {
	return cs.keepWithin(r, max(p.Of(cs.limit*15/16), 1))
}

func (cs *connections) keepWithin(r *http.Request, mostBusy int64) *v1.Error {
	c := r.Context().Value(connectionKey{}).(*connection)
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if c.busy || c.closed || !c.hasRequest { // Over HTTP/2 a request can end before its handler begins.
		return nil
	}
	if cs.busy >= mostBusy {
		return cs.full
	}
	c.setBusy(true)
	return nil
}

func (c *connection) Close() error {
	c.endHandshakeTurn()
	c.of.mu.Lock()
	if !c.closed {
		c.setBusy(false)
		c.of.idle.Remove(c)
		c.of.open--
		c.closed = true
	}
	c.of.mu.Unlock()
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver a refusal to a client that is still sending.
func (c *connection) CloseWrite() error {
	return c.Conn.Conn.(*net.TCPConn).CloseWrite()
}

// A boundedListener closes a connection at once if there is no place for it. Leaving it in the
// kernel's backlog would make its client wait instead of trying another node.
type boundedListener struct {
	net.Listener
	server *Server
}

func (l *boundedListener) Accept() (net.Conn, error) {
	s := l.server
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if c := s.connections.add(conn); c != nil {
			return c, nil
		}
		conn.Close()
		s.crowded.Do(func() { s.log.Warn("refusing connections", "why", s.connections.full.Message) })
	}
}
