package client_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/client"
	"intentledger/internal/common/duplex"
)

// fakeNode speaks the Stream service with scripted answers, for what a real cluster
// cannot be made to do on cue.
type fakeNode struct {
	ledgerv1connect.UnimplementedLedgerHandler
	addr        string
	routes      atomic.Pointer[v1.GetRoutesResponse]
	answer      func(context.Context, *v1.Op) *v1.Result // The context ends if the op is abandoned.
	silent      atomic.Bool                              // It takes requests and says nothing.
	noHeartbeat atomic.Bool
	reports     atomic.Pointer[string] // Each of its messages says that this address is silent.
	stalled     atomic.Bool            // It reads no further in its streams.
	sick        atomic.Bool            // It ends a stream at its next message.
	quietMs     atomic.Uint32          // If not 0, it falls silent after a keep-alive that says so.
	ops         atomic.Int64
	streams     atomic.Int64
	generation  atomic.Uint64 // That of the last message on a stream.

	countsRecoveries atomic.Bool // It refuses its routes to a client that knows of a later generation.
}

// fakeCluster starts one node in each given rack. Node i has id i+1 and leads partition i,
// and all nodes hold all partitions.
func fakeCluster(t testing.TB, answer func(node int, ctx context.Context, op *v1.Op) *v1.Result, racks ...string) []*fakeNode {
	return fakeClusterOn(func(node http.Handler) string {
		server := httptest.NewServer(node)
		t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
		return server.Listener.Addr().String()
	}, answer, racks...)
}

// fakeClusterOn is fakeCluster on any network.
func fakeClusterOn(listen func(http.Handler) (addr string), answer func(node int, ctx context.Context, op *v1.Op) *v1.Result, racks ...string) []*fakeNode {
	routes := new(v1.GetRoutesResponse)
	var nodes []*fakeNode
	for i, rack := range racks {
		n := &fakeNode{answer: func(ctx context.Context, op *v1.Op) *v1.Result { return answer(i, ctx, op) }}
		rpc, mux := connect.NewServer(), http.NewServeMux()
		ledgerv1connect.RegisterStreamHandler(rpc, n)
		ledgerv1connect.RegisterLedgerHandler(rpc, n)
		connecthttp.Mount(mux, rpc, connecthttp.WithReadMaxBytes(0))
		n.addr = listen(duplex.Serve(mux))
		nodes = append(nodes, n)

		route := &v1.Route{Partition: uint32(i), FirstHash: ^uint64(0) / uint64(len(racks)) * uint64(i), Leader: uint64(i + 1)}
		for j := range racks {
			route.Replicas = append(route.Replicas, uint64((i+j)%len(racks)+1))
		}
		routes.Cluster += n.addr
		routes.Members = append(routes.Members, &v1.Member{Id: uint64(i + 1), Rack: rack, Addr: n.addr})
		routes.Routes = append(routes.Routes, route)
	}
	for _, n := range nodes {
		n.routes.Store(routes)
	}
	return nodes
}

func (n *fakeNode) GetRoutes(ctx context.Context, r *v1.GetRoutesRequest) (*v1.GetRoutesResponse, error) {
	n.keepSilence(ctx)
	if n.countsRecoveries.Load() && r.Generation > n.routes.Load().Generation {
		return nil, connect.NewError(connect.CodeUnavailable, "this node has missed a recovery")
	}
	return n.routes.Load(), nil
}

func (n *fakeNode) keepSilence(ctx context.Context) {
	for n.silent.Load() && ctx.Err() == nil {
		time.Sleep(5 * time.Millisecond)
	}
}

func (n *fakeNode) GetTask(ctx context.Context, r *v1.GetTaskRequest) (*v1.GetTaskResponse, error) {
	n.keepSilence(ctx)
	res := n.answer(ctx, &v1.Op{Request: &v1.Op_GetTask{GetTask: r}})
	if e := res.GetError(); e != nil {
		return nil, connect.NewError(connect.Code(e.Code), e.Message)
	}
	return res.GetGetTask(), nil
}

func (n *fakeNode) Renew(ctx context.Context, r *v1.RenewRequest) (*v1.RenewResponse, error) {
	return n.answer(ctx, &v1.Op{Request: &v1.Op_Renew{Renew: r}}).GetRenew(), nil
}

func (n *fakeNode) Exchange(ctx context.Context, stream ledgerv1connect.StreamExchangeServerStream) error {
	n.streams.Add(1)
	ctx, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	results := make(chan *v1.Result, 1024)
	var allowsQuiet atomic.Bool
	running.Go(func() {
		for {
			var msg v1.ExchangeResponse
			select {
			case res := <-results:
				for msg.Results = append(msg.Results, res); len(results) > 0; {
					msg.Results = append(msg.Results, <-results)
				}
			case <-time.After(40 * time.Millisecond):
			case <-ctx.Done():
				return
			}
			if addr := n.reports.Load(); addr != nil {
				msg.Silent = []string{*addr}
			}
			if !n.silent.Load() && (len(msg.Results) > 0 || !n.noHeartbeat.Load()) {
				if len(msg.Results) == 0 && n.ops.Load() > 0 && allowsQuiet.Load() {
					msg.QuietMs = n.quietMs.Swap(0)
				}
				_ = stream.Send(&msg)
				if msg.QuietMs > 0 {
					n.silent.Store(true)
				}
			}
		}
	})
	var cancels sync.Map
	for {
		msg, err := stream.Receive()
		if err != nil {
			return nil
		}
		if n.sick.Load() {
			return connect.NewError(connect.CodeUnavailable, "use another node")
		}
		n.generation.Store(msg.Generation)
		allowsQuiet.CompareAndSwap(false, msg.AllowsQuiet)
		for n.stalled.Load() && ctx.Err() == nil {
			time.Sleep(5 * time.Millisecond)
		}
		for _, op := range msg.Ops {
			n.ops.Add(1)
			wanted, cancel := context.WithCancel(ctx)
			cancels.Store(op.Id, cancel)
			running.Go(func() {
				defer cancels.Delete(op.Id)
				defer cancel()
				res := n.answer(wanted, op)
				res.Id = op.Id
				select {
				case results <- res:
				case <-ctx.Done():
				}
			})
		}
		for _, id := range msg.Abandon {
			if cancel, ok := cancels.Load(id); ok {
				cancel.(context.CancelFunc)()
			}
		}
	}
}

// whoAmI answers a GetTask with the node's number, as the settings version.
func whoAmI(node int, _ context.Context, _ *v1.Op) *v1.Result {
	return &v1.Result{Response: &v1.Result_GetTask{GetTask: &v1.GetTaskResponse{SettingsVersion: uint64(node)}}}
}

// servedAt returns the number of the node that answers a read of task.
func servedAt(t testing.TB, c *client.Client, task string) int {
	t.Helper()
	res, err := c.GetTask(t.Context(), task)
	if err != nil {
		t.Fatal(err)
	}
	return int(res.SettingsVersion)
}

// taskIn returns the name of a task of the given partition.
func taskIn(nodes []*fakeNode, partition int) string {
	name := "t"
	for v1.FindRoute(nodes[0].routes.Load().Routes, name) != partition {
		name += "t"
	}
	return name
}

func addrsOf(nodes []*fakeNode) (addrs []string) {
	for _, n := range nodes {
		addrs = append(addrs, n.addr)
	}
	return addrs
}

func failure(code connect.Code, refusal *v1.Refusal) *v1.Result {
	return &v1.Result{Response: &v1.Result_Error{Error: &v1.Error{Code: uint32(code), Message: "scripted", Refusal: refusal}}}
}

func dialTCP(ctx context.Context, network, addr string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, network, addr)
}

func failIfDialled(t testing.TB) func(context.Context, string, string) (net.Conn, error) {
	return func(_ context.Context, _, addr string) (net.Conn, error) {
		t.Errorf("%s was dialled", addr)
		return nil, net.ErrClosed
	}
}
