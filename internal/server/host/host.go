// Package host runs a node in the real world: it gives the core a goroutine, a clock, a
// disk and sockets.
package host

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/node"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/tally"
	"intentledger/internal/server/transport"
	"intentledger/internal/server/wire"
)

const (
	// Peers' connections are not read while this many envelopes wait for the loop.
	maxEnvelopes = 256
	// A stopping node tries this long to hand its leaderships over.
	handOverWithin = 2 * time.Second
)

// Config describes a node's process.
type Config struct {
	Dir                     string
	Name, Rack              string
	Addr                    string // advertised to clients
	PeerListen              string
	PeerAddr                string        // advertised to other nodes
	Join                    []string      // peer addresses
	RepairAfter             time.Duration // 0 for the default
	ScrubEvery, EraseWithin time.Duration // 0 for the defaults
	Restored                bool          // the data folder was put back from a copy
	StoreCacheBytes         int64         // 0 for the default
	IdleBytes               int           // for tasks with no work under way; 0 for the default
	MemoryShort             func() bool   // called from any goroutine; nil means never
	PeerTLS                 *tls.Config
	Log                     *slog.Logger
}

// Host is a running node. Its methods may be called from any goroutine.
type Host struct {
	config    Config
	transport *transport.Transport
	directory atomic.Pointer[wire.Directory]

	// Only the loop uses these.
	reopenings reopenings
	// The holds of Config.Restored are not yet in the log. Once they are, a later life must not
	// hold again what an operator has released.
	restored bool

	mu    sync.Mutex
	inbox []event
	ended bool
	kick  chan struct{}
	room  chan struct{} // holds a token for each envelope in the inbox

	stop     chan struct{}
	stopOnce sync.Once
	done     chan struct{}
	failed   chan error
}

// event is a call to submit, or something else to do on the loop.
type event struct {
	call *node.Call
	do   func(*life)
}

// Start opens the data folder and the peer port, and starts the loop.
func Start(c Config) (*Host, error) {
	h := &Host{
		config:   c,
		restored: c.Restored,
		kick:     make(chan struct{}, 1),
		room:     make(chan struct{}, maxEnvelopes),
		stop:     make(chan struct{}),
		done:     make(chan struct{}),
		failed:   make(chan error, 1),
	}
	l, err := h.open()
	if err != nil {
		return nil, err
	}
	h.transport, err = transport.Listen(transport.Config{
		Listen: c.PeerListen, Advertise: c.PeerAddr, TLS: c.PeerTLS, Log: c.Log,
		Receive: h.receive,
		Broken:  func(addr string, refused bool) { h.post(func(l *life) { l.node.Broken(addr, refused) }) },
	})
	if err != nil {
		return nil, errors.Join(err, l.close())
	}
	go h.supervise(l)
	return h, nil
}

func (h *Host) supervise(l *life) {
	err := l.run()
	for errors.Is(err, storage.ErrDamaged) {
		_ = l.close() // it may well complain of the same damage
		if l, err = h.reopen(err); err != nil {
			break
		}
		err = l.run()
	}
	h.mu.Lock()
	h.ended = true
	left := h.inbox
	h.mu.Unlock()
	for _, e := range left {
		if e.call != nil {
			refuse(e.call)
		}
	}
	if err == nil {
		err = l.close()
	}
	if err != nil {
		h.failed <- err
	}
	close(h.done)
}

func refuse(c *node.Call) {
	c.Done(&wire.Reply{Result: wire.Errorf(connect.CodeUnavailable, "this node is stopping")})
}

func (h *Host) self() *v1.Member {
	return &v1.Member{Name: h.config.Name, Rack: h.config.Rack, Addr: h.config.Addr, PeerAddr: h.config.PeerAddr}
}

func (h *Host) receive(from string, e *wire.Envelope) {
	select {
	case h.room <- struct{}{}:
		h.post(func(l *life) {
			<-h.room
			l.node.Receive(from, e)
		})
	case <-h.done:
	}
}

func (h *Host) post(do func(*life)) {
	h.mu.Lock()
	if !h.ended {
		h.inbox = append(h.inbox, event{do: do})
	}
	h.mu.Unlock()
	h.wake()
}

func (h *Host) wake() {
	select {
	case h.kick <- struct{}{}:
	default:
	}
}

// Submit starts calls, and never blocks: the server bounds how many are open. Their ops
// must have been through ledger.Prepare.
func (h *Host) Submit(calls ...*node.Call) {
	h.mu.Lock()
	ended := h.ended
	if !ended {
		for _, c := range calls {
			h.inbox = append(h.inbox, event{call: c})
		}
	}
	h.mu.Unlock()
	h.wake()
	if ended {
		for _, c := range calls {
			go refuse(c)
		}
	}
}

// Abandon stops a call's waiting. Its Done still runs.
func (h *Host) Abandon(c *node.Call) { h.post(func(l *life) { l.node.Abandon(c) }) }

// Directory is the node's copy, which must not be changed. It is nil before Init.
func (h *Host) Directory() *wire.Directory { return h.directory.Load() }

// Vitals calls done on the loop, so done must not block. A host that has stopped never calls it.
func (h *Host) Vitals(done func(*tally.Vitals)) {
	h.post(func(l *life) {
		v := l.node.Vitals()
		v.LogSyncs = l.syncs
		done(v)
	})
}

// Failed delivers an error that the node cannot get over, such as a full disk. The process must then exit.
func (h *Host) Failed() <-chan error { return h.failed }

// Stop hands the node's leaderships over, answers its open calls and closes its disk.
func (h *Host) Stop(ctx context.Context) error {
	h.stopOnce.Do(func() { close(h.stop) })
	select {
	case <-h.done:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	select {
	case err := <-h.failed:
		return errors.Join(err, h.transport.Close())
	default:
		return h.transport.Close()
	}
}
