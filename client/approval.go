package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// approve runs the guard of some effects, which may be nil.
func (f *flight) approve(before func(context.Context) error, effects ...*Effect) error {
	if before == nil {
		return nil
	}
	guarded := make([]Effect, len(effects))
	for i, e := range effects {
		guarded[i] = *e
	}
	f.guard = v1.Guard_GUARD_PASSED // Otherwise no claim follows.
	f.guarded.Store(&guarded)
	defer f.guarded.Store(nil)
	err := before(f.ctx)
	if refusal, ok := errors.AsType[*declined](err); ok {
		return fmt.Errorf("%w: %w", ErrNotPerformed, refusal.reason())
	}
	if cause := context.Cause(f.ctx); err == nil && errors.Is(cause, ErrEnded) { // It may have paused.
		return cause
	}
	return err
}

// inGuards returns the flights whose guards are running.
func (a *Attempt) inGuards() []*flight {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(a.flights), func(f *flight) bool { return f.guarded.Load() == nil })
}

// Pause stores a question to a person, with what the attempt has seen of its task, and releases the step. Give the
// approval to whoever answers, and run the step again with it as Step.Approval. If what the step counts on
// has changed by then, that run is ErrStale. A later pause under the same key makes this approval stale too.
//
// In a Before, the question is about that effect. It is not made in this run, and is ErrStale in the next if its terms have changed.
func (a *Attempt) Pause(ctx context.Context, key string) (approval string, err error) {
	req := &v1.PauseTurnRequest{Attempt: a.ref, Key: key}
	guards := a.inGuards()
	if len(guards) == 0 { // Otherwise the other calls may be waiting for this one.
		if err := a.idle(ctx); err != nil {
			return "", err
		}
	}
	for _, f := range guards {
		if effects := f.guarded.Load(); effects != nil && a.begun.Level >= strictLevel {
			for _, e := range *effects {
				req.Calls = append(req.Calls, &v1.TurnCall{Claim: a.client.asking(&a.step, &e)})
			}
		}
	}
	if err := a.sendNotes(ctx, 0, 0); err != nil {
		return "", err
	}
	req.Seen = a.LedgerView()
	res, err := a.do(ctx, &v1.Op{Request: &v1.Op_PauseTurn{PauseTurn: req}})
	if err != nil {
		return "", err
	}
	if len(guards) > 0 { // A guard's context ends as the release begins.
		ctx = a.ctx
	}
	_ = a.Release(ctx) // If it fails, the lease's expiry does the same.
	return res.GetPauseTurn().GetTurn(), nil
}
