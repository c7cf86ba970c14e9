package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

func TestANewWorkerOfACrowdedClusterPutsOffItsDialsAndPolls(t *testing.T) {
	t.Parallel()
	began := time.Now()
	var dialledAfter, polledAfter atomic.Int64
	var nodes []*fakeNode
	forward := forwarding(&nodes)
	nodes = fakeCluster(t, func(node int, ctx context.Context, op *v1.Op) *v1.Result {
		if op.GetPollChores() != nil {
			polledAfter.CompareAndSwap(0, int64(time.Since(began)))
			<-ctx.Done()
		}
		return forward(node, ctx, op)
	}, "r0", "r1")
	routes := proto.CloneOf(nodes[0].routes.Load())
	routes.Crowded = true
	nodes[0].routes.Store(routes)
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes[:1]), Silence: time.Minute, Dial: func(ctx context.Context, network, addr string) (net.Conn, error) {
		if addr == nodes[1].addr {
			dialledAfter.CompareAndSwap(0, int64(time.Since(began)))
		}
		return dialTCP(ctx, network, addr)
	}})
	serve(t, c, client.Provider{Name: "hotel"})

	eventually(t, "the leader is reached directly", func() bool { return servedAt(t, c, taskIn(nodes, 1)) == 1 })
	eventually(t, "the provider is polled for", func() bool { return polledAfter.Load() != 0 })
	if dialled, polled := time.Duration(dialledAfter.Load()), time.Duration(polledAfter.Load()); dialled < 2*time.Second || polled < time.Second {
		t.Errorf("the second node was dialled after %v, and the first poll came after %v", dialled, polled)
	}
}

func TestABusyWorkerInACrowdDialsItsLeadersBeforeAMinutesRequestsAreMade(t *testing.T) {
	t.Parallel()
	var nodes []*fakeNode
	nodes = fakeCluster(t, forwarding(&nodes), "r0", "r1", "r2")
	routes := proto.CloneOf(nodes[0].routes.Load())
	routes.Crowded = true
	nodes[0].routes.Store(routes)
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes[:1]), Silence: time.Minute})
	for i := range 13 * len(nodes) {
		servedAt(t, c, taskIn(nodes, i%len(nodes)))
	}
	eventually(t, "all leaders are connected", func() bool { return len(connected(nodes)) == len(nodes) })
}

func TestTheFirstNodeToAnswerEndsTheOtherDials(t *testing.T) {
	t.Parallel()
	nodes := thirty(t)
	var dials atomic.Int64
	ended := make(chan error, 1)
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes[:2]), Silence: time.Hour, Dial: func(ctx context.Context, network, addr string) (net.Conn, error) {
		if dials.Add(1) > 1 {
			return dialTCP(ctx, network, addr)
		}
		<-ctx.Done()
		ended <- context.Cause(ctx)
		return nil, ctx.Err()
	}})
	servedAt(t, c, "trip")
	select {
	case why := <-ended:
		equal(t, "why the first dial ended", why.Error(), "another node answered first")
	case <-time.After(eventuallyWithin):
		t.Error("the first dial goes on")
	}
}

func TestASeedThatAcceptsNoConnectionHoldsUpTheNextOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int64
		c, err := client.New(client.Options{Addrs: []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			dials.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		}})
		must(t, err)
		defer c.Close()
		time.Sleep(15 * time.Millisecond)
		equal(t, "dials after 15 ms", dials.Load(), 2)
		time.Sleep(20 * time.Millisecond)
		equal(t, "dials after 35 ms", dials.Load(), 3)
	})
}
