// Package transport carries envelopes between nodes over TCP, with no promise of delivery.
//
// A node has two connections to a peer, one for signs of life and one for data, and each keeps its order.
// A far peer gets more for data. One that shares no Raft group and is sent little gets a single one.
// A connection carries one direction. Inside TLS, if there is any, it begins with the line
// "intentledger/2 <the sender's peer address>\n", and goes on with frames.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"intentledger/internal/server/socket"
	"intentledger/internal/server/wire"
)

// Config says where a Transport listens and whom it tells. The callbacks run on the transport's
// goroutines, or on a loop that reads its Sockets, several at a time, and never inside Send.
type Config struct {
	Listen string
	// Advertise is the address at which peers reach this node. The default is the one it listens on.
	Advertise string
	// TLS, if set, is asked for each new connection, so certificates can change. Its result serves both
	// roles, and both ends must show a certificate. Without ClientCAs, clients are checked against RootCAs.
	TLS func() *tls.Config
	// Receive gets each envelope, with the address that its sender advertises. The envelope is the
	// callee's to keep. While Receive blocks, other connections may go unread too.
	Receive func(from string, e *wire.Envelope)
	// Arriving says that a long transfer from that address has got further. It comes at most once in each
	// ArrivingEvery for a connection, and must not block.
	Arriving func(from string)
	// Sent says, once in each SentEvery, how many packets have gone to near and to far peers, by address. It must not block.
	Sent func(near, far map[string]*wire.Packets)
	// Broken says that envelopes for addr may have been lost. With refused, nothing listens there:
	// the peer's process is dead.
	Broken func(addr string, refused bool)
	Log    *slog.Logger
}

// mutualTLS returns the configuration of one new connection.
func (c Config) mutualTLS() *tls.Config {
	config := c.TLS().Clone()
	config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, cmp.Or(config.ClientCAs, config.RootCAs)
	config.MinVersion, config.DynamicRecordSizingDisabled = tls.VersionTLS13, true
	return config
}

// limits are fixed, except in tests.
type limits struct {
	queueBytes int           // For each connection. Past it Send drops, unless the queue is empty.
	inbound    int           // Connections.
	handshake  time.Duration // For TLS and the first line.
	idle       time.Duration // By then the sender has closed. The receiver waits half as long again, at least.
	lookUp     func(ctx context.Context, host string) ([]netip.Addr, error)
	far        time.Duration // The least round trip to a far peer.
	count      func(net.Conn) tcpCounts
}

var defaultLimits = limits{
	queueBytes: 32 << 20, inbound: inboundFor(socket.MaxOpenFiles()), handshake: 5 * time.Second, idle: time.Minute, lookUp: lookUpHost,
	far: 10 * time.Millisecond, count: countTCP,
}

// inboundFor leaves most of the files that the process may open to clients and to the store.
func inboundFor(files int64) int { return int(min(4096, files/8)) }

const (
	// ArrivingEvery is how long a connection must have been in the middle of frames for that to be a long transfer.
	ArrivingEvery = 50 * time.Millisecond
	// dialTimeout is no longer than the kernel's first wait for a lost SYN, which then doubles.
	dialTimeout = time.Second
	// stuckTimeout is how long sent bytes may go unacknowledged. A peer behind a partition sends no
	// reset, and TCP's own backoff would leave the connection silent long after it healed.
	stuckTimeout = 2 * time.Second
	// drainTimeout is how long Close waits for queued envelopes to leave.
	drainTimeout = 200 * time.Millisecond
)

// Transport is a node's end of all its connections.
type Transport struct {
	config   Config
	limits   limits
	listener net.Listener
	places   places
	sockets  *socket.Set
	warnings rate.Sometimes
	rechecks sync.Map // A func() for each *tls.Conn.

	closing chan struct{}   // Senders are to finish.
	closed  context.Context // Connections are to be cut.
	cut     context.CancelFunc
	senders sync.WaitGroup

	mu       sync.Mutex
	peers    map[route]*peer     // Nil after Close.
	meters   map[string][]*meter // Of the connections to each peer. No slice is changed.
	far      map[string]bool
	metering sync.Once
}

// Listen starts a transport.
func Listen(c Config) (*Transport, error) { return listen(c, defaultLimits) }

func listen(c Config, l limits) (*Transport, error) {
	if c.TLS != nil && c.mutualTLS().ClientCAs == nil {
		return nil, errors.New("TLS between nodes needs the cluster's certificate authority")
	}
	if c.Advertise != "" && !validAddress(c.Advertise) {
		return nil, fmt.Errorf("the peer address %q is not a host:port", c.Advertise)
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return nil, fmt.Errorf("listen for peers: %w", err)
	}
	sockets, err := socket.NewSet(socket.Pace{})
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	c.Advertise = cmp.Or(c.Advertise, listener.Addr().String())
	c.Log = cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	t := &Transport{
		config: c, limits: l, listener: listener, sockets: sockets,
		warnings: rate.Sometimes{First: 5, Interval: 10 * time.Second},
		closing:  make(chan struct{}),
		peers:    map[route]*peer{},
		meters:   map[string][]*meter{},
		far:      map[string]bool{},
	}
	t.closed, t.cut = context.WithCancel(context.Background())
	context.AfterFunc(t.closed, sockets.Close)
	go t.accept()
	go t.recheck()
	return t, nil
}

// Addr returns the address that the transport advertises.
func (t *Transport) Addr() string { return t.config.Advertise }

// Sockets are the connections from peers, which a loop may read itself.
func (t *Transport) Sockets() *socket.Set { return t.sockets }

// Send sends or queues e for the node at addr, or drops it. It never blocks. It frees e once that is encoded,
// which may be later, so the caller must not use e again or change its calls.
func (t *Transport) Send(addr string, e *wire.Envelope) {
	if len(e.Messages) == 0 && t.needsOneConnection(addr, e) {
		t.send(route{addr: addr}, e)
		return
	}
	signs, data := Split(e)
	switch {
	case e.Cluster != "" && t.isFar(addr):
		t.sendOnLanes(addr, e, signs, data)
	case data != nil:
		t.send(route{addr: addr}, data)
	case !t.inUse(route{addr: addr}): // The connection for data stays open as long as the other, so that a new leader need not dial.
		t.send(route{addr: addr}, headerOf(e))
	}
	if signs != nil {
		t.send(route{addr: addr, signs: true}, signs)
	}
	if signs != nil && data != nil { // Otherwise it is one of the two.
		e.FreeEmptied()
	}
}

func (t *Transport) inUse(r route) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peers[r]
	return p != nil && p.used
}

func (t *Transport) send(to route, e *wire.Envelope) {
	size := e.SizeVT()
	if p := t.claimOrQueue(to, e, size); p != nil {
		p.sendAtOnce(e, size)
	}
}

func (t *Transport) claimOrQueue(to route, e *wire.Envelope, size int) (claimed *peer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.peers == nil {
		return nil
	}
	p := t.peers[to]
	if p == nil {
		p = &peer{transport: t, route: to, wake: make(chan struct{}, 1)}
		t.peers[to] = p
		t.senders.Go(p.run)
	}
	p.used, p.carried = true, p.carried+size+queuedOverhead
	if p.claim(size) {
		return p
	}
	p.enqueue(e, size)
	return nil
}

// Close gives what is queued a moment to leave, and closes every connection. It does not wait for
// callbacks that are under way. No loop may be reading its Sockets any more.
func (t *Transport) Close() error {
	t.mu.Lock()
	again := t.peers == nil
	t.peers = nil
	t.mu.Unlock()
	if again {
		return nil
	}
	err := t.listener.Close()
	close(t.closing)
	go func() {
		t.senders.Wait()
		t.cut()
	}()
	select {
	case <-t.closed.Done():
	case <-time.After(drainTimeout):
		t.cut()
	}
	return err
}

// warn logs a failure that may repeat many times a second.
func (t *Transport) warn(message, addr string, err error) {
	t.warnings.Do(func() { t.config.Log.Warn(message, "peer", addr, "error", err) })
}
