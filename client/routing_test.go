package client_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

// settle waits until every partition's reads go to its leader.
func settle(t *testing.T, c *client.Client, nodes []*fakeNode) {
	t.Helper()
	for i := range nodes {
		eventually(t, "a read goes to its leader", func() bool { return servedAt(t, c, taskIn(nodes, i)) == i })
	}
}

// forwarding answers as whoAmI, and says that partition i is led by node i.
func forwarding(nodes *[]*fakeNode) func(int, context.Context, *v1.Op) *v1.Result {
	return func(node int, ctx context.Context, op *v1.Op) *v1.Result {
		res := whoAmI(node, ctx, op)
		if leader := v1.FindRoute((*nodes)[0].routes.Load().Routes, op.Task()); leader != node {
			res.ServedBy = uint64(leader + 1)
		}
		return res
	}
}

func TestOneSeedLeadsToEveryLeader(t *testing.T) {
	t.Parallel()
	var nodes []*fakeNode
	nodes = fakeCluster(t, forwarding(&nodes), "r0", "r1", "r2")
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes[:1])})
	settle(t, c, nodes)

	at, err := c.At(nodes[2].addr)
	must(t, err)
	equal(t, "node that a read starts at", servedAt(t, at, taskIn(nodes, 0)), 2)
}

func TestServedByMovesTheRoute(t *testing.T) {
	t.Parallel()
	nodes := fakeCluster(t, func(node int, ctx context.Context, op *v1.Op) *v1.Result {
		res := whoAmI(node, ctx, op)
		if node != 2 {
			res.ServedBy = 3
		}
		return res
	}, "r0", "r1", "r2")
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes)})
	eventually(t, "reads go to the node that serves them", func() bool { return servedAt(t, c, taskIn(nodes, 0)) == 2 })
}

func TestSilentNodeIsLeftForAnotherRack(t *testing.T) {
	t.Parallel()
	var nodes []*fakeNode
	nodes = fakeCluster(t, forwarding(&nodes), "r0", "r0", "r1")
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes), Silence: time.Second})
	settle(t, c, nodes)

	nodes[0].silent.Store(true)
	before := nodes[0].ops.Load()
	stuck := make(chan *v1.GetTaskResponse, 1)
	go func() {
		res, _ := c.GetTask(t.Context(), taskIn(nodes, 0))
		stuck <- res
	}()
	eventually(t, "the silent node gets the read", func() bool { return nodes[0].ops.Load() > before })
	equal(t, "node for another partition", servedAt(t, c, taskIn(nodes, 1)), 1)
	equal(t, "reads rerouted before another partition's was answered", len(stuck), 0)
	equal(t, "node that the read was resent to", (<-stuck).GetSettingsVersion(), 2)

	for range 20 {
		equal(t, "node while the leader is silent", servedAt(t, c, taskIn(nodes, 0)), 2)
	}
	equal(t, "operations sent to the silent node", nodes[0].ops.Load()-before, 1)
	nodes[0].silent.Store(false)
	settle(t, c, nodes)
}

func TestImpatientCallersStillFindASilentNode(t *testing.T) {
	t.Parallel()
	var nodes []*fakeNode
	nodes = fakeCluster(t, forwarding(&nodes), "r0", "r1")
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes)})
	settle(t, c, nodes)
	nodes[0].silent.Store(true)
	eventually(t, "a read with a short deadline succeeds", func() bool {
		_, err := c.GetTask(within(t, 100*time.Millisecond), taskIn(nodes, 0))
		return err == nil
	})
}

func TestSeedsSufficeWhenMembersAreOutOfReach(t *testing.T) {
	t.Parallel()
	var nodes []*fakeNode
	nodes = fakeCluster(t, forwarding(&nodes), "r0", "r1", "r2")
	const gateway = "localhost:1" // Dial takes it to node 1, and lets no other address through.
	var tries recorder
	c := connectTo(t, client.Options{Addrs: []string{gateway}, Trace: tries.trace, Silence: 5 * time.Second,
		Dial: func(ctx context.Context, network, addr string) (net.Conn, error) {
			if addr == gateway {
				return dialTCP(ctx, network, nodes[1].addr)
			}
			<-ctx.Done()
			return nil, ctx.Err()
		}})
	for i := range 30 {
		equal(t, "node", servedAt(t, c, taskIn(nodes, i%3)), 1)
	}
	equal(t, "reads sent twice", len(tries.where(func(e client.TraceEvent) bool { return e.Sends > 1 })), 0)
}

func TestAMemberAddressThatLeadsToAnotherClusterIsNotUsed(t *testing.T) {
	t.Parallel()
	var nodes []*fakeNode
	nodes = fakeCluster(t, forwarding(&nodes), "r0", "r1")
	other := fakeCluster(t, whoAmI, "elsewhere")[0]
	var dials atomic.Int64
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes[:1]), Dial: func(ctx context.Context, network, addr string) (net.Conn, error) {
		if addr == nodes[1].addr {
			dials.Add(1)
			addr = other.addr
		}
		return dialTCP(ctx, network, addr)
	}})
	eventually(t, "the address is tried, and tried again", func() bool {
		servedAt(t, c, taskIn(nodes, 1))
		return dials.Load() > 1
	})
	equal(t, "operations sent to the other cluster", other.ops.Load(), 0)
}

func TestUnavailableIsRetriedElsewhere(t *testing.T) {
	t.Parallel()
	var cutOff, allDown atomic.Bool
	var nodes []*fakeNode
	nodes = fakeCluster(t, func(node int, ctx context.Context, op *v1.Op) *v1.Result {
		switch {
		case allDown.Load(), cutOff.Load() && node == 0:
			return failure(connect.CodeUnavailable, nil)
		case cutOff.Load():
			return whoAmI(node, ctx, op)
		}
		return forwarding(&nodes)(node, ctx, op)
	}, "r0", "r1")
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes)})
	settle(t, c, nodes)
	cutOff.Store(true)
	equal(t, "node", servedAt(t, c, taskIn(nodes, 0)), 1)

	allDown.Store(true)
	_, err := c.GetTask(within(t, time.Second), "t")
	wantErr(t, err, client.ErrUnavailable, context.DeadlineExceeded)
}

func TestOverloadIsWaitedOut(t *testing.T) {
	t.Parallel()
	const callers, asked = 40, 200 * time.Millisecond
	var refusedAt sync.Map
	pauses := make(chan time.Duration, callers)
	nodes := fakeCluster(t, func(node int, ctx context.Context, op *v1.Op) *v1.Result {
		at, seen := refusedAt.LoadOrStore(op.Task(), time.Now())
		if !seen || op.Task() == "hopeless" {
			return failure(connect.CodeResourceExhausted, &v1.Refusal{RetryAfterMs: uint32(asked.Milliseconds())})
		}
		pauses <- time.Since(at.(time.Time))
		return whoAmI(node, ctx, op)
	}, "r0")
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes), Silence: 5 * time.Second})
	var all sync.WaitGroup
	for i := range callers {
		all.Go(func() {
			if _, err := c.GetTask(t.Context(), string(rune('A'+i))); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	for range callers {
		if pause := <-pauses; pause < asked {
			t.Errorf("a pause was %v; want at least %v", pause, asked)
		}
	}
	_, err := c.GetTask(within(t, time.Second), "hopeless")
	wantErr(t, err, client.ErrOverloaded, context.DeadlineExceeded)
}

func TestAnEndedContextAbandonsTheOperation(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	var abandoned atomic.Bool
	nodes := fakeCluster(t, func(node int, wanted context.Context, op *v1.Op) *v1.Result {
		if op.Task() == "slow" {
			cancel()
			<-wanted.Done()
			abandoned.Store(true)
		}
		return whoAmI(node, ctx, op)
	}, "r0")
	var tries recorder
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes), Trace: tries.trace, Silence: 5 * time.Second})
	_, err := c.GetTask(ctx, "slow")
	wantErr(t, err, context.Canceled)
	eventually(t, "the node hears of it", abandoned.Load)
	servedAt(t, c, "t")
	equal(t, "streams", nodes[0].streams.Load(), 1)
	equal(t, "traced with no result", len(tries.where(func(e client.TraceEvent) bool { return e.Result == nil })), 1)
}

// slowConn takes a millisecond to send a kilobyte.
type slowConn struct{ net.Conn }

func (c slowConn) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(len(p)) * time.Microsecond)
	return c.Conn.Write(p)
}

func TestASlowUploadGetsThrough(t *testing.T) {
	t.Parallel()
	nodes := fakeCluster(t, whoAmI, "r0", "r1")
	for _, n := range nodes {
		n.noHeartbeat.Store(true) // A node owes none until a whole operation has arrived.
	}
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes), Dial: func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dialTCP(ctx, network, addr)
		return slowConn{conn}, err
	}})
	req := &v1.FinishRequest{Attempt: &v1.Attempt{Task: "t"}, Result: make([]byte, 700<<10)}
	_, err := c.Do(within(t, eventuallyWithin), &v1.Op{Request: &v1.Op_Finish{Finish: req}})
	must(t, err)
}

func TestCloseFailsWhatIsWaiting(t *testing.T) {
	t.Parallel()
	nodes := fakeCluster(t, func(node int, ctx context.Context, op *v1.Op) *v1.Result {
		<-ctx.Done()
		return whoAmI(node, ctx, op)
	}, "r0")
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes)})
	result := make(chan error)
	go func() {
		_, err := c.GetTask(t.Context(), "t")
		result <- err
	}()
	eventually(t, "the read is sent", func() bool { return nodes[0].ops.Load() > 0 })
	c.Close()
	wantErr(t, <-result, client.ErrClosed)
	_, err := c.GetTask(t.Context(), "t")
	wantErr(t, err, client.ErrClosed)
}

func TestAddressesOfTwoClustersAreRefused(t *testing.T) {
	t.Parallel()
	one, other := fakeCluster(t, whoAmI, "r0"), fakeCluster(t, whoAmI, "r0")
	c := connectTo(t, client.Options{Addrs: addrsOf(append(one, other...))})
	eventually(t, "the client refuses to work", func() bool {
		_, err := c.GetTask(t.Context(), "trip")
		return errors.Is(err, client.ErrDenied) && strings.Contains(err.Error(), "another cluster")
	})
}

func TestAClientTellsEachNodeTheLatestRecoveryThatItKnowsOf(t *testing.T) {
	nodes := fakeCluster(t, func(_ int, _ context.Context, op *v1.Op) *v1.Result { return granting(op) }, "a", "b")
	recovered := nodes[0].routes.Load().CloneVT()
	recovered.Generation = 3
	nodes[0].routes.Store(recovered)
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes[:1])})
	_, err := c.GetTask(t.Context(), "trip")
	must(t, err)
	behind, err := c.At(nodes[1].addr)
	must(t, err)
	eventually(t, "the node that missed the recovery is told of it", func() bool {
		_, err := behind.GetTask(t.Context(), "trip")
		return err == nil && nodes[1].generation.Load() == 3
	})
}
