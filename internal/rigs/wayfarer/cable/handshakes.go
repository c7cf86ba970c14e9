package cable

import (
	"net"
	"sync/atomic"
)

// tlsHandshake is the first byte of a TLS connection.
const tlsHandshake = 0x16

// Handshakes bounds how many connections compute a TLS handshake at once. Real workers each have
// their own processor. Here a thousand new ones would take every core from those that are working.
// A connection holds a place only while it computes, never while it waits for the node.
//
// A hello goes out only when a place is free, and only one at a time queues for that. Otherwise no handshake would end until all had begun.
type Handshakes struct{ places, hellos chan struct{} }

// NewHandshakes allows this many at once.
func NewHandshakes(atOnce int) Handshakes {
	return Handshakes{places: make(chan struct{}, atOnce), hellos: make(chan struct{}, 1)}
}

// Computing is how many places are held.
func (h Handshakes) Computing() int { return len(h.places) }

// Limit does not wait: the SDK would take a slow dial for a silent node, and dial others.
func (h Handshakes) Limit(c net.Conn) net.Conn {
	s := &shaking{Conn: c, Handshakes: h}
	s.writesLeft.Store(2) // The hello, and the answer to the node's.
	return s
}

type shaking struct {
	net.Conn
	Handshakes
	writesLeft atomic.Int32
	holding    atomic.Bool
}

func (s *shaking) take() {
	s.places <- struct{}{}
	s.holding.Store(true)
}

func (s *shaking) give() {
	if s.holding.CompareAndSwap(true, false) {
		<-s.places
	}
}

func (s *shaking) Read(p []byte) (int, error) {
	s.give()
	n, err := s.Conn.Read(p)
	if err == nil && s.writesLeft.Load() == 1 {
		s.take()
	}
	return n, err
}

func (s *shaking) Write(p []byte) (int, error) {
	if left := s.writesLeft.Load(); left == 2 && len(p) > 0 && p[0] == tlsHandshake {
		s.writesLeft.Store(1)
		s.hellos <- struct{}{}
		s.take()
		<-s.hellos
	} else if left > 0 {
		s.writesLeft.Store(0)
	}
	s.give()
	return s.Conn.Write(p)
}

func (s *shaking) Close() error {
	s.writesLeft.Store(0)
	s.give()
	return s.Conn.Close()
}
