package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

// A retry that is refused over an effect which it inherited may start nothing else, such as the
// charge for that hotel. The ledger sees to that. This file orders parallel calls, so that the
// refusal reaches the ledger before the charge, whichever was made first.

// rank orders an attempt's parallel calls while it has yet to keep or cancel an inherited effect.
type rank int

const (
	accounting rank = iota // A keep, a cancel, or a claim that follows an effect or has exactly its slot.
	refusable              // The ledger refuses it for now, perhaps over an inherited effect.
	grantable              // The ledger grants it unless another was refused first.
)

// gatherTime is how long a claim waits for calls that were started along with it to show up.
const gatherTime = 50 * time.Millisecond

// place is a call's place in that order.
type place struct {
	rank    rank
	guarded chan struct{} // Closed once its guard has passed. It is nil if there is none.
	over    chan struct{}
}

// inGuard gives a guard's context the rank of its place. Its own calls cannot wait for that place, so none ranks later.
type inGuard struct{ attempt *Attempt }

// takePlace holds up calls of a later rank until end is called, which may be done twice.
func (a *Attempt) takePlace(r rank, guarded chan struct{}) (end func()) {
	p := &place{rank: r, guarded: guarded, over: make(chan struct{})}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.tokens.places = append(a.tokens.places, p)
	return sync.OnceFunc(func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.tokens.places = slices.DeleteFunc(a.tokens.places, func(other *place) bool { return other == p })
		close(p.over)
	})
}

// inOrder runs the order's guard, and then claim once it is the order's turn. The place is taken
// before the guard runs, so that a slow one lets no later call overtake it.
func (a *Attempt) inOrder(f *flight, o order, claim func() error) error {
	if !a.owesAny() {
		if err := approve(f.ctx, o.before); err != nil {
			return err
		}
		return claim()
	}
	endFirst, r := a.takePlace(accounting, nil), grantable // Until its rank is known, it holds up all others.
	for _, e := range o.effects {
		if r = min(r, a.rankOf(f, e)); r == accounting {
			break
		}
	}
	if ofGuard, ok := f.ctx.Value(inGuard{a}).(rank); ok {
		r = min(r, ofGuard)
	}
	guarded := make(chan struct{})
	passed := sync.OnceFunc(func() { close(guarded) })
	defer passed()
	defer a.takePlace(r, guarded)()
	endFirst()
	if err := approve(context.WithValue(f.ctx, inGuard{a}, r), o.before); err != nil {
		return err
	}
	passed()
	if err := a.awaitRanksBefore(f.ctx, r); err != nil {
		return err
	}
	return claim()
}

func (a *Attempt) awaitRanksBefore(ctx context.Context, r rank) error {
	if r == accounting {
		return nil
	}
	if err := a.client.sleep(ctx, gatherTime); err != nil {
		return err
	}
	// A guard may itself be waiting for this call.
	patient, cancel := context.WithTimeoutCause(ctx, max(a.step.Patience, gatherTime), errGuardAhead)
	defer cancel()
	for ahead := a.placeBefore(r); ahead != nil; ahead = a.placeBefore(r) {
		if err := waitFor(patient, ahead.guarded); err != nil && (ctx.Err() != nil || !isClosed(ahead.guarded)) {
			return err
		}
		if err := waitFor(ctx, ahead.over); err != nil {
			return err
		}
	}
	return nil
}

var errGuardAhead = &Error{
	Code: connect.CodeFailedPrecondition, Reason: v1.Reason_REASON_DRIFT,
	Message: "DRIFT: a parallel call that concerns an inherited effect must go first, and its guard has outlasted the step's patience",
	details: &v1.Refusal{Advice: "Not done: another action must go first, and still awaits its approval. Ask again once that has its answer."},
}

func isClosed(event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	default:
		return false
	}
}

func (a *Attempt) placeBefore(r rank) *place {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, p := range a.tokens.places {
		if p.rank < r {
			return p
		}
	}
	return nil
}

// rankOf asks the ledger, which alone compares intents.
func (a *Attempt) rankOf(f *flight, e *Effect) rank {
	if e.follows() != nil {
		return accounting
	}
	switch answer, err := a.lookInSlot(f.ctx, f, e); {
	case err != nil:
		return refusable
	case answer.Granted:
		return grantable
	}
	return accounting
}
