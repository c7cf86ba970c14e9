package client_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

// These tests run in synctest's time, which passes only while every goroutine waits. So a busy machine changes nothing.

// A pipeNetwork has no sockets, since a wait for one would stop that clock.
type pipeNetwork struct {
	t     *testing.T
	nodes map[string]*pipeListener
}

func newPipeNetwork(t *testing.T) *pipeNetwork { return &pipeNetwork{t, map[string]*pipeListener{}} }

func (n *pipeNetwork) listen(node http.Handler) (addr string) {
	addr = fmt.Sprint("127.0.0.1:", 1+len(n.nodes))
	server, l := &http.Server{Handler: node}, &pipeListener{make(chan net.Conn), make(chan struct{})}
	n.nodes[addr] = l
	go func() { _ = server.Serve(l) }()
	n.t.Cleanup(func() { server.Close() })
	return addr
}

func (n *pipeNetwork) dial(ctx context.Context, _, addr string) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case n.nodes[addr].conns <- far:
		return near, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type pipeListener struct {
	conns  chan net.Conn
	closed chan struct{}
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	close(l.closed)
	return nil
}

func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// A connection and a greeting each take far longer than a dial's short turn, as from another continent.
func TestADistantClientConnectsToSeveralNodesAndGreetsOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 100 * time.Millisecond
		network := newPipeNetwork(t)
		nodes := fakeClusterOn(network.listen, func(_ int, _ context.Context, op *v1.Op) *v1.Result { return granting(op) }, "r0", "r1", "r2")
		var connected, greeted atomic.Int64
		c := connectTo(t, client.Options{Addrs: addrsOf(nodes), Silence: time.Hour, Dial: func(ctx context.Context, kind, addr string) (net.Conn, error) {
			time.Sleep(roundTrip)
			conn, err := network.dial(ctx, kind, addr)
			if err != nil {
				return nil, err
			}
			connected.Add(1)
			return &greetedConn{Conn: conn, greet: func() {
				greeted.Add(1)
				time.Sleep(roundTrip)
			}}, nil
		}})
		began := time.Now()
		must(t, c.Connect(t.Context()))
		equal(t, "time to connect", time.Since(began), 2*roundTrip)
		time.Sleep(time.Second) // Past the turns of the other two, and before a standby is dialled.
		equal(t, "nodes connected to", connected.Load(), 3)
		equal(t, "nodes greeted", greeted.Load(), 1)
	})
}

// greetedConn calls greet before its first write.
type greetedConn struct {
	net.Conn
	greet func()
	once  sync.Once
}

func (c *greetedConn) Write(p []byte) (int, error) {
	c.once.Do(c.greet)
	return c.Conn.Write(p)
}

func TestAFreshStepDoesNotWaitBehindItsProcessesBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const old, mostAhead = 2000, 256
		var backlog, ahead, fresh atomic.Int64
		network := newPipeNetwork(t)
		nodes := fakeClusterOn(network.listen, func(_ int, _ context.Context, op *v1.Op) *v1.Result {
			if op.IsBacklog() {
				backlog.Add(1)
			} else if op.GetBegin() != nil {
				fresh.Add(1)
				ahead.Store(backlog.Load())
			}
			time.Sleep(time.Millisecond) // So all that can be sent at one instant has arrived before any is answered.
			return granting(op)
		}, "r0")
		c := connectTo(t, client.Options{Addrs: addrsOf(nodes), Dial: network.dial})
		free := client.JamOwnTurnstile(c)
		must(t, c.Connect(t.Context()))
		var steps sync.WaitGroup
		begin := func() {
			if _, err := c.Do(t.Context(), &v1.Op{Request: &v1.Op_Begin{Begin: &v1.BeginRequest{Task: "t", Step: "s"}}}); err != nil {
				t.Error(err)
			}
		}
		for range old {
			steps.Go(begin)
		}
		time.Sleep(1500 * time.Millisecond)
		steps.Go(begin)
		time.Sleep(200 * time.Millisecond)
		free()
		if steps.Wait(); backlog.Load() != old || fresh.Load() != 1 || ahead.Load() > mostAhead {
			t.Errorf("%d of %d said that they were a backlog, %d came as fresh, and %d went ahead of the fresh step", backlog.Load(), old, fresh.Load(), ahead.Load())
		}
	})
}
