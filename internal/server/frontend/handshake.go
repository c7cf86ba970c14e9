package frontend

import (
	"crypto/tls"
	"errors"
	"slices"
	"sync"
	"time"

	"intentledger/internal/common/duplex"
)

// A TLS handshake takes as much CPU as thirty requests, and a fleet's new workers all connect at
// once. So handshakes take turns, which leaves every other core to the work in hand.
//
// A turn lasts from when a client's hello has arrived whole until the answer is ready to send. It
// never includes a wait for the client, so one that is slow or silent holds up no other.

var (
	errNoTurn = errors.New("too many clients are connecting at once")
	errGaveUp = errors.New("the client hung up before its handshake")
)

// A client gives a dial about 3 s, and a full node closes its oldest idle connection. In a long line the
// first is thus about to go, and serving it would connect nobody. So the last goes first.
const longLine = time.Second

// longestTurnWait is how long a client waits after a reset.
const longestTurnWait = 12 * time.Second

// turns is the line of handshakes.
type turns struct {
	mu    sync.Mutex
	taken bool
	line  []turnWaiter // The oldest first.
}

type turnWaiter struct {
	since   time.Time
	granted chan bool
}

// take waits for the turn, and reports whether it has come. If so, it must be passed on.
func (t *turns) take() bool { return <-t.ask(time.Now()) }

func (t *turns) ask(now time.Time) (granted <-chan bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	w := turnWaiter{now, make(chan bool, 1)}
	if t.taken {
		t.line = append(t.line, w)
	} else {
		t.taken = true
		w.granted <- true
	}
	return w.granted
}

// longestWait is 0 if nobody waits.
func (t *turns) longestWait(now time.Time) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.line) == 0 {
		return 0
	}
	return now.Sub(t.line[0].since)
}

func (t *turns) pass(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.line) > 0 && now.Sub(t.line[0].since) > longestTurnWait {
		t.line[0].granted <- false
		t.line = t.line[1:]
	}
	switch last := len(t.line) - 1; {
	case last < 0:
		t.taken, t.line = false, nil
	case now.Sub(t.line[0].since) > longLine:
		t.line[last].granted <- true
		t.line = t.line[:last]
	default:
		t.line[0].granted <- true
		t.line = t.line[1:]
	}
}

// takeHandshakeTurn is the TLS configuration's GetConfigForClient. It changes no setting for a client.
func (s *Server) takeHandshakeTurn(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	cs, c := s.connections, hello.Conn.(*connection)
	if s.canWait(hello) && !cs.unhurried.wait(c.HungUp) {
		return nil, errGaveUp
	}
	if !cs.handshakes.take() {
		return nil, errNoTurn
	}
	c.hasTurn.Store(true)
	if c.HungUp() { // It has probably been answered by another node meanwhile.
		return nil, errGaveUp
	}
	_ = c.SetDeadline(time.Now().Add(headerTimeout)) // The time in line was not the client's.
	// Otherwise each handshake would pass its core straight to the next, and a sleeping shard would not be woken.
	cs.betweenHandshakes.Breathe()
	if slices.Contains(hello.SupportedProtos, nodeProtocol) {
		return s.certs.PeerTLS(), nil
	}
	return nil, nil
}

func (s *Server) canWait(hello *tls.ClientHelloInfo) bool {
	return slices.Contains(hello.SupportedProtos, duplex.Unhurried) && s.supervisor.servesCrowd.Load()
}

func (c *connection) endHandshakeTurn() {
	if c.hasTurn.Load() && c.hasTurn.Swap(false) {
		c.of.handshakes.pass(time.Now())
	}
}

func (c *connection) Read(b []byte) (int, error) {
	c.endHandshakeTurn()
	return c.Conn.Read(b)
}

func (c *connection) Write(b []byte) (int, error) {
	c.endHandshakeTurn()
	return c.Conn.Write(b)
}
