package client

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	v1 "intentledger/api/intentledger/v1"
)

// A guard that only looked at its caller's approval could not say which call the yes was for, so a yes to paying Ann
// could pay Bob. A guard therefore calls Ask in every run, and the SDK keeps track of the calls that have a yes.

// Paused is the error of a step whose guard has asked a person. It matches ErrPaused and ErrEnded.
// After a yes, run the step again with Approval as Step.Approval.
type Paused struct {
	Key      string // As given to Ask. With parallel calls, it may be another guard's.
	Approval string
}

func (e *Paused) Error() string { return ErrPaused.Error() + ": " + e.Key }

func (e *Paused) Unwrap() []error { return []error{ErrPaused, ErrEnded} }

// A guard is one run of a Before.
type guard struct {
	attempt *Attempt
	claims  []*v1.ClaimRequest // What its call will claim.
	running atomic.Bool
	// bystander: the attempt has a yes for some call, and this guard has not asked for one.
	bystander  atomic.Bool
	withoutYes atomic.Int32 // Its calls of Ask that have not returned nil.
	passed     []string     // The names under which it has a yes. It is under questions.mu.
}

// guardKey gives the context of a Before its guard.
type guardKey struct{}

// verdict tells the ledger whether a call may have gone on a person's yes. g is nil if the call has no guard.
func (g *guard) verdict() v1.Guard {
	switch {
	case g == nil:
		return v1.Guard_GUARD_UNSPECIFIED
	case g.bystander.Load():
		return v1.Guard_GUARD_ASKED_NOBODY
	}
	return v1.Guard_GUARD_PASSED
}

// nameUnder names a question by its key and by all that its call would do.
func (g *guard) nameUnder(key string) string {
	question := &v1.PauseTurnRequest{Key: key}
	for _, c := range g.claims {
		call := &v1.ClaimRequest{Intent: c.Intent, Provider: c.Provider, Request: c.Request, Amount: c.Amount, Terms: c.Terms}
		question.Calls = append(question.Calls, &v1.TurnCall{Claim: call})
	}
	terms, _ := question.MarshalVT() // It cannot fail.
	sum := sha256.Sum256(terms)
	return base64.RawURLEncoding.EncodeToString(sum[:16])
}

// approve runs the guard of some effects, which may be nil.
func (a *Attempt) approve(f *flight, before func(context.Context) error, effects ...*Effect) error {
	if before == nil {
		return nil
	}
	g := &guard{attempt: a}
	for _, e := range effects {
		g.claims = append(g.claims, a.client.asking(&a.step, e))
	}
	g.bystander.Store(len(a.questions.memo.Approved) > 0)
	g.running.Store(true)
	defer g.running.Store(false)
	f.guard.Store(g)
	err := before(context.WithValue(f.ctx, guardKey{}, g))
	if paused := a.questions.paused.Load(); paused != nil { // Even if the guard has ignored it.
		return paused
	}
	if refusal, ok := errors.AsType[*declined](err); ok {
		return fmt.Errorf("%w: %w", ErrNotPerformed, refusal.reason())
	}
	if cause := context.Cause(f.ctx); err == nil && errors.Is(cause, ErrEnded) {
		return cause
	}
	if err == nil && g.withoutYes.Load() > 0 {
		return invalidf("a Before has let its call go, although its Ask had no yes: return what Ask returns")
	}
	return err
}

// inGuards returns the flights whose guards are running.
func (a *Attempt) inGuards() []*flight {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(a.flights), func(f *flight) bool {
		g := f.guard.Load()
		return g == nil || !g.running.Load()
	})
}

// Ask is for a Before, which calls it with its own context in every run. It returns nil if a person has approved this very
// call under this key. Otherwise it stores the question, releases the step and returns a *Paused.
//
// Make the key the question's words, such as "Pay Ann 300?". A call with another intent, provider, request or amount is
// asked about anew. If what the step counts on has changed since the question, the run with the yes is ErrStale.
func Ask(ctx context.Context, key string) error {
	g, _ := ctx.Value(guardKey{}).(*guard)
	if g == nil || !g.running.Load() {
		return invalidf("Ask is for a Before, and takes the context that it was given; to ask about a whole step, use Pause")
	}
	a := g.attempt
	g.withoutYes.Add(1)
	paused, err := a.askAbout(ctx, g, key)
	if paused == nil {
		return err
	}
	_ = a.Release(a.ctx) // If it fails, the lease's expiry does the same. The guard's context ends as the release begins.
	return paused
}

// askAbout returns neither a question nor an error if the guard's call has a yes.
func (a *Attempt) askAbout(ctx context.Context, g *guard, key string) (*Paused, error) {
	q, name := &a.questions, g.nameUnder(key)
	q.mu.Lock()
	defer q.mu.Unlock()
	if paused := q.paused.Load(); paused != nil {
		return paused, nil
	}
	if slices.Contains(q.memo.Approved, name) {
		g.passed = append(g.passed, name)
		g.bystander.Store(false)
		g.withoutYes.Add(-1)
		return nil, nil
	}
	approval, err := a.store(ctx, q.memo.with(name, g.claims).question(key))
	if err != nil {
		return nil, err
	}
	q.paused.Store(&Paused{Key: key, Approval: approval})
	return q.paused.Load(), nil
}

// Pause stores a question to a person about the whole step, with what the attempt has seen of its task, and releases the
// step. Give the approval to whoever answers, and run the step again with it as Step.Approval. If what the step counts on
// has changed by then, that run is ErrStale. A later pause under the same key makes this approval stale too.
//
// It is ErrInvalid while a Before runs. That uses Ask.
func (a *Attempt) Pause(ctx context.Context, key string) (approval string, err error) {
	if len(a.inGuards()) > 0 {
		return "", invalidf("a Before cannot Pause: have it return client.Ask(ctx, key) in every run, which is nil once its own call has a yes")
	}
	if err := a.idle(ctx); err != nil {
		return "", err
	}
	a.questions.mu.Lock()
	question := a.questions.memo.question(key)
	a.questions.mu.Unlock()
	if approval, err = a.store(ctx, question); err != nil {
		return "", err
	}
	_ = a.Release(ctx) // If it fails, the lease's expiry does the same.
	return approval, nil
}

func (a *Attempt) store(ctx context.Context, question *v1.PauseTurnRequest) (approval string, err error) {
	if err := a.sendNotes(ctx, 0, 0); err != nil {
		return "", err
	}
	question.Attempt, question.Seen = a.ref, a.LedgerView()
	res, err := a.do(ctx, &v1.Op{Request: &v1.Op_PauseTurn{PauseTurn: question}})
	return res.GetPauseTurn().GetTurn(), err
}
