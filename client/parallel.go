package client

import (
	"slices"
	"sync"
	"time"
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
	rank rank
	over chan struct{}
}

// takePlace holds up calls of a later rank until end is called, which may be done twice.
func (a *Attempt) takePlace(r rank) (end func()) {
	p := &place{rank: r, over: make(chan struct{})}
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

// awaitPlace returns when the effects may be claimed. The caller must call end, after an error too,
// once its claim has been answered.
func (a *Attempt) awaitPlace(f *flight, effects ...*Effect) (end func(), err error) {
	if !a.owesAny() {
		return func() {}, nil
	}
	endFirst, r := a.takePlace(accounting), grantable // Until its rank is known, it holds up all others.
	for _, e := range effects {
		if r = min(r, a.rankOf(f, e)); r == accounting {
			return endFirst, nil
		}
	}
	end = a.takePlace(r)
	endFirst()
	if err := a.client.sleep(f.ctx, gatherTime); err != nil {
		return end, err
	}
	for ahead := a.placeBefore(r); ahead != nil; ahead = a.placeBefore(r) {
		if err := waitFor(f.ctx, ahead.over); err != nil {
			return end, err
		}
	}
	return end, nil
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
