package client

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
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
	lot     int // A random number that breaks ties, so that a fleet's homes are spread out.
	link    atomic.Pointer[link]
	demand  atomic.Int32  // Requests of late that would have gone to it, if it had had a link.
	failing atomic.Bool   // failure is set.
	tried   chan struct{} // Closed when the first dial has ended.
	// refusedUpgrade has its next link make unary calls. The one after that asks for a stream again.
	refusedUpgrade atomic.Bool
	sessions       tls.ClientSessionCache // Its own, since nodes may share a host name.

	// Under cluster.mu.
	named     bool  // The user gave this address,
	pinned    bool  // and to At.
	wasNamed  bool  // It was a seed before the ledger moved. The ledger may come back to it.
	answered  bool  // It has had a link.
	wasReset  bool  // Its last link had lasted, and then broke without falling silent.
	dismissed bool  // The node itself ended that link, so another is better.
	failure   error // Why its last dial or link failed, unless it has a link.
	dials     int   // How many have been started,
	dialling  int   // and how many of those have not ended.
	dialedAt  time.Time
	pause     time.Duration
	// The next dial waits until due, or only until soonest if no node is up.
	soonest, due time.Time
}

// up returns the node's link if it takes operations, or nil.
func (n *node) up() *link {
	if l := n.link.Load(); l != nil && l.inUse() {
		return l
	}
	return nil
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

// connect dials, and probes with GetRoutes.
func (n *node) connect(ctx context.Context, turn int) (*link, error) {
	l, err := n.cluster.dialer.open(n, turn)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { l.fail(errOvertaken) })
	err = l.probe()
	if !stop() {
		return nil, unreachable(n.addr, errOvertaken)
	}
	if err != nil {
		err = n.cluster.dialer.explain(l, err)
		l.fail(err)
		return nil, err
	}
	if secure := l.http.TLSClientConfig; secure != nil {
		secure.NextProtos = nil // Any further connection of the link is for work that waits.
	}
	l.carrier.start()
	return l, nil
}

// rest notes why the node has no link, and sets the time of its next dial. It needs cluster.mu.
func (n *node) rest(err error) {
	l := n.link.Load()
	lasted := l != nil && time.Since(n.dialedAt) >= longRedialPause
	if lasted {
		n.pause = 0
	}
	n.wasReset = lasted && !l.aside.Load() && !errors.Is(err, errUnused)
	n.dismissed = n.wasReset && l.dismissed.Load()
	n.pause = max(2*n.pause, redialPause)
	least := redialPause
	switch {
	case errors.Is(err, errUnused):
		err = nil
	case denied(err):
		n.pause, least = deniedPause, deniedPause
	case n.answered || n.named || n.wasNamed:
		n.pause = min(n.pause, longRedialPause)
	default:
		n.pause = min(n.pause, strangerPause)
		least = n.pause
	}
	n.soonest, n.due = n.dialedAt.Add(jittered(least)), n.dialedAt.Add(jittered(n.pause))
	n.record(nil, err)
}

// record needs cluster.mu.
func (n *node) record(l *link, failure error) {
	n.link.Store(l)
	n.failure, n.answered = failure, n.answered || l != nil
	n.failing.Store(failure != nil)
	n.demand.Store(0)
}

func jittered(d time.Duration) time.Duration { return d/2 + rand.N(d/2) }

func unreachable(addr string, cause any) error {
	return errorf(connect.CodeUnavailable, "node %s: %v", addr, cause)
}
