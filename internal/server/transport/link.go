package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"syscall"

	"intentledger/internal/server/socket"
)

// link is an outgoing connection.
type link struct {
	*socket.Conn
	ended <-chan struct{}
	close context.CancelFunc
}

// dial connects to the peer. If the handshake fails, it returns a link that has ended.
func (p *peer) dial() (*link, error) {
	t := p.transport
	tcp, err := p.connect()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(t.closed)
	l := &link{Conn: socket.New(tcp), ended: ctx.Done(), close: cancel}
	context.AfterFunc(ctx, func() { _ = l.Close() })
	stream, err := t.handshake(ctx, l, p.addr)
	if err != nil {
		if t.closed.Err() == nil {
			t.warn("cannot connect to a peer", p.addr, err)
		}
		cancel()
		return l, nil
	}
	context.AfterFunc(ctx, t.meter(p.addr, tcp))
	go func() {
		// The peer sends nothing, so a read returns only when the connection is over.
		defer cancel()
		_, err := stream.Read(make([]byte, 1))
		if op := (*net.OpError)(nil); errors.As(err, &op) && op.Op == "remote error" {
			t.warn("a peer rejected this node's TLS handshake", p.addr, err)
		}
	}()
	return l, nil
}

// connect gives each of the peer's addresses its own time. It reports a refusal only if all refuse.
func (p *peer) connect() (net.Conn, error) {
	host, port, err := net.SplitHostPort(p.addr)
	if err != nil {
		return nil, err
	}
	addrs, err := p.name.resolve(p.transport, host)
	dialer := net.Dialer{Timeout: dialTimeout, Control: func(_, _ string, c syscall.RawConn) error {
		// Without the option a silent peer is noticed later, which costs only time.
		return c.Control(func(fd uintptr) { _ = setStuckTimeout(int(fd)) })
	}}
	for _, addr := range addrs {
		conn, failed := dialer.DialContext(p.transport.closed, "tcp", net.JoinHostPort(addr.Unmap().String(), port))
		if failed == nil {
			return conn, nil
		}
		if err == nil || unroutable(err) || errors.Is(err, syscall.ECONNREFUSED) && !unroutable(failed) {
			err = failed
		}
	}
	return nil, err
}

// unroutable is true of an address of a kind that this machine cannot use, which says nothing about the peer.
func unroutable(err error) bool {
	return errors.Is(err, syscall.ENETUNREACH) || errors.Is(err, syscall.EADDRNOTAVAIL)
}

// handshake returns the link as its reader sees it. open ends with the link.
func (t *Transport) handshake(open context.Context, l *link, addr string) (stream io.Reader, err error) {
	stream = l.Conn
	if t.config.TLS != nil {
		config := t.config.mutualTLS()
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(addr)
		}
		secure := tls.Client(l.Conn, config)
		ctx, cancel := context.WithTimeout(t.closed, t.limits.handshake)
		defer cancel()
		if err := shakeHands(ctx, secure); err != nil {
			return nil, err
		}
		context.AfterFunc(open, t.keepChecking(config, secure, addr, l.close))
		l.Start(secure)
		stream = secure
	}
	return stream, l.Send([]byte(greeting + t.config.Advertise + "\n"))
}

// shakeHands uses a goroutine that then ends. TLS needs a large stack, and the connection's own goroutine would keep it.
func shakeHands(ctx context.Context, conn *tls.Conn) error {
	done := make(chan error)
	go func() { done <- conn.HandshakeContext(ctx) }()
	return <-done
}

func (l *link) hasEnded() bool {
	select {
	case <-l.ended:
		return true
	default:
		return false
	}
}
