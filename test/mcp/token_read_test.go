package mcp

import (
	"bytes"
	"context"
	"net"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

// A gate stands before a node. It drops all traffic, until it is opened, when a client first sends back a token that it was
// given, which is the record of the token's read.
type gate struct {
	letsReadLand    bool
	tripped, opened chan struct{}

	mu             sync.Mutex
	tokens         [][]byte
	shut, reopened bool
}

var encodedToken = regexp.MustCompile("\x14[A-Z2-7]{20}")

func (g *gate) carry(from, to net.Conn, fromClient bool) {
	defer to.Close()
	for buffer := make([]byte, 1<<16); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		data := bytes.Clone(buffer[:n])
		g.mu.Lock()
		trips := fromClient && !g.shut && slices.ContainsFunc(g.tokens, func(token []byte) bool { return bytes.Contains(data, token) })
		if trips {
			g.shut = true
			close(g.tripped)
		}
		if !fromClient {
			g.tokens = append(g.tokens, encodedToken.FindAll(data, -1)...)
		}
		drops := g.shut && !g.reopened && (!trips || !g.letsReadLand)
		g.mu.Unlock()
		if drops {
			<-g.opened
			from.Close()
			return
		}
		if _, err := to.Write(data); err != nil {
			return
		}
	}
}

// gatedWorld has an idempotent provider, so a check makes any call whose token is on record as read.
func gatedWorld(t *testing.T, letsReadLand bool) (w *world, tripped <-chan struct{}, open func()) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	addr := listener.Addr().String()
	node := clustertest.StartWith(t, localcluster.Options{
		Nodes: 1, ExtraArgs: []string{"--advertise", addr}, PeerAddr: func(_ int, own string) string { return own },
	}).Addrs()[0]
	g := &gate{letsReadLand: letsReadLand, tripped: make(chan struct{}), opened: make(chan struct{})}
	open = sync.OnceFunc(func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.reopened = true
		close(g.opened)
	})
	t.Cleanup(func() { listener.Close(); open() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			if far, err := net.Dial("tcp", node); err == nil {
				go g.carry(near, far, true)
				go g.carry(far, near, false)
			}
		}
	}()
	w = newWorld(t, []string{addr})
	w.set("providers.summit.check", `{"key_lifetime": "24h"}`)
	return w, g.tripped, open
}

func TestACallThatIsCancelledDuringItsTokensReadIsNotSent(t *testing.T) {
	w, tripped, open := gatedWorld(t, false)
	w.set("lease", `"10s"`)
	a := w.start()
	ctx, cancel := context.WithCancel(t.Context())
	go func() { <-tripped; cancel() }()
	a.call(ctx, summit("Alpine"))
	time.Sleep(time.Second)                                  // The agent's library sends the cancellation in the background.
	if _, err := a.ListTools(t.Context(), nil); err != nil { // The proxy has now read the cancellation.
		t.Fatal(err)
	}
	open()
	a.expect(summit("Ridge"), `ok`) // It waits for the first call's claim to end.
	w.holds("Ridge")
}

func TestAnOutageDuringATokensReadIsAnsweredAsUnknown(t *testing.T) {
	w, _, open := gatedWorld(t, true)
	w.set("wait", `"3s"`)
	a := w.start()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if text := a.call(ctx, summit("Alpine")); !regexp.MustCompile(`^error: Outcome unknown`).MatchString(text) {
		t.Fatalf("a call that its check may yet make was answered %q", text)
	}
	w.holds()
	open()
}
