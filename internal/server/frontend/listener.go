package frontend

import (
	"net"
	"sync"
)

// A boundedListener closes connections past the limit at once. Leaving them in the kernel's
// backlog would make their clients wait instead of trying another node.
type boundedListener struct {
	net.Listener
	server *Server
}

func (l *boundedListener) Accept() (net.Conn, error) {
	s := l.server
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		full := s.connections.take(1, urgent)
		if full == nil {
			return &countedConn{Conn: conn, release: sync.OnceFunc(func() { s.connections.give(1) })}, nil
		}
		conn.Close()
		s.crowded.Do(func() { s.log.Warn("refusing connections", "why", full.Message) })
	}
}

type countedConn struct {
	net.Conn
	release func()
}

func (c *countedConn) Close() error {
	c.release()
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver a refusal to a client that is still sending.
func (c *countedConn) CloseWrite() error {
	return c.Conn.(*net.TCPConn).CloseWrite()
}
