package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// grace is how long the SDK outlasts a caller's context to tell the ledger how a claim
// ended. It covers a failover.
const grace = 2 * time.Second

// Attempt is one run of a step. Its lease is renewed until it ends. Its methods are safe
// for concurrent use, so tool calls may run in parallel.
type Attempt struct {
	client *Client
	step   Step
	ref    *v1.Attempt
	ctx    context.Context
	cancel context.CancelCauseFunc
	begun  *v1.BeginResponse
	lease  lease

	standIn *standIn // Set in observe-only mode, where it answers in the ledger's place.

	outcomes  outcomes
	questions questions
	early     atomic.Pointer[earlyGrant]

	over      atomic.Bool  // ended is set.
	halted    atomic.Bool  // It is frozen or crashed.
	finishing atomic.Int32 // Requests are out that would fence this epoch by succeeding.
	loose     atomic.Bool  // A claim of this attempt may be open with nobody attending to it.

	mu       sync.Mutex
	ended    error // Why no more work may start.
	closing  bool  // Release has been called.
	finished bool
	result   []byte
	flights  []*flight
	quiet    chan struct{} // Closed when flights is empty; made on demand.
	faults   faults
	journal  journal
	tokens   tokens
	seen     string // The view that new calls act on.
}

// flight is a call of one of the attempt's methods that has not returned yet.
type flight struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	seen    string // The attempt's view when it was made. A refusal that its caller gets meanwhile does not renew it.
	calling bool   // It holds a grant, so Release must wait for it. Under Attempt.mu.

	cancelled atomic.Pointer[Claim] // The effect that its claim has begun to cancel, to make room.
	guard     atomic.Pointer[guard] // Set once its Before has started.
}

func newAttempt(ctx context.Context, c *Client, s Step, res *v1.BeginResponse) *Attempt {
	a := &Attempt{client: c, step: s, ref: res.GetAttempt(), begun: res, seen: res.GetView()}
	a.ctx, a.cancel = s.attemptContext(ctx)
	a.questions.takeUp(s.Approval, res.GetPaused())
	a.outcomes.off = s.AllowUndone || c.observer != nil
	a.outcomes.byModel.Store(s.ByModel)
	a.journal.standing = slices.Clone(res.GetDecisions())
	for _, claim := range res.GetInherited() {
		a.tokens.inherited = append(a.tokens.inherited, &inheritance{claim: claim, settled: claim.State == committed && !claim.PayloadsLeftOut})
	}
	return a
}

// Epoch numbers the attempts at a step, from 1.
func (a *Attempt) Epoch() uint64 { return a.ref.GetEpoch() }

// Context ends when the attempt does. Its cause matches ErrFenced if the attempt was fenced.
func (a *Attempt) Context() context.Context { return a.ctx }

// told takes an error on its way to the caller. After a STALE refusal the caller knows of the change,
// so its later calls act on the new view.
func (a *Attempt) told(err error) {
	a.noteRefusal(err)
	if e, ok := errors.AsType[*Error](err); ok && e.details.GetView() != "" {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.seen = e.details.View
	}
}

// do sends an operation of this attempt.
func (a *Attempt) do(ctx context.Context, op *v1.Op) (*v1.Result, error) {
	if a.standIn != nil {
		return a.standIn.answer(ctx, op)
	}
	res, err := a.client.do(ctx, op, a)
	if e := refusalOf(err); e != nil && e.Reason == v1.Reason_REASON_FENCED {
		a.end(e)
	}
	return res, a.step.explain(err)
}

// report sends a Commit or Fail. Only this process knows what they say, so they are tried
// for a little longer than ctx lasts. If one still has no answer the attempt ends, so that
// the lease runs out and the claim is checked, rather than staying CLAIMED. Word that a call was made, or was not, then goes on in the background.
func (a *Attempt) report(ctx context.Context, op *v1.Op) (*v1.Result, error) {
	res, err := a.do(ctx, op)
	if _, cut := errors.AsType[*interrupted](err); cut {
		late, cancel := context.WithTimeoutCause(context.WithoutCancel(ctx), grace, context.Cause(ctx))
		defer cancel()
		res, err = a.do(late, op)
	}
	if _, cut := errors.AsType[*interrupted](err); cut {
		if late, token := lateWord(op); late != nil && !a.halted.Load() && a.standIn == nil {
			a.client.reportUntilHeard(late, token)
		}
		a.end(err)
	}
	return res, err
}

// linger returns a context that ends a little after ctx does.
func linger(ctx context.Context) (context.Context, context.CancelFunc) {
	late, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		time.AfterFunc(grace, func() { cancel(context.Cause(ctx)) })
	})
	return late, func() { stop(); cancel(nil) }
}

// enter admits a call. Its flight's context also ends when the attempt does.
func (a *Attempt) enter(ctx context.Context) (*flight, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case a.ended != nil:
		return nil, a.ended
	case a.closing:
		return nil, ErrEnded
	case a.ctx.Err() != nil:
		return nil, context.Cause(a.ctx)
	}
	f := &flight{seen: a.seen}
	f.ctx, f.cancel = context.WithCancelCause(ctx)
	a.flights = append(a.flights, f)
	return f, nil
}

func (a *Attempt) leave(f *flight) {
	f.cancel(nil)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.flights = slices.DeleteFunc(a.flights, func(g *flight) bool { return g == f })
	if len(a.flights) == 0 && a.quiet != nil {
		close(a.quiet)
		a.quiet = nil
	}
}

// idle waits until no call is in flight.
func (a *Attempt) idle(ctx context.Context) error {
	a.mu.Lock()
	if len(a.flights) > 0 && a.quiet == nil {
		a.quiet = make(chan struct{})
	}
	quiet := a.quiet
	a.mu.Unlock()
	return waitFor(ctx, quiet)
}

// waitFor takes a nil channel for a closed one.
func waitFor(ctx context.Context, event <-chan struct{}) error {
	if event == nil {
		return nil
	}
	select {
	case <-event:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// close admits no more calls and interrupts those that hold no grant. It reports whether
// the step is left to be released.
func (a *Attempt) close() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.closing || a.finished || a.faults.crashed || errors.Is(a.ended, ErrFenced) {
		a.cancel(ErrEnded)
		return false
	}
	a.closing = true
	for _, f := range a.flights {
		if !f.calling {
			f.cancel(ErrEnded)
		}
	}
	return true
}

// end stops the renewals and cancels all calls. The first cause stands.
func (a *Attempt) end(cause error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ended == nil {
		a.ended = cause
		a.over.Store(true)
	}
	for _, f := range a.flights {
		f.cancel(a.ended)
	}
	a.cancel(a.ended)
}

// markFinished leaves the attempt's context alive: work that finished the step along with
// its last effect has yet to return.
func (a *Attempt) markFinished(result []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.finished, a.result, a.ended = true, result, ErrEnded
	a.over.Store(true)
}

func (a *Attempt) isFinished() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.finished
}
