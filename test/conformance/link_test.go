package conformance

import (
	"net"
	"sync"
	"testing"
)

// link carries one driver's bytes to a relay, and can stall after so many writes. A request and its answer are one write each.
type link struct {
	addr string

	mu       sync.Mutex
	left     int           // Writes to pass before it stalls. Negative: all.
	requests int           // Those that have passed, or are held, since stallAfter.
	stalled  chan struct{} // Closed once a write is held.
	healed   chan struct{}
}

func newLink(t *testing.T, to string) *link {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := &link{addr: listener.Addr().String(), left: -1}
	t.Cleanup(func() { _ = listener.Close(); l.heal() })
	go func() {
		for {
			driver, err := listener.Accept()
			if err != nil {
				return
			}
			relay, err := net.Dial("tcp", to)
			if err != nil {
				_ = driver.Close()
				continue
			}
			go l.carry(driver, relay, true)
			go l.carry(relay, driver, false)
		}
	}()
	return l
}

// stallAfter returns a channel that is closed when the link has stalled.
func (l *link) stallAfter(writes int) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.left, l.requests, l.stalled, l.healed = writes, 0, make(chan struct{}), make(chan struct{})
	return l.stalled
}

// heal delivers all that was held. It returns how many requests the driver had written when the link stalled.
func (l *link) heal() (requests int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.healed != nil {
		close(l.healed)
	}
	l.left, l.stalled, l.healed = -1, nil, nil
	return l.requests
}

func (l *link) carry(from, to net.Conn, isRequest bool) {
	defer to.Close()
	buffer := make([]byte, 64<<10)
	for {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		if healed := l.admit(isRequest); healed != nil {
			<-healed
		}
		if _, err := to.Write(buffer[:n]); err != nil {
			return
		}
	}
}

// admit returns what a write must wait for, or nil.
func (l *link) admit(isRequest bool) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if isRequest && l.stalled != nil {
		l.requests++
	}
	if l.left != 0 {
		l.left--
		return nil
	}
	if l.stalled != nil {
		close(l.stalled)
		l.stalled = nil
	}
	return l.healed
}
