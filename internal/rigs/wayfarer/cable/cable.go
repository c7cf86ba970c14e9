// Package cable lets a client inside this process die as a whole process or machine would.
package cable

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

var (
	errDead = errors.New("this worker is dead")
	longAgo = time.Unix(1, 0)
)

// A Cable carries all connections of one client. Give its Dial to the client. The zero value is ready.
type Cable struct {
	silent atomic.Bool

	mu      sync.Mutex
	dead    bool
	sockets map[*net.TCPConn]struct{}
}

// Dial connects, unless the cable has been silenced or reset.
func (c *Cable) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	if c.isDead() {
		return nil, errDead
	}
	dialed, err := dialerFor(addr).DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	socket := dialed.(*net.TCPConn)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.dead {
		return nil, errors.Join(errDead, socket.Close())
	}
	if c.sockets == nil {
		c.sockets = map[*net.TCPConn]struct{}{}
	}
	c.sockets[socket] = struct{}{}
	return &conn{Conn: socket, cable: c}, nil
}

func (c *Cable) isDead() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.dead
}

// Silence lets nothing more through. The sockets stay open until Reset, even if the client closes
// them, so the nodes learn nothing.
func (c *Cable) Silence() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dead = true
	c.silent.Store(true)
}

// Reset breaks every connection, as the kernel does for a process that is killed.
func (c *Cable) Reset() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dead = true
	c.resetSockets()
}

// Interrupt breaks every connection of a live client, as a load balancer does that restarts, and returns
// their number. The client may dial again.
func (c *Cable) Interrupt() (broken int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.dead {
		return 0
	}
	defer c.resetSockets()
	return len(c.sockets)
}

func (c *Cable) resetSockets() {
	for socket := range c.sockets {
		_ = socket.SetLinger(0) // These fail only for a socket that has already gone.
		_ = socket.Close()
	}
	c.sockets = nil
}

type conn struct {
	net.Conn
	cable *Cable
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.cable.silent.Load() {
		return 0, errDead
	}
	return n, err
}

func (c *conn) Write(p []byte) (int, error) {
	if c.cable.silent.Load() {
		return 0, errDead
	}
	return c.Conn.Write(p)
}

func (c *conn) Close() error {
	c.cable.mu.Lock()
	defer c.cable.mu.Unlock()
	if c.cable.silent.Load() {
		return c.SetDeadline(longAgo) // Wakes the client's reader, and sends nothing.
	}
	delete(c.cable.sockets, c.Conn.(*net.TCPConn))
	return c.Conn.Close()
}
