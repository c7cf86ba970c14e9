package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"syscall"
)

// tlsWriteSize is how many bytes of TLS records go into one system call.
const tlsWriteSize = 256 << 10

// link is an outgoing connection.
type link struct {
	stream net.Conn
	cork   *corkedConn // Nil without TLS.
	ended  <-chan struct{}
	close  context.CancelFunc
}

// dial connects to a peer. If the handshake fails, it returns a link that has ended.
func (t *Transport) dial(addr string) (*link, error) {
	dialer := net.Dialer{Timeout: dialTimeout, Control: func(_, _ string, c syscall.RawConn) error {
		// Without the option a silent peer is noticed later, which costs only time.
		return c.Control(func(fd uintptr) { _ = setStuckTimeout(int(fd)) })
	}}
	raw, err := dialer.DialContext(t.closed, "tcp", addr)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(t.closed)
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	l := &link{stream: raw, ended: ctx.Done(), close: cancel}
	if err := t.handshake(l, addr); err != nil {
		if t.closed.Err() == nil {
			t.warn("cannot connect to a peer", addr, err)
		}
		cancel()
		return l, nil
	}
	go func() {
		// The peer sends nothing, so a read returns only when the connection is over.
		defer cancel()
		_, err := l.stream.Read(make([]byte, 1))
		if op := (*net.OpError)(nil); errors.As(err, &op) && op.Op == "remote error" {
			t.warn("a peer rejected this node's TLS handshake", addr, err)
		}
	}()
	return l, nil
}

func (t *Transport) handshake(l *link, addr string) error {
	if t.config.TLS != nil {
		config := t.config.mutualTLS()
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(addr)
		}
		l.cork = &corkedConn{Conn: l.stream, buffer: bufio.NewWriterSize(l.stream, tlsWriteSize)}
		secure := tls.Client(l.cork, config)
		l.stream = secure
		ctx, cancel := context.WithTimeout(t.closed, t.limits.handshake)
		defer cancel()
		if err := secure.HandshakeContext(ctx); err != nil {
			return err
		}
		l.cork.corked = true
	}
	return l.write([]byte(greeting + t.config.Advertise + "\n"))
}

func (l *link) write(b []byte) error {
	select {
	case <-l.ended:
		return net.ErrClosed
	default:
	}
	if _, err := l.stream.Write(b); err != nil || l.cork == nil {
		return err
	}
	return l.cork.flush()
}

// corkedConn gathers TLS records, each of which would otherwise be a system call.
type corkedConn struct {
	net.Conn
	corked bool       // From the end of the handshake.
	mu     sync.Mutex // TLS may also write an alert while it reads.
	buffer *bufio.Writer
}

func (c *corkedConn) Write(b []byte) (int, error) {
	if !c.corked {
		return c.Conn.Write(b)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.buffer.Write(b)
}

func (c *corkedConn) flush() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.buffer.Flush()
}
