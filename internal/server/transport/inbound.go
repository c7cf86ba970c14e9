package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"intentledger/internal/server/socket"
	"intentledger/internal/server/wire"
)

// places bounds the connections to the peer port. At the limit a new one takes the place of the
// oldest that has yet to say who it is, so idle strangers keep no member out.
type places struct {
	mu        sync.Mutex
	greeted   int
	strangers []*socket.Conn // Oldest first.
}

func (p *places) take(conn *socket.Conn, limit int) (taken bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.greeted >= limit {
		return false
	}
	if p.greeted+len(p.strangers) >= limit {
		_ = p.strangers[0].Close()
		p.strangers = slices.Delete(p.strangers, 0, 1)
	}
	p.strangers = append(p.strangers, conn)
	return true
}

// identify ends a connection's time as a stranger. It is true if the connection keeps a place, which
// must then be given back.
func (p *places) identify(conn *socket.Conn, greeted bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.Index(p.strangers, conn)
	if i < 0 {
		return false
	}
	p.strangers = slices.Delete(p.strangers, i, i+1)
	if greeted {
		p.greeted++
	}
	return greeted
}

func (p *places) give() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.greeted--
}

func (t *Transport) accept() {
	for {
		tcp, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // Out of file descriptors, most likely.
			t.warn("cannot accept a peer's connection", "", err)
			time.Sleep(50 * time.Millisecond)
			continue
		}
		conn := socket.New(tcp)
		if !t.places.take(conn, t.limits.inbound) {
			t.warn("refused a peer's connection", tcp.RemoteAddr().String(), fmt.Errorf("%d are open", t.limits.inbound))
			_ = conn.Close()
			continue
		}
		go func() {
			defer conn.Close()
			defer context.AfterFunc(t.closed, func() { _ = conn.Close() })()
			if err := t.serve(conn); err != nil && t.closed.Err() == nil {
				t.warn("dropped a peer's connection", tcp.RemoteAddr().String(), err)
			}
		}()
	}
}

// serve returns when a connection has ended. It returns no error for the ways in which healthy peers
// and port probes go away.
func (t *Transport) serve(conn *socket.Conn) error {
	open, end := context.WithCancel(t.closed)
	defer end()
	from, early, err := t.greet(open, conn)
	if !t.places.identify(conn, err == nil) {
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	}
	defer t.places.give()
	in := &inbound{conn: conn, ended: make(chan error, 1), arriving: func() { t.config.Arriving(from) }}
	in.deliver = func(e *wire.Envelope) { t.config.Receive(from, e) }
	if err := in.Receive(early); err != nil {
		return err
	}
	if err := t.sockets.Watch(conn, in); err != nil {
		return err
	}
	for in.heard.Swap(false) {
		select {
		case err := <-in.ended:
			if errors.Is(err, errProtocol) {
				return err
			}
			return nil
		case <-t.closed.Done():
			return nil
		case <-time.After(t.limits.idle * 3 / 2):
		}
	}
	return nil
}

// greet returns the sender's address, and what has been read beyond its first line.
func (t *Transport) greet(open context.Context, conn *socket.Conn) (from string, early []byte, err error) {
	_ = conn.SetDeadline(time.Now().Add(t.limits.handshake))
	var stream io.Reader = conn
	if t.config.TLS != nil {
		config := t.config.mutualTLS()
		secure := tls.Server(conn, config)
		defer conn.Start(secure)
		if err := shakeHands(open, secure); err != nil {
			return "", nil, err
		}
		context.AfterFunc(open, t.keepChecking(config, secure, conn.RemoteAddr().String(), func() { _ = conn.Close() }))
		stream = secure
	}
	r := bufio.NewReaderSize(stream, len(greeting)+maxAddressSize+1)
	from, err = readGreeting(r)
	early, _ = r.Peek(r.Buffered())
	return from, early, err
}

// inbound is the socket.Receiver of a peer's connection.
type inbound struct {
	frameReader
	conn  *socket.Conn
	heard atomic.Bool
	ended chan error

	arriving   func()
	arrivingAt time.Time // When that is next due. Zero if the last read ended with a frame.
}

func (in *inbound) Receive(data []byte) error {
	in.heard.Store(true)
	in.conn.DelayAcks()
	err := in.frameReader.Receive(data)
	in.noteProgress()
	return err
}

// noteProgress looks for a long transfer. That is one large frame, or a backlog of small ones: either way,
// reads keep ending in the middle of a frame.
func (in *inbound) noteProgress() {
	if !in.inFrame() {
		in.arrivingAt = time.Time{}
		return
	}
	now := time.Now()
	if now.Before(in.arrivingAt) {
		return
	}
	if !in.arrivingAt.IsZero() {
		in.arriving()
	}
	in.arrivingAt = now.Add(ArrivingEvery)
}

func (in *inbound) Ended(err error) { in.ended <- err }
