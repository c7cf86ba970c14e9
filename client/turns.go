package client

import (
	"context"
	"slices"
	"sync"
	"time"
)

// A retry that is refused over an effect which it inherited may start nothing else, such as the
// charge for that hotel. The ledger sees to that. This file orders parallel calls, so that the
// refusal reaches the ledger before the charge, whichever was made first.

// inheritance is a claim of an earlier attempt at the step.
type inheritance struct {
	claim     *Claim // As last seen.
	settled   bool   // It needs no more waiting or adopting.
	accounted bool   // It was kept, or claimed again without differing.
	succeeded bool   // A swap or an amendment has taken its place.
}

func (in inheritance) stands() bool { return in.claim.State == committed && !in.succeeded }

func (in inheritance) owed() bool { return in.stands() && !in.accounted }

// rank orders an attempt's parallel calls while it owes an inherited effect.
type rank int

const (
	accounting rank = iota // A keep, a cancel, or a claim that follows an inherited effect or has exactly its slot.
	sameKind               // The ledger may refuse it over an inherited effect.
	otherKind              // The ledger grants it unless another was refused first.
)

// gatherTime is how long a claim waits for calls that were started along with it to show up.
const gatherTime = 50 * time.Millisecond

// turn is a call's place in that order.
type turn struct {
	rank rank
	over chan struct{}
}

// takeTurn holds up calls of a later rank until end is called, which may be done twice.
func (a *Attempt) takeTurn(r rank) (end func()) {
	t := &turn{rank: r, over: make(chan struct{})}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.tokens.turns = append(a.tokens.turns, t)
	return sync.OnceFunc(func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.tokens.turns = slices.DeleteFunc(a.tokens.turns, func(other *turn) bool { return other == t })
		close(t.over)
	})
}

// awaitTurn returns when the effects may be claimed. The caller must call end, after an error too,
// once its claim has been answered.
func (a *Attempt) awaitTurn(ctx context.Context, effects ...*Effect) (end func(), err error) {
	owed := a.owed()
	if len(owed) == 0 {
		return func() {}, nil
	}
	r := otherKind
	for _, e := range effects {
		r = min(r, rankOf(e, a.earlier, owed))
	}
	end = a.takeTurn(r)
	if r == accounting {
		return end, nil
	}
	if err := a.client.sleep(ctx, gatherTime); err != nil {
		return end, err
	}
	for ahead := a.turnBefore(r); ahead != nil; ahead = a.turnBefore(r) {
		if err := waitFor(ctx, ahead.over); err != nil {
			return end, err
		}
	}
	return end, nil
}

func (a *Attempt) turnBefore(r rank) *turn {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, t := range a.tokens.turns {
		if t.rank < r {
			return t
		}
	}
	return nil
}

func rankOf(e *Effect, inherited, owed []*Claim) rank {
	intent := e.Intent
	isBase := func(c *Claim) bool { return c.Token == e.Replaces || c.Token == e.Amends }
	kind := foldName(intent.GetKind())
	ofKind := func(c *Claim) bool { return foldName(c.Intent.GetKind()) == kind }
	inSlot := func(c *Claim) bool { return sameSlot(c.Intent, intent) }
	switch {
	case slices.ContainsFunc(inherited, inSlot), slices.ContainsFunc(inherited, isBase):
		return accounting
	case slices.ContainsFunc(owed, ofKind):
		return sameKind
	}
	return otherKind
}

// owed returns the inherited effects that the attempt has yet to keep or cancel.
func (a *Attempt) owed() (claims []*Claim) {
	if len(a.earlier) == 0 {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, in := range a.tokens.inherited {
		if in.owed() {
			claims = append(claims, in.claim)
		}
	}
	return claims
}

func (a *Attempt) owes(token string) bool {
	return slices.ContainsFunc(a.owed(), func(c *Claim) bool { return c.Token == token })
}

// accountFor notes that the ledger has taken a claim as the attempt's word on an effect.
func (a *Attempt) accountFor(token string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for i, in := range a.tokens.inherited {
		if in.claim.Token == token {
			a.tokens.inherited[i].accounted = true
		}
	}
}
