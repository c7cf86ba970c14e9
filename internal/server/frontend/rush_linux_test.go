package frontend

import (
	"crypto/tls"
	"net"
	"testing"
	"time"
)

// halfCloser closes its sending side after the client's hello, and can still hear an answer.
type halfCloser struct {
	*net.TCPConn
	closed chan struct{}
	heard  []byte
}

func (c *halfCloser) Write(b []byte) (int, error) {
	n, err := c.TCPConn.Write(b)
	if err == nil {
		err = c.CloseWrite()
		close(c.closed)
	}
	return n, err
}

func (c *halfCloser) Read(b []byte) (int, error) {
	n, err := c.TCPConn.Read(b)
	c.heard = append(c.heard, b[:n]...)
	return n, err
}

func TestAClientThatHangsUpBeforeItsTurnCostsNoHandshake(t *testing.T) {
	const alert = 21
	f := start(t, setup{secure: true, answer: answerAll})
	config := f.trust.Clone()
	config.ServerName = "127.0.0.1"
	f.connections.handshakes.take()
	conn := &halfCloser{TCPConn: must(net.Dial("tcp", f.addr)).(*net.TCPConn), closed: make(chan struct{})}
	defer conn.Close()
	go func() {
		<-conn.closed
		f.connections.handshakes.pass(time.Now())
	}()

	err := tls.Client(conn, config).Handshake()
	if err == nil || len(conn.heard) == 0 || conn.heard[0] != alert {
		t.Errorf("the node sent %d bytes, and the handshake ended with %v", len(conn.heard), err)
	}
	f.idleStreams(1) // The turn has passed on.
}
