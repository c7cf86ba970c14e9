package ledgertest

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

// The points at which a run can be halted.
const (
	BeforeCall  = client.BeforeCall
	AfterCall   = client.AfterCall
	AfterCommit = client.AfterCommit
)

// Fault is what befalls an agent's first run. The zero value is a crash just after its first call.
type Fault struct {
	At   client.Point // Default AfterCall.
	Call int          // The run halts when this many calls have got to the point. Default 1.
	// Freeze only pauses the run. It wakes after the retry, and goes on to its end.
	Freeze bool
}

// Retry runs the agent with its first choice until the fault, and then with its second. Each run has a new
// client. It returns the retry's error, and fails the test if the first run ends before the fault.
//
// As after a real kill, a crashed run does not clean up. It stays halted until the test has ended.
func Retry[Choice any](l *Ledger, f Fault, agent func(context.Context, *client.Client, Choice) error, first, second Choice) error {
	l.t.Helper()
	f.At, f.Call = cmp.Or(f.At, AfterCall), cmp.Or(f.Call, 1)
	if !slices.Contains([]client.Point{BeforeCall, AfterCall, AfterCommit}, f.At) || f.Call < 1 {
		l.t.Fatalf("the fault %+v needs one of this package's points, and a call from 1 up", f)
	}
	r := l.start(f, func(ctx context.Context, c *client.Client) error { return agent(ctx, c, first) })
	select {
	case <-r.halted:
	case <-r.ended:
		l.t.Fatalf("the first run ended before %s of call %d, so nothing was tested; its error was: %v", f.At, f.Call, r.err)
	}
	if f.Freeze {
		defer r.resume()
	} else {
		l.t.Cleanup(r.resume)
	}
	for _, a := range r.begun() {
		l.endLease(a)
	}
	return agent(l.t.Context(), l.connect(client.Options{}), second)
}

// endLease fences an attempt, which does what the end of its lease would, and spares the test that wait.
func (l *Ledger) endLease(a attempt) {
	l.t.Helper()
	_, err := l.operator.Review.FenceAttempt(l.t.Context(), &v1.FenceAttemptRequest{Attempt: a.ref, Note: "the test has halted its run", KeepsRank: true})
	if err != nil && !errors.Is(err, client.ErrFenced) && !errors.Is(err, client.ErrTaskClosed) {
		l.t.Fatalf("end the lease of %s/%s: %v", a.ref.Task, a.ref.Step, err)
	}
}

// A run is an agent on a goroutine and a client of its own.
type run struct {
	fault                  Fault
	client                 *client.Client
	cable                  cable
	cancel                 context.CancelCauseFunc
	halted, resumed, ended chan struct{}
	err                    error // The agent's, once it has ended.

	mu       sync.Mutex
	passes   int  // Calls that have got to the fault's point.
	silent   bool // It has crashed, or is frozen.
	attempts []attempt
}

type attempt struct {
	*client.Attempt
	ref *v1.Attempt
}

func (l *Ledger) start(f Fault, agent func(context.Context, *client.Client) error) *run {
	l.t.Helper()
	r := &run{fault: f, halted: make(chan struct{}), resumed: make(chan struct{}), ended: make(chan struct{})}
	r.client = l.connect(client.Options{Hooks: client.Hooks{Begun: r.onBegin, Reached: r.onPoint}, Dial: r.cable.dial})
	ctx, cancel := context.WithCancelCause(l.t.Context())
	r.cancel = cancel
	go func() {
		defer close(r.ended)
		r.err = agent(ctx, r.client)
	}()
	return r
}

func (r *run) begun() []attempt {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.attempts)
}

func (r *run) onBegin(s client.Step, a *client.Attempt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.attempts = append(r.attempts, attempt{a, &v1.Attempt{Task: s.Task, Step: s.Name, Epoch: a.Epoch()}})
	if r.silent {
		a.Freeze()
	}
}

// onPoint holds up every call that gets to any point while the run is halted.
func (r *run) onPoint(p client.Point, g *client.Grant) {
	if p == r.fault.At && r.countPass() == r.fault.Call {
		if p == BeforeCall {
			_, _ = g.ReadToken() // The worst case: nothing that the SDK does can hold this call back any more.
		}
		r.halt()
	}
	select {
	case <-r.halted:
		<-r.resumed
	default:
	}
}

func (r *run) countPass() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.passes++
	return r.passes
}

func (r *run) halt() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.silent = true
	for _, a := range r.attempts {
		a.Freeze() // A Crash would end its contexts, and so set off the agent's clean-up.
	}
	if !r.fault.Freeze {
		r.cable.cut()
	}
	close(r.halted)
}

// resume lets a frozen run carry on, or a crashed one unwind, and waits for its end.
func (r *run) resume() {
	r.mu.Lock()
	if r.fault.Freeze {
		r.silent = false
		for _, a := range r.attempts {
			a.Thaw()
		}
	} else {
		for _, a := range r.attempts {
			a.Crash()
		}
		r.cancel(client.ErrCrashed)
		r.client.Close()
	}
	r.mu.Unlock()
	close(r.resumed)
	<-r.ended
}
