package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
)

const (
	// redialPause is short beside the shortest lease, since after a full outage the first
	// node to return must be found before leases run out.
	redialPause = 100 * time.Millisecond
	// While another node is up, the pause doubles up to this, so that a fleet does not bury a slow
	// node in connections. A link that has lasted as long starts the doubling again.
	longRedialPause = time.Second
	// A member that has never answered is probably out of reach for good.
	strangerPause = 10 * time.Second
	deniedPause   = time.Second
)

// node is an address that may be dialled. It has a link only after it has answered a
// probe, so a node that is dead or out of reach never holds up an operation.
type node struct {
	cluster *cluster
	addr    string
	link    atomic.Pointer[link]
	wanted  atomic.Bool
	tried   chan struct{} // Closed when the first dial has ended.

	// Under cluster.mu.
	named   bool  // The user gave this address.
	failure error // Why there is no link; nil during the first dial.
}

// up returns the node's link if it takes operations, or nil.
func (n *node) up() *link {
	if l := n.connected(); l != nil && l.inUse() {
		return l
	}
	return nil
}

// connected returns the node's link even if that is set aside, or nil.
func (n *node) connected() *link {
	if l := n.link.Load(); l != nil && l.ctx.Err() == nil {
		return l
	}
	return nil
}

// want is up, but also has the node kept connected from now on.
func (n *node) want() *link {
	if !n.wanted.Load() && n.wanted.CompareAndSwap(false, true) {
		go n.keepConnected()
	}
	return n.up()
}

// ready is up, but allows a first dial the time that a silent node would get. n may be nil.
func (n *node) ready(ctx context.Context) *link {
	if n == nil {
		return nil
	}
	if l := n.up(); l != nil {
		return l
	}
	select {
	case <-n.tried:
	case <-ctx.Done():
	case <-time.After(n.cluster.dialer.silence):
	}
	return n.up()
}

func (n *node) keepConnected() {
	c := n.cluster
	pause, known := redialPause/2, false
	for first := true; ; first = false {
		began := time.Now()
		l, err := n.connect()
		c.record(n, l, err)
		if first {
			close(n.tried)
		}
		if l != nil {
			<-l.ctx.Done()
			err, known = context.Cause(l.ctx), true
			c.record(n, nil, err)
			if time.Since(began) >= longRedialPause {
				pause = redialPause / 2
			}
		}
		least := redialPause
		switch {
		case c.retire(n):
			return
		case denied(err):
			pause, least = deniedPause, deniedPause
		case known || c.isSeed(n):
			pause = min(2*pause, longRedialPause)
		default:
			pause = min(2*pause, strangerPause)
			least = pause
		}
		if !c.rest(began.Add(jittered(least)), began.Add(jittered(pause))) {
			return
		}
	}
}

func jittered(d time.Duration) time.Duration { return d/2 + rand.N(d/2) }

// rest waits until the first time, and then until the second unless no node is up. It reports whether the client is still open.
func (c *cluster) rest(least, most time.Time) bool {
	select {
	case <-time.After(time.Until(least)):
	case <-c.open.Done():
		return false
	}
	over := time.After(time.Until(most))
	for {
		changed, _ := c.trouble() // Taken before the look, so no change is missed.
		if !slices.ContainsFunc(c.links(nil), (*link).inUse) {
			return true
		}
		select {
		case <-changed:
		case <-over:
			return true
		case <-c.open.Done():
			return false
		}
	}
}

// connect dials, and probes with GetRoutes.
func (n *node) connect() (*link, error) {
	l, err := n.cluster.dialer.open(n)
	if err != nil {
		return nil, err
	}
	if err := l.probe(); err != nil {
		err = n.cluster.dialer.explain(l.ctx, n.addr, err)
		l.fail(err)
		return nil, err
	}
	l.carrier.start()
	return l, nil
}

func unreachable(addr string, cause any) error {
	return errorf(connect.CodeUnavailable, "node %s: %v", addr, cause)
}
