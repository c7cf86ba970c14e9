package client

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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
	accounting rank = iota // A keep, a cancel, or a claim that meets or changes an effect. Charges beside it may need what it makes.
	lent                   // The guard of such a claim makes it, and it may be granted.
	changing               // A change that has needs, and so may pay for what another call is refused.
	refusable              // The ledger refuses it for now, perhaps over an inherited effect.
	grantable              // The ledger grants it unless another was refused first.
)

// gatherTime is how long a claim waits for calls that were started along with it to show up.
const gatherTime = 50 * time.Millisecond

// position is what decides a call's place in that order.
type position struct {
	rank  rank
	kinds []string
	lends *atomic.Bool // Whether its guard has made a call, which cannot wait for it. It is nil with no guard's place.
}

func (p position) sharesKind(other position) bool {
	return slices.ContainsFunc(p.kinds, func(kind string) bool { return slices.Contains(other.kinds, kind) })
}

// waitsFor goes by rank, with one exception. A change goes before the refusable calls of its own kind, which it may
// make grantable. But it goes after those that no change could, since their refusal must hold it back.
func (p position) waitsFor(other position, all []*place) bool {
	switch {
	case p.rank == lent && other.rank == accounting:
		return other.lends == nil || !other.lends.Load()
	case p.rank == refusable && other.rank == changing:
		return p.sharesKind(other)
	case p.rank == changing && other.rank == refusable:
		return !slices.ContainsFunc(all, func(c *place) bool { return c.rank == changing && c.sharesKind(other) })
	}
	return other.rank < p.rank
}

// place is held by a call until the ledger has answered it.
type place struct {
	position
	guarded chan struct{} // Closed once its guard has passed. It is nil if there is none.
	over    chan struct{}
}

// inGuard gives a guard's context the position of its place. Its own calls cannot wait for that place, so they share it.
type inGuard struct{ attempt *Attempt }

// takePlace holds up later calls until end is called, which may be done twice.
func (a *Attempt) takePlace(at position, guarded chan struct{}) (end func()) {
	p := &place{position: at, guarded: guarded, over: make(chan struct{})}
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
	endFirst := a.takePlace(position{rank: accounting}, nil) // Until its rank is known, it holds up all others.
	at := a.positionOf(f, o.effects)
	ofGuard, shared := f.ctx.Value(inGuard{a}).(position)
	if shared && ofGuard.rank != grantable && at.rank != accounting {
		ofGuard.lends.Store(true)
		at = position{rank: max(ofGuard.rank, lent), kinds: ofGuard.kinds}
	}
	at.lends = new(atomic.Bool)
	guarded := make(chan struct{})
	passed := sync.OnceFunc(func() { close(guarded) })
	defer passed()
	defer a.takePlace(at, guarded)()
	endFirst()
	if err := approve(context.WithValue(f.ctx, inGuard{a}, at), o.before); err != nil {
		return err
	}
	passed()
	if err := a.awaitPlacesBefore(f.ctx, at); err != nil {
		return err
	}
	return claim()
}

func (a *Attempt) awaitPlacesBefore(ctx context.Context, at position) error {
	if at.rank == accounting {
		return nil
	}
	if err := a.client.sleep(ctx, gatherTime); err != nil {
		return err
	}
	// A guard may itself be waiting for this call.
	patient, cancel := context.WithTimeoutCause(ctx, max(a.step.Patience, gatherTime), errGuardAhead)
	defer cancel()
	for ahead := a.placeBefore(at); ahead != nil; ahead = a.placeBefore(at) {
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

func (a *Attempt) placeBefore(at position) *place {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, p := range a.tokens.places {
		if at.waitsFor(p.position, a.tokens.places) {
			return p
		}
	}
	return nil
}

// positionOf ranks a batch as its first effect in the order.
func (a *Attempt) positionOf(f *flight, effects []*Effect) position {
	var at position
	var ranks []rank
	for _, e := range effects {
		at.kinds, ranks = append(at.kinds, strings.ToLower(e.Intent.GetKind())), append(ranks, a.rankOf(f, e))
	}
	at.rank = slices.Min(ranks)
	return at
}

// rankOf asks the ledger, which alone compares intents.
func (a *Attempt) rankOf(f *flight, e *Effect) rank {
	ofChange := accounting
	if len(e.Needs) > 0 {
		ofChange = changing
	}
	if e.follows() != nil {
		return ofChange
	}
	switch answer, err := a.lookInSlot(f.ctx, f, e); {
	case err != nil:
		return refusable
	case answer.Granted:
		return grantable
	case e.displaces():
		return ofChange
	}
	return accounting
}
