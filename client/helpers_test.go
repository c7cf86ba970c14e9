package client_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

// eventuallyWithin is generous because it only bounds how long a failing test takes.
const eventuallyWithin = 30 * time.Second

func TestMain(m *testing.M) {
	os.Unsetenv("INTENTLEDGER_KEY")
	os.Unsetenv("INTENTLEDGER_CA")
	if addr := os.Getenv(stallEnv); addr != "" {
		stalledClient(addr)
		return
	}
	m.Run()
}

func connectTo(t testing.TB, o client.Options) *client.Client {
	t.Helper()
	if o.Log == nil {
		o.Log = slog.New(slog.DiscardHandler)
	}
	c, err := client.New(o)
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantErr(t testing.TB, err error, targets ...error) {
	t.Helper()
	for _, target := range targets {
		if !errors.Is(err, target) {
			t.Fatalf("got error %v, want one that is %q", err, target)
		}
	}
}

func equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(eventuallyWithin); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

func within(t testing.TB, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

// serve runs a worker until the test ends.
func serve(t testing.TB, c *client.Client, p client.Provider) {
	var done sync.WaitGroup
	done.Go(func() {
		if err := c.Serve(t.Context(), p); err != nil {
			t.Errorf("Serve: %v", err)
		}
	})
	t.Cleanup(done.Wait)
}

// recorder keeps a client's trace.
type recorder struct {
	mu     sync.Mutex
	events []client.TraceEvent
}

func (r *recorder) trace(_ context.Context, e client.TraceEvent) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.events = append(r.events, e)
}

func (r *recorder) where(keep func(client.TraceEvent) bool) []client.TraceEvent {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(r.events), func(e client.TraceEvent) bool { return !keep(e) })
}

// writes lists the kinds of the writes that were sent for a task, as in "Begin Claim Commit".
func (r *recorder) writes(task string) string {
	var kinds []string
	for _, e := range r.where(func(e client.TraceEvent) bool {
		return e.Op.Task() == task && (e.Op.Attempt() != nil || e.Op.GetBegin() != nil)
	}) {
		kinds = append(kinds, strings.TrimPrefix(fmt.Sprintf("%T", e.Op.Request), "*ledgerv1.Op_"))
	}
	return strings.Join(kinds, " ")
}

// hotel is a fencing provider. Its own records are what tests judge by.
type hotel struct {
	name string

	mu       sync.Mutex
	standing map[string]bool // By token; false once cancelled.
	barred   map[string]bool
	calls    int
	checks   int
	final    bool // It refuses to cancel.
}

func newHotel(name string) *hotel {
	return &hotel{name: name, standing: map[string]bool{}, barred: map[string]bool{}}
}

var errTimeout = errors.New("the hotel timed out")

func (h *hotel) book(_ context.Context, g *client.Grant) ([]byte, error) {
	token, err := g.ReadToken()
	if err != nil {
		return nil, err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.calls++
	if h.barred[token] {
		return nil, client.Declined(errors.New("barred"))
	}
	h.standing[token] = true
	return []byte("room " + token), nil
}

func (h *hotel) provider() client.Provider {
	return client.Provider{
		Name: h.name,
		Check: func(_ context.Context, c *client.Claim) (client.Finding, error) {
			h.mu.Lock()
			defer h.mu.Unlock()
			h.checks++
			if _, acted := h.standing[c.Token]; acted {
				return client.Finding{Outcome: client.Exists, Receipt: []byte("room " + c.Token), Confirmed: true}, nil
			}
			h.barred[c.Token] = true
			return client.Finding{Outcome: client.Barred}, nil
		},
		Cancel: func(_ context.Context, c *client.Claim) (client.Finding, error) {
			h.mu.Lock()
			defer h.mu.Unlock()
			if h.final {
				return client.Finding{Outcome: client.Kept}, nil
			}
			h.standing[c.Token] = false
			return client.Finding{Outcome: client.Cancelled}, nil
		},
	}
}

func (h *hotel) stay(from, to int64) client.Effect {
	return client.Effect{
		Intent:   &client.Intent{Kind: "lodging", Span: &client.Span{From: from, To: to}},
		Provider: h.name, Request: []byte("room"), Purpose: client.Book, Amount: 100, Currency: "usd", Call: h.book,
	}
}

func (h *hotel) rooms() (n int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, stands := range h.standing {
		if stands {
			n++
		}
	}
	return n
}

func (h *hotel) called() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.calls
}

// trip is one test's task, client and hotels on a shared cluster.
type trip struct {
	*testing.T
	*recorder
	ctx       context.Context
	client    *client.Client
	addrs     []string
	transport client.Transport
	task      string
	a, b      *hotel // Served.
	opaque    *hotel // Not served.
}

func newTrip(t *testing.T, o client.Options) *trip {
	tr := &trip{T: t, recorder: new(recorder), ctx: within(t, eventuallyWithin), addrs: o.Addrs, transport: o.Transport, task: t.Name()}
	o.Trace = tr.trace
	tr.client = connectTo(t, o)
	tr.a, tr.b, tr.opaque = newHotel(t.Name()+"/a"), newHotel(t.Name()+"/b"), newHotel(t.Name()+"/opaque")
	for _, h := range []*hotel{tr.a, tr.b, tr.opaque} {
		must(t, tr.client.SetProvider(tr.ctx, h.provider()))
	}
	serve(t, tr.client, tr.a.provider())
	serve(t, tr.client, tr.b.provider())
	return tr
}

// step is taken over from any earlier attempt, so that tests need not wait for leases.
func (tr *trip) step(name string) client.Step {
	return client.Step{Task: tr.task, Name: name, Takeover: true}
}

func (tr *trip) begin(s client.Step) *client.Attempt {
	tr.Helper()
	a, err := tr.client.Begin(tr.ctx, s)
	must(tr, err)
	return a
}

func (tr *trip) perform(a *client.Attempt, e client.Effect) client.Performed {
	tr.Helper()
	done, err := a.Perform(tr.ctx, e)
	must(tr, err)
	return done
}

// crash begins a step and crashes it inside the call for e, which has acted or not.
func (tr *trip) crash(s client.Step, e client.Effect, acted bool) (token string) {
	tr.Helper()
	a, call := tr.begin(s), e.Call
	e.Call = func(ctx context.Context, g *client.Grant) (receipt []byte, err error) {
		token, _ = g.ReadToken()
		if acted {
			receipt, err = call(ctx, g)
		}
		a.Crash()
		return receipt, err
	}
	_, err := a.Perform(tr.ctx, e)
	wantErr(tr, err, client.ErrCrashed)
	return token
}

// hold begins a step and leaves it inside the call for e, until the returned function
// makes the call end with the given error and returns what Perform did.
func (tr *trip) hold(s client.Step, e client.Effect) (a *client.Attempt, end func(error) error) {
	a, call := tr.begin(s), e.Call
	calling, verdict, result := make(chan struct{}), make(chan error), make(chan error, 1)
	e.Call = func(ctx context.Context, g *client.Grant) ([]byte, error) {
		close(calling)
		if err := <-verdict; err != nil {
			return nil, err
		}
		return call(ctx, g)
	}
	go func() {
		_, err := a.Perform(tr.ctx, e)
		result <- err
	}()
	select {
	case <-calling:
	case err := <-result:
		tr.Fatalf("the call was never made: %v", err)
	}
	return a, func(err error) error { verdict <- err; return <-result }
}

func (tr *trip) open() []*v1.Claim {
	tr.Helper()
	res, err := tr.client.GetTask(tr.ctx, tr.task)
	must(tr, err)
	return res.Open
}
