package client_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

func TestANodeThatWasOnlySlowIsUsedAgainOnTheSameConnection(t *testing.T) {
	t.Parallel()
	var nodes []*fakeNode
	nodes = fakeCluster(t, func(node int, ctx context.Context, op *v1.Op) *v1.Result {
		if nodes[node].silent.Load() {
			<-ctx.Done() // It speaks again as soon as the client has left it.
			nodes[node].silent.Store(false)
		}
		return forwarding(&nodes)(node, ctx, op)
	}, "r0", "r1")
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes), Silence: time.Second})
	settle(t, c, nodes)
	nodes[0].silent.Store(true)
	servedAt(t, c, taskIn(nodes, 0))
	settle(t, c, nodes)
	equal(t, "streams opened to the slow node", nodes[0].streams.Load(), 1)
}

func TestANodeMayGoQuietUntilItIsAskedAgain(t *testing.T) {
	t.Parallel()
	nodes := fakeCluster(t, func(node int, ctx context.Context, op *v1.Op) *v1.Result {
		<-ctx.Done()
		return whoAmI(node, ctx, op)
	}, "r0")
	nodes[0].quietMs.Store(uint32(time.Hour.Milliseconds()))
	var closed atomic.Int64
	const silence = time.Second
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes), Silence: silence, Dial: func(ctx context.Context, network, addr string) (net.Conn, error) {
		context.AfterFunc(ctx, func() { closed.Add(1) })
		return dialTCP(ctx, network, addr)
	}})
	read := func() { _, _ = c.GetTask(t.Context(), "parked") }
	go read()
	eventually(t, "the node goes quiet", nodes[0].silent.Load)
	time.Sleep(2 * silence)
	equal(t, "connections closed in the quiet time", closed.Load(), 0)
	go read()
	eventually(t, "the client leaves the node", func() bool { return closed.Load() > 0 })
}

func TestLargeRequestsTakeTurnsAndSmallOnesPassThem(t *testing.T) {
	t.Parallel()
	const callers = 40
	var arrived atomic.Int64
	nodes := fakeCluster(t, func(node int, ctx context.Context, op *v1.Op) *v1.Result {
		if op.GetFinish() != nil {
			arrived.Add(1)
			<-ctx.Done()
		}
		return whoAmI(node, ctx, op)
	}, "r0")
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes), Silence: time.Minute})
	ctx, stop := context.WithCancel(t.Context())
	var all sync.WaitGroup
	defer all.Wait()
	defer stop()
	large := &v1.Op{Request: &v1.Op_Finish{Finish: &v1.FinishRequest{Attempt: &v1.Attempt{Task: "t"}, Result: make([]byte, 1<<20)}}}
	began := time.Now()
	for range callers {
		all.Go(func() { _, _ = c.Do(ctx, large) })
	}
	eventually(t, "large requests pass one that is parked", func() bool { return arrived.Load() > 2 })
	servedAt(t, c, "small")
	if got, turns := arrived.Load(), 1+int64(time.Since(began)/(500*time.Millisecond)); got > 2*turns {
		t.Errorf("%d MiB were sent in %d turns", got, turns)
	}
}

func TestAWorkersLeasesAreRenewedTogether(t *testing.T) {
	t.Parallel()
	const attempts, lease = 6, 1800 * time.Millisecond
	var largest atomic.Int64
	nodes := fakeCluster(t, func(_ int, _ context.Context, op *v1.Op) *v1.Result {
		if begin := op.GetBegin(); begin != nil {
			granted := &v1.BeginResponse{Attempt: &v1.Attempt{Task: begin.Task, Step: begin.Step, Epoch: 1}, View: "v"}
			return &v1.Result{Response: &v1.Result_Begin{Begin: granted}}
		}
		largest.Store(max(largest.Load(), int64(len(op.GetRenew().Attempts))))
		return &v1.Result{Response: &v1.Result_Renew{Renew: &v1.RenewResponse{}}}
	}, "r0")
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes), Silence: time.Minute})
	for i := range attempts {
		_, err := c.Begin(t.Context(), client.Step{Task: strings.Repeat("t", i+1), Name: "think", Lease: lease})
		must(t, err)
		time.Sleep(lease / 4 / attempts)
	}
	eventually(t, "one renewal has them all", func() bool { return largest.Load() == attempts })
}

func TestAttemptsWhoseGrantsCameLateShareRenewals(t *testing.T) {
	t.Parallel()
	const attempts, lease = 2000, 2 * time.Second
	var alone, arrived atomic.Int64
	allAsked := make(chan struct{})
	nodes := fakeCluster(t, func(_ int, _ context.Context, op *v1.Op) *v1.Result {
		if len(op.GetRenew().GetAttempts()) == 1 {
			alone.Add(1)
		}
		if op.GetBegin() != nil && arrived.Add(1) == attempts {
			time.AfterFunc(lease*2/3, func() { close(allAsked) })
		}
		<-allAsked
		return granting(op)
	}, "r0")
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes), Silence: time.Minute})
	var all sync.WaitGroup
	for i := range attempts {
		all.Go(func() {
			if _, err := c.Begin(t.Context(), client.Step{Task: strconv.Itoa(i), Name: "s", Lease: lease}); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	if alone.Load() > attempts/4 {
		t.Errorf("%d of %d attempts were renewed alone", alone.Load(), attempts)
	}
}

func TestABareBadRequestIsSentAgain(t *testing.T) {
	t.Parallel()
	nodes := fakeCluster(t, func(int, context.Context, *v1.Op) *v1.Result {
		return &v1.Result{Response: &v1.Result_Renew{Renew: &v1.RenewResponse{}}}
	}, "r0")
	toNode := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: nodes[0].addr})
	var renewals atomic.Int64
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/Renew") && renewals.Add(1) == 1 {
			_, _ = io.Copy(io.Discard, r.Body)
			http.Error(w, "400 Bad Request", http.StatusBadRequest)
			return
		}
		toNode.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes), Transport: client.UnaryProto, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return dialTCP(ctx, network, front.Listener.Addr().String())
	}})
	_, err := c.Do(within(t, eventuallyWithin), &v1.Op{Request: &v1.Op_Renew{Renew: &v1.RenewRequest{}}})
	must(t, err)
}
