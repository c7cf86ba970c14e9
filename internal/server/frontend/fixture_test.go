package frontend

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/common/certs"
	"intentledger/internal/server/budget"
	"intentledger/internal/server/call"
	"intentledger/internal/server/node"
	"intentledger/internal/server/socket"
	"intentledger/internal/server/tally"
	"intentledger/internal/server/wire"
)

// A fakeHost answers at once what its answer function has a reply for, and holds the rest
// until they are abandoned or released.
type fakeHost struct {
	dismissals atomic.Int32
	replaced   chan string
	sockets    *socket.Set
	answer     func(*wire.Command) *wire.Reply
	directory  atomic.Pointer[wire.Directory]
	submits    atomic.Int64
	behind     time.Duration // The machine's clock, by the cluster's.
	doubt      time.Duration
	stuck      atomic.Bool
	freshness  *node.Freshness // nil for node.Current

	admitForward node.AdmitForward

	mu   sync.Mutex
	held map[*node.Call]bool
}

func (h *fakeHost) Directory() *wire.Directory { return h.directory.Load() }

func (h *fakeHost) Freshness() node.Freshness { return *cmp.Or(h.freshness, new(node.Current)) }

func (h *fakeHost) Time() time.Time { return time.Now().Add(h.behind) }

func (h *fakeHost) TimeDoubt() time.Duration { return h.doubt }

func (h *fakeHost) Replaced() <-chan string { return h.replaced }

func (h *fakeHost) Dismissals() int { return int(h.dismissals.Load()) }

func (h *fakeHost) Stuck() bool { return h.stuck.Load() }

func (h *fakeHost) HeldUp(*node.Call) bool { return h.stuck.Load() }

func (h *fakeHost) Sockets() []*socket.Set { return []*socket.Set{h.sockets} }

func (h *fakeHost) WatchHandshakes(func() time.Duration) {}

func (h *fakeHost) WatchDistrust(func() bool) {}

func (h *fakeHost) LimitForwards(admit node.AdmitForward) { h.admitForward = admit }

func (h *fakeHost) Vitals(done func(*tally.Vitals)) { done(&tally.Vitals{Member: true}) }

func (h *fakeHost) Submit(calls ...*node.Call) {
	h.submits.Add(1)
	for _, c := range calls {
		encoded := c.Command == nil || c.Command.GetOp().GetRenew() != nil && c.Reuser != nil
		if reply := h.answer(c.Decoded()); reply != nil {
			if encoded && reply.Result.GetError() == nil && reply.Result.SizeVT() <= call.MostEncodedBytes {
				c.Reuser.Answered(wire.Encode(reply.Result))
			} else {
				c.Done(reply)
			}
			continue
		}
		h.mu.Lock()
		h.held[c] = true
		h.mu.Unlock()
	}
}

func (h *fakeHost) Abandon(c *node.Call) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.held[c] {
		delete(h.held, c)
		c.Done(&wire.Reply{Result: wire.Errorf(connect.CodeCanceled, "abandoned")})
	}
}

func (h *fakeHost) release() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for c := range h.held {
		c.Done(emptyTask())
	}
	clear(h.held)
}

func (h *fakeHost) holding() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.held)
}

func emptyTask() *wire.Reply {
	return &wire.Reply{Result: &v1.Result{Response: &v1.Result_GetTask{GetTask: &v1.GetTaskResponse{}}}}
}

func holdAll(*wire.Command) *wire.Reply   { return nil }
func answerAll(*wire.Command) *wire.Reply { return emptyTask() }

type fixture struct {
	*Server
	t        testing.TB
	fake     *fakeHost
	addr     string
	trust    *tls.Config // Nil if keyless.
	firstKey string
}

type setup struct {
	answer    func(*wire.Command) *wire.Reply
	limits    func(*limits)
	secure    bool
	freshness *node.Freshness
}

// start serves on a free port. When the test ends it checks that nothing has leaked from
// any quota.
func start(t testing.TB, s setup) *fixture {
	f := &fixture{t: t, fake: &fakeHost{answer: s.answer, freshness: s.freshness, replaced: make(chan string), held: map[*node.Call]bool{}}}
	f.fake.directory.Store(&wire.Directory{})
	f.fake.sockets = must(socket.NewSet(socket.Pace{}))
	t.Cleanup(f.fake.sockets.Close)
	config, l := Config{Host: f.fake, Log: slog.New(slog.DiscardHandler)}, limitsFor(4<<30, 1<<20)
	if s.limits != nil {
		s.limits(&l)
	}
	if s.secure {
		dir := t.TempDir()
		config.Certs = must(certs.LoadNode(must(must(certs.OpenAuthority(dir)).IssueNode("127.0.0.1"))))
		f.trust = &tls.Config{RootCAs: must(certs.LoadPool(filepath.Join(dir, certs.CAFile)))}
		f.firstKey = string(must(certs.ReadText(filepath.Join(dir, certs.FirstKeyFile))))
	}
	f.Server = newServer(config, l)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	f.addr = listener.Addr().String()
	served := make(chan error)
	go func() { served <- f.Serve(listener) }()
	t.Cleanup(func() {
		f.Close()
		if err := <-served; err != nil {
			t.Error(err)
		}
		for _, q := range []*budget.Budget{f.room, f.monitors, f.requests, f.streams, f.arriving} {
			f.eventually("nothing counts towards: "+q.Full(budget.Plain).Message, func() bool { return q.Used(budget.Plain) == 0 })
		}
		f.awaitConnections(0, 0)
	})
	return f
}

func (f *fixture) awaitConnections(open, busy int64) {
	f.t.Helper()
	f.eventually("the expected connections are open, and busy", func() bool {
		f.connections.mu.Lock()
		defer f.connections.mu.Unlock()
		return f.connections.open == open && f.connections.busy == busy
	})
}

func (f *fixture) awaitBusy(busy int64) {
	f.t.Helper()
	f.eventually("the expected connections are busy", func() bool {
		f.connections.mu.Lock()
		defer f.connections.mu.Unlock()
		return f.connections.busy == busy
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (f *fixture) eventually(what string, holds func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("never true: %s", what)
		}
	}
}

func (f *fixture) awaitHeld(n int) {
	f.t.Helper()
	f.eventually("the host holds the expected calls", func() bool { return f.fake.holding() == n })
}

// post sends JSON. The status is 0 if there was no response.
func (f *fixture) post(ctx context.Context, path, key, body string) (status int, text string) {
	transport := &http.Transport{TLSClientConfig: f.trust}
	defer transport.CloseIdleConnections()
	url := "http://" + f.addr + path
	if f.trust != nil {
		url = "https://" + f.addr + path
	}
	req := must(http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body)))
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set("Authorization", "Bearer "+key)
	res, err := transport.RoundTrip(req)
	if err != nil {
		return 0, err.Error()
	}
	defer res.Body.Close()
	data, _ := io.ReadAll(res.Body)
	return res.StatusCode, string(data)
}

type clientStream struct {
	grpc.ClientStream
	t      testing.TB
	cancel func()
}

// open starts an Exchange on a connection of its own. Its fixed window keeps the client's
// library from reading far ahead of the test.
func (f *fixture) open(key string) *clientStream {
	creds := insecure.NewCredentials()
	if f.trust != nil {
		creds = credentials.NewTLS(f.trust)
	}
	conn := must(grpc.NewClient(f.addr, grpc.WithTransportCredentials(creds), grpc.WithStaticStreamWindowSize(64*kib)))
	f.t.Cleanup(func() { conn.Close() })
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(f.t.Context(), "authorization", "Bearer "+key), time.Minute)
	desc := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	return &clientStream{must(conn.NewStream(ctx, desc, ledgerv1connect.StreamExchangeProcedure)), f.t, cancel}
}

// openRaw starts an Exchange whose bytes the caller frames itself.
func (f *fixture) openRaw() (requests io.Writer, responses io.Reader) {
	var h2c http.Protocols
	h2c.SetUnencryptedHTTP2(true)
	transport := &http.Transport{Protocols: &h2c}
	body, feed := io.Pipe()
	req := must(http.NewRequest(http.MethodPost, "http://"+f.addr+ledgerv1connect.StreamExchangeProcedure, body))
	req.Header.Set("Content-Type", "application/connect+proto")
	res, err := transport.RoundTrip(req)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() {
		feed.Close()
		res.Body.Close()
		transport.CloseIdleConnections()
	})
	return feed, res.Body
}

func (c *clientStream) send(ops ...*v1.Op) {
	c.t.Helper()
	if err := c.SendMsg(&v1.ExchangeRequest{Ops: ops}); err != nil {
		c.t.Fatal(err)
	}
}

// results reads until it has n results.
func (c *clientStream) results(n int) map[uint64]*v1.Result {
	c.t.Helper()
	byID := map[uint64]*v1.Result{}
	for len(byID) < n {
		var message v1.ExchangeResponse
		if err := c.RecvMsg(&message); err != nil {
			c.t.Fatalf("after %d of %d results: %v", len(byID), n, err)
		}
		for _, r := range message.Results {
			if byID[r.Id] != nil {
				c.t.Fatalf("two results for id %d", r.Id)
			}
			byID[r.Id] = r
		}
	}
	return byID
}

// end reads until the stream ends.
func (c *clientStream) end() error {
	for {
		if err := c.RecvMsg(new(v1.ExchangeResponse)); err != nil {
			return err
		}
	}
}

func codeOf(r *v1.Result) connect.Code { return connect.Code(r.GetError().GetCode()) }

var attempt = &v1.Attempt{Task: "trip", Step: "hotel", Epoch: 1}

func read(id uint64) *v1.Op {
	return &v1.Op{Id: id, Request: &v1.Op_GetTask{GetTask: &v1.GetTaskRequest{Task: "trip"}}}
}

func claim(id uint64, waitMs uint32) *v1.Op {
	return &v1.Op{Id: id, Request: &v1.Op_Claim{Claim: &v1.ClaimRequest{
		Attempt: attempt, ClaimId: "c", Intent: &v1.Intent{Kind: "lodging"}, Provider: "p", WaitMs: waitMs,
	}}}
}

func commit(id uint64, receiptBytes int) *v1.Op {
	return &v1.Op{Id: id, Request: &v1.Op_Commit{Commit: &v1.CommitRequest{Attempt: attempt, Token: "T", Receipt: make([]byte, receiptBytes)}}}
}

// series returns n operations with ids from first.
func series(first, n uint64, op func(id uint64) *v1.Op) (ops []*v1.Op) {
	for id := first; id < first+n; id++ {
		ops = append(ops, op(id))
	}
	return ops
}

// roomFor is what n small operations cost.
func roomFor(n int64) int64 { return n * callBytes }
