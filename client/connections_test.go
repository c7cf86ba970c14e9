package client_test

import (
	"context"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

// thirty returns a cluster of 30 nodes in three racks, whose answers name the leader.
func thirty(t *testing.T) []*fakeNode {
	var nodes []*fakeNode
	nodes = fakeCluster(t, forwarding(&nodes), slices.Repeat([]string{"r0", "r1", "r2"}, 10)...)
	return nodes
}

// connected returns the numbers of the nodes that have had a stream.
func connected(nodes []*fakeNode) (numbers []int) {
	for i, n := range nodes {
		if n.streams.Load() > 0 {
			numbers = append(numbers, i)
		}
	}
	return numbers
}

func TestALightWorkerHasAHomeAndAStandbyAndDialsALeaderOnlyWhenThatPays(t *testing.T) {
	t.Parallel()
	nodes := thirty(t)
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes[:1]), Silence: time.Minute})
	servedAt(t, c, "first")
	eventually(t, "a standby is connected", func() bool { return len(connected(nodes)) == 2 })
	standby := connected(nodes)[1]
	equal(t, "the standby is in another rack", standby%3 != 0, true)

	for range 5 {
		for i := range nodes {
			if i != standby {
				equal(t, "node of a rare request", servedAt(t, c, taskIn(nodes, i)), 0)
			}
		}
	}
	equal(t, "connections", len(connected(nodes)), 2)
	eventually(t, "a leader in steady use is reached directly", func() bool { return servedAt(t, c, taskIn(nodes, 3)) == 3 })
	equal(t, "connections afterwards", len(connected(nodes)), 3)

	client.Sweep(c) // All have been used, or are needed.
	client.Sweep(c)
	eventually(t, "the unused connection is closed", func() bool { return client.Links(c) == 2 })
	equal(t, "node after that", servedAt(t, c, taskIn(nodes, 3)), 0)
}

func TestLeadersAreDialledOneAtATimeAndNoRequestWaitsForThat(t *testing.T) {
	t.Parallel()
	nodes := thirty(t)
	var hanging atomic.Int64
	began := time.Now()
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes[:1]), Silence: time.Minute, Dial: func(ctx context.Context, network, addr string) (net.Conn, error) {
		if addr == nodes[0].addr {
			return dialTCP(ctx, network, addr)
		}
		hanging.Add(1)
		<-ctx.Done()
		return nil, ctx.Err()
	}})
	for i := range 20 * len(nodes) {
		equal(t, "node", servedAt(t, c, taskIn(nodes, i%len(nodes))), 0)
	}
	eventually(t, "a dial that hangs gives way to the next", func() bool { return hanging.Load() >= 2 })
	if dials, seconds := hanging.Load(), int64(time.Since(began)/time.Second); dials > 1+seconds {
		t.Errorf("%d dials began within %d s", dials, seconds)
	}
}

func TestAFleetsHomesAreSpreadOverTheSeeds(t *testing.T) {
	t.Parallel()
	seeds := []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}
	firsts := map[string]int{}
	for range 300 {
		dialled := make(chan string, len(seeds))
		c := connectTo(t, client.Options{Addrs: seeds, Dial: func(ctx context.Context, _, addr string) (net.Conn, error) {
			dialled <- addr
			<-ctx.Done()
			return nil, ctx.Err()
		}})
		firsts[<-dialled]++
		c.Close()
	}
	for _, seed := range seeds {
		if firsts[seed] < 50 {
			t.Errorf("the first dials: %v", firsts)
		}
	}
}

func TestAWorkerWhoseOnlyLinkFallsSilentRenewsElsewhere(t *testing.T) {
	t.Parallel()
	var elsewhere atomic.Bool
	nodes := fakeCluster(t, func(node int, _ context.Context, op *v1.Op) *v1.Result {
		elsewhere.CompareAndSwap(false, node == 2 && op.GetRenew() != nil)
		return granting(op)
	}, "r0", "r0", "r1")
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes[:1]), Silence: time.Hour})
	_, err := c.Begin(t.Context(), client.Step{Task: taskIn(nodes, 0), Name: "s", Lease: 2 * time.Second})
	must(t, err)
	nodes[0].silent.Store(true)
	eventually(t, "a node in another rack gets the renewal", elsewhere.Load)
}

func TestAClientWhoseLinksAreAllCutOffFindsTheMajority(t *testing.T) {
	t.Parallel()
	var cutOff [5]atomic.Bool
	nodes := fakeCluster(t, func(node int, ctx context.Context, op *v1.Op) *v1.Result {
		if cutOff[node].Load() {
			return failure(connect.CodeUnavailable, nil)
		}
		return whoAmI(node, ctx, op)
	}, "r0", "r1", "r2", "r3", "r4")
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes[:1]), Silence: time.Minute})
	eventually(t, "a home and a standby", func() bool { return len(connected(nodes)) == 2 })
	for _, i := range connected(nodes) {
		cutOff[i].Store(true)
	}
	_, err := c.GetTask(within(t, eventuallyWithin), taskIn(nodes, 0))
	must(t, err)
}

func TestALookupThatOutlastsADialsLimitStillConnects(t *testing.T) {
	t.Parallel()
	_, port, _ := net.SplitHostPort(fakeCluster(t, whoAmI, "a")[0].addr)
	_, err := connectTo(t, client.Options{Addrs: []string{client.SlowName + ":" + port}}).GetTask(within(t, eventuallyWithin), "trip")
	must(t, err)
}

func TestInACrowdedClusterAWorkerParksOnePollForEachProvider(t *testing.T) {
	t.Parallel()
	const providers = 4
	var parked sync.Map // By provider.
	var all atomic.Int64
	nodes := fakeCluster(t, func(node int, ctx context.Context, op *v1.Op) *v1.Result {
		if poll := op.GetPollChores(); poll != nil {
			parked.Store(poll.Provider, true)
			all.Add(1)
			<-ctx.Done()
		}
		return whoAmI(node, ctx, op)
	}, "r0")
	nodes[0].quietMs.Store(uint32(time.Hour.Milliseconds()))
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes), Silence: time.Hour})
	servedAt(t, c, "t")
	eventually(t, "the node asks for quiet", func() bool { return client.Crowded(c) })
	for i := range providers {
		serve(t, c, client.Provider{Name: strconv.Itoa(i)})
	}
	for i := range providers {
		eventually(t, "each provider is polled for", func() bool { _, ok := parked.Load(strconv.Itoa(i)); return ok })
	}
	equal(t, "polls", all.Load(), providers)
}
