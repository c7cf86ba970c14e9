package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/client"
	"intentledger/internal/common/duplex"
	"intentledger/internal/tools/relay"
)

// A testRelay keeps its address when it is restarted.
type testRelay struct {
	addr    string
	current atomic.Pointer[relay.Relay]
}

func startRelay(t *testing.T, nodes []*fakeNode) *testRelay {
	r := new(testRelay)
	r.start(t, client.Options{Addrs: addrsOf(nodes)})
	return r
}

func (r *testRelay) start(t *testing.T, o client.Options) {
	if r.addr == "" {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) { r.current.Load().ServeHTTP(w, req) }))
		t.Cleanup(server.Close)
		r.addr = server.Listener.Addr().String()
	}
	next, err := relay.New(o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(next.Close)
	if last := r.current.Swap(next); last != nil {
		last.Close()
	}
}

func (r *testRelay) worker(t *testing.T) *client.Client {
	c, err := client.New(client.Options{Addrs: []string{r.addr}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

// forwardingCluster names the leader in the result of a read that came to another node, as real nodes do.
// Otherwise one read that is sent before its leader's connection is up teaches the relay a wrong route for good.
func forwardingCluster(t *testing.T, answer func(int, context.Context, *v1.Op) *v1.Result, racks ...string) []*fakeNode {
	var routes atomic.Pointer[v1.GetRoutesResponse]
	nodes := fakeCluster(t, func(node int, ctx context.Context, op *v1.Op) *v1.Result {
		res := answer(node, ctx, op)
		if leader := v1.FindRoute(routes.Load().Routes, op.Task()); op.GetGetTask() != nil && leader != node {
			res.ServedBy = uint64(leader + 1)
		}
		return res
	}, racks...)
	routes.Store(nodes[0].routes.Load())
	return nodes
}

// awaitLeaders returns once the relay sends straight to each of the nodes, which answer reads with whoAmI.
func awaitLeaders(t *testing.T, c *client.Client, nodes []*fakeNode) {
	for i := range nodes {
		eventually(t, "the relay dials the leader", func() bool { return servedAt(t, c, taskIn(nodes, i)) == i })
	}
}

func TestWorkersBehindARelayShareOneStreamToEachLeader(t *testing.T) {
	nodes := forwardingCluster(t, whoAmI, "a", "b", "c")
	r := startRelay(t, nodes)
	awaitLeaders(t, r.worker(t), nodes)
	var workers sync.WaitGroup
	for range 20 {
		c := r.worker(t)
		workers.Go(func() {
			for n := range 30 {
				if res, err := c.GetTask(t.Context(), taskIn(nodes, n%3)); err != nil || int(res.SettingsVersion) != n%3 {
					t.Errorf("a read of partition %d got %v, %v", n%3, res, err)
				}
			}
		})
	}
	workers.Wait()
	for i, n := range nodes {
		if streams := n.streams.Load(); streams != 1 {
			t.Errorf("node %d has had %d streams", i, streams)
		}
	}
}

func TestARelayRenewsAtEachLeaderAndDoesNotWaitForAStuckOne(t *testing.T) {
	nodes := forwardingCluster(t, func(node int, ctx context.Context, op *v1.Op) *v1.Result {
		switch {
		case op.GetRenew() == nil:
			return whoAmI(node, ctx, op)
		case node == 1:
			return &v1.Result{Response: &v1.Result_Renew{Renew: &v1.RenewResponse{Fenced: op.GetRenew().Attempts}}}
		case node == 2:
			<-ctx.Done()
		case node == 3:
			return failure(connect.CodeUnavailable, nil)
		}
		return &v1.Result{Response: &v1.Result_Renew{Renew: &v1.RenewResponse{}}}
	}, "a", "b", "c", "d")
	c := startRelay(t, nodes).worker(t)
	awaitLeaders(t, c, nodes)
	request := &v1.RenewRequest{}
	for i := range nodes {
		request.Attempts = append(request.Attempts, &v1.Attempt{Task: taskIn(nodes, i), Step: fmt.Sprint(i)})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	res, err := c.Do(ctx, &v1.Op{Request: &v1.Op_Renew{Renew: request}})
	steps := func(attempts []*v1.Attempt) (names []string) {
		for _, a := range attempts {
			names = append(names, a.Step)
		}
		return slices.Sorted(slices.Values(names))
	}
	if got := fmt.Sprint(steps(res.GetRenew().GetFenced()), steps(res.GetRenew().GetUnreached()), err); got != "[1] [2 3] <nil>" {
		t.Errorf("fenced, unreached and the error are %s", got)
	}
}

func TestAWorkerBehindARelayLeavesASilentLeader(t *testing.T) {
	nodes := forwardingCluster(t, whoAmI, "a", "b", "c")
	c := startRelay(t, nodes).worker(t)
	awaitLeaders(t, c, nodes)
	nodes[1].silent.Store(true)
	if at := servedAt(t, c, taskIn(nodes, 1)); at == 1 {
		t.Error("the silent node answered")
	}
}

// openStream is a worker with no SDK.
func openStream(t *testing.T, addr string) (send func(*v1.ExchangeRequest), stream *duplex.Stream, hangUp func() error) {
	stream, err := duplex.Open(t.Context(), func(req *http.Request) (*http.Response, error) {
		res, err := http.DefaultTransport.RoundTrip(req)
		if err == nil {
			hangUp = res.Body.Close
			t.Cleanup(func() { _ = res.Body.Close() })
		}
		return res, err
	}, "http://"+addr+ledgerv1connect.StreamExchangeProcedure)
	if err != nil {
		t.Fatal(err)
	}
	return func(message *v1.ExchangeRequest) {
		body, _ := message.MarshalVT()
		if err := stream.Send(append(make([]byte, duplex.HeaderBytes), body...)); err != nil {
			t.Fatal(err)
		}
	}, stream, hangUp
}

func TestARelayDropsADeadWorkersPollButNotItsCommit(t *testing.T) {
	arrived, abandoned := make(chan bool, 2), make(chan string, 2)
	nodes := fakeCluster(t, func(_ int, ctx context.Context, op *v1.Op) *v1.Result {
		arrived <- true
		<-ctx.Done()
		abandoned <- fmt.Sprintf("%T", op.Message())
		return failure(connect.CodeCanceled, nil)
	}, "a")
	send, _, hangUp := openStream(t, startRelay(t, nodes).addr)
	send(&v1.ExchangeRequest{Ops: []*v1.Op{
		{Id: 1, Request: &v1.Op_Commit{Commit: &v1.CommitRequest{}}},
		{Id: 2, Request: &v1.Op_PollChores{PollChores: &v1.PollChoresRequest{WaitMs: 20_000}}},
	}})
	<-arrived
	<-arrived
	_ = hangUp()
	time.Sleep(300 * time.Millisecond)
	if first := <-abandoned; first != "*ledgerv1.PollChoresRequest" || len(abandoned) > 0 {
		t.Errorf("%s was abandoned, and %d more", first, len(abandoned))
	}
}

func TestARelayKeepsAWaitingStreamAliveAndAnswersWhatIsAbandoned(t *testing.T) {
	nodes := fakeCluster(t, func(_ int, ctx context.Context, _ *v1.Op) *v1.Result {
		<-ctx.Done()
		return failure(connect.CodeCanceled, nil)
	}, "a")
	send, stream, _ := openStream(t, startRelay(t, nodes).addr)
	next := func() *v1.ExchangeResponse {
		message := new(v1.ExchangeResponse)
		if data, err := stream.Receive(); err != nil || message.UnmarshalVT(data) != nil {
			t.Fatalf("the stream ended with %v", err)
		}
		return message
	}
	send(&v1.ExchangeRequest{Ops: []*v1.Op{{Id: 7, Request: &v1.Op_Begin{Begin: &v1.BeginRequest{WaitMs: 20_000}}}}})
	for range 3 {
		if message := next(); message.SizeVT() > 0 {
			t.Fatalf("a keep-alive says %v", message)
		}
	}
	send(&v1.ExchangeRequest{Abandon: []uint64{7}})
	message := next()
	for len(message.Results) == 0 {
		message = next()
	}
	if res := message.Results[0]; res.Id != 7 || connect.Code(res.GetError().GetCode()) != connect.CodeCanceled {
		t.Errorf("the result is %v", res)
	}
}

// A relay forgets a recovery when it restarts, so its workers must know of it, and tell it.
func TestARecoveryOutlastsTheRestartOfARelay(t *testing.T) {
	nodes := fakeCluster(t, whoAmI, "a")
	before := nodes[0].routes.Load()
	r := startRelay(t, nodes)
	c := r.worker(t)
	servedAt(t, c, "trip")

	recovered := before.CloneVT()
	recovered.Generation = 3
	nodes[0].routes.Store(recovered)
	nodes[0].sick.Store(true) // The relay dials again, and so hears of the recovery.
	time.AfterFunc(50*time.Millisecond, func() { nodes[0].sick.Store(false) })
	servedAt(t, c, "trip")

	nodes[0].routes.Store(before) // It now stands for a node that was cut off.
	nodes[0].generation.Store(0)
	r.start(t, client.Options{Addrs: addrsOf(nodes)})
	servedAt(t, c, "trip")
	if told := nodes[0].generation.Load(); told != 3 {
		t.Errorf("the node that missed the recovery was told of generation %d", told)
	}
}

func TestAWorkerBehindARelayIsToldWhyNoNodeAnswers(t *testing.T) {
	c := startRelay(t, []*fakeNode{{addr: "127.0.0.1:1"}}).worker(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
	defer cancel()
	if _, err := c.GetTask(ctx, "trip"); !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "127.0.0.1:1:") || !strings.Contains(err.Error(), "the relay") {
		t.Errorf("the error is %v", err)
	}
}

// A worker that is told of a crowd, by the routes or by quiet_ms, puts its first poll off for up to three seconds.
func TestARelayTellsOfACrowdOnlyIfThereIsOne(t *testing.T) {
	for _, c := range []struct {
		workers            int
		nodesSaySo, isTold bool
	}{{1, false, false}, {1, true, true}, {17, false, true}} {
		nodes := fakeCluster(t, func(_ int, ctx context.Context, _ *v1.Op) *v1.Result {
			<-ctx.Done()
			return failure(connect.CodeCanceled, nil)
		}, "a")
		routes := nodes[0].routes.Load().CloneVT()
		routes.Crowded = c.nodesSaySo
		nodes[0].routes.Store(routes)
		addr := startRelay(t, nodes).addr
		var keepAlive v1.ExchangeResponse
		for range c.workers {
			send, stream, _ := openStream(t, addr)
			send(&v1.ExchangeRequest{AllowsQuiet: true, Ops: []*v1.Op{{Id: 1, Request: &v1.Op_PollChores{PollChores: &v1.PollChoresRequest{WaitMs: 20_000}}}}})
			if data, err := stream.Receive(); err != nil || keepAlive.UnmarshalVT(data) != nil {
				t.Fatalf("the stream ended with %v", err)
			}
		}
		res, err := http.Post("http://"+addr+ledgerv1connect.StreamGetRoutesProcedure, "application/json", strings.NewReader("{}"))
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(res.Body)
		if _ = res.Body.Close(); strings.Contains(string(body), "crowded") != c.isTold || keepAlive.QuietMs > 0 != c.isTold {
			t.Errorf("%+v: the routes are %s, and quiet_ms is %d", c, body, keepAlive.QuietMs)
		}
	}
}
