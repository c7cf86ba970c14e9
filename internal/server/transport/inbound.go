package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"
)

const readBufferSize = 64 << 10

func (t *Transport) accept() {
	slots := make(chan struct{}, t.limits.inbound)
	for {
		conn, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // Out of file descriptors, most likely.
			t.warn("cannot accept a peer's connection", "", err)
			time.Sleep(50 * time.Millisecond)
			continue
		}
		select {
		case slots <- struct{}{}:
			go func() {
				defer func() { <-slots }()
				defer conn.Close()
				defer context.AfterFunc(t.closed, func() { _ = conn.Close() })()
				if err := t.serve(conn); err != nil && t.closed.Err() == nil {
					t.warn("dropped a peer's connection", conn.RemoteAddr().String(), err)
				}
			}()
		default:
			t.warn("refused a peer's connection", conn.RemoteAddr().String(), fmt.Errorf("%d are open", cap(slots)))
			_ = conn.Close()
		}
	}
}

// serve reads a connection to its end. It returns no error for the ways in which healthy peers
// and port probes go away.
func (t *Transport) serve(raw net.Conn) error {
	_ = raw.SetDeadline(time.Now().Add(t.limits.handshake))
	socket := &inboundConn{Conn: raw}
	var stream io.Reader = socket
	if t.config.TLS != nil {
		stream = tls.Server(socket, t.config.mutualTLS())
	}
	r := bufio.NewReaderSize(stream, len(greeting)+maxAddressSize+1)
	from, err := readGreeting(r)
	if errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return err
	}
	socket.admit(t.limits.idle * 3 / 2)
	for t.closed.Err() == nil {
		e, err := readFrame(r)
		if errors.Is(err, errProtocol) {
			return err
		} else if err != nil {
			break
		}
		t.config.Receive(from, e)
	}
	return nil
}

// inboundConn gives a peer that has passed the handshake a read buffer, beneath TLS so that one
// system call fetches many records, and a deadline that moves with every read.
type inboundConn struct {
	net.Conn
	buffer *bufio.Reader
}

func (c *inboundConn) admit(idle time.Duration) {
	socket, _ := c.Conn.(syscall.Conn).SyscallConn() // It fails only on a nil connection.
	c.buffer = bufio.NewReaderSize(idleReader{c.Conn, socket, idle}, readBufferSize)
}

func (c *inboundConn) Read(b []byte) (int, error) {
	if c.buffer != nil {
		return c.buffer.Read(b)
	}
	return c.Conn.Read(b)
}

type idleReader struct {
	conn   net.Conn
	socket syscall.RawConn
	idle   time.Duration
}

func (r idleReader) Read(b []byte) (int, error) {
	_ = r.conn.SetReadDeadline(time.Now().Add(r.idle))
	_ = r.socket.Control(delayAcks)
	return r.conn.Read(b)
}
