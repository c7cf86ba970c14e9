package cable_test

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"intentledger/internal/rigs/wayfarer/cable"
)

// answering is a connection on which every read and write succeeds.
type answering struct {
	net.Conn
	whileWaiting func()
}

func (answering) Write(p []byte) (int, error) { return len(p), nil }
func (answering) Close() error                { return nil }

func (c answering) Read(p []byte) (int, error) {
	c.whileWaiting()
	return len(p), nil
}

func TestAPlaceIsHeldOnlyWhileAHandshakeComputes(t *testing.T) {
	places := cable.NewHandshakes(3)
	held := func(when string, want int) {
		t.Helper()
		if places.Computing() != want {
			t.Errorf("%s: %d places are held, want %d", when, places.Computing(), want)
		}
	}
	node := answering{whileWaiting: func() { held("while it waits for the node", 0) }}
	for first, afterAnswer := range map[byte]int{0x16: 1, 'P': 0} {
		c := places.Limit(node)
		held("before the first write", 0)
		_, _ = c.Write([]byte{first})
		held("after it", 0)
		for range 2 {
			_, _ = c.Read(make([]byte, 1))
			held("with the node's answer", afterAnswer)
		}
		_, _ = c.Write([]byte{0x14})
		_, _ = c.Read(make([]byte, 1))
		held("after the handshake", 0)
	}
	_ = computing(places.Limit(node)).Close()
	held("after a close", 0)
}

// computing takes a connection as far as the node's answer to its hello.
func computing(c net.Conn) net.Conn {
	_, _ = c.Write([]byte{0x16})
	_, _ = c.Read(make([]byte, 1))
	return c
}

func TestAHelloWaitsForAPlaceAndADialDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		places, node := cable.NewHandshakes(1), answering{whileWaiting: func() {}}
		first := computing(places.Limit(node))
		second := places.Limit(node)
		var sent atomic.Bool
		go func() {
			_, _ = second.Write([]byte{0x16})
			sent.Store(true)
		}()
		if synctest.Wait(); sent.Load() {
			t.Error("the hello went out while the only place was held")
		}
		_ = first.Close()
		if synctest.Wait(); !sent.Load() {
			t.Error("the hello did not go out once the place was free")
		}
	})
}
