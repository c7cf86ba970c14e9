package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// This file keeps a retry that is at odds with what it inherited from starting anything else, such
// as the charge for a hotel that it was just refused. The ledger's own guard covers only one kind.

// inheritance is a claim of an earlier attempt at the step.
type inheritance struct {
	claim     *Claim // As last seen.
	settled   bool   // It needs no more waiting or adopting.
	accounted bool   // It was kept or claimed again, which satisfies the ledger's drift guard.
	accepted  bool   // The caller has taken it as it is. A claim that differs accounts, but does not accept.
	disputed  bool   // A Perform was refused over it.
}

func (in inheritance) open() bool { return in.claim.State == committed && !in.accepted }

// rank orders an attempt's parallel calls while an inherited effect is open, so that the outcome
// does not depend on which came first.
type rank int

const (
	accounting rank = iota // A keep, a cancel, or a claim of exactly an inherited slot.
	sameKind               // The ledger may refuse it over an inherited effect.
	otherKind              // The ledger would grant it regardless.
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

// admit waits for the intent's turn, and refuses it while an inherited effect is disputed. The
// caller must call end, after an error too, once its claim has been answered.
func (a *Attempt) admit(ctx context.Context, intent *Intent) (end func(), err error) {
	open := a.inheritedWhere(inheritance.open)
	if len(open) == 0 {
		return func() {}, nil
	}
	r := rankOf(intent, a.earlier, open)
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
	disputed := a.inheritedWhere(func(in inheritance) bool { return in.open() && in.disputed })
	if len(disputed) > 0 {
		return end, refusef(v1.Reason_REASON_DRIFT, disputed,
			"DRIFT: this attempt was refused over the inherited effect %s, and starts nothing else until that is kept or cancelled", disputed[0].Token)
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

func rankOf(intent *Intent, inherited, open []*Claim) rank {
	kind, subject := foldName(intent.GetKind()), foldName(intent.GetSubject())
	ofKind := func(c *Claim) bool { return foldName(c.Intent.GetKind()) == kind }
	inSlot := func(c *Claim) bool {
		return c.Intent.GetSpan().EqualVT(intent.GetSpan()) && ofKind(c) && foldName(c.Intent.GetSubject()) == subject
	}
	switch {
	case slices.ContainsFunc(inherited, inSlot):
		return accounting
	case slices.ContainsFunc(open, ofKind):
		return sameKind
	}
	return otherKind
}

func (a *Attempt) inheritedWhere(wanted func(inheritance) bool) (claims []*Claim) {
	if len(a.earlier) == 0 {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, in := range a.tokens.inherited {
		if wanted(in) {
			claims = append(claims, in.claim)
		}
	}
	return claims
}

// markInherited changes what is known of a claim, if it is an inherited one.
func (a *Attempt) markInherited(token string, mark func(*inheritance)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for i, in := range a.tokens.inherited {
		if in.claim.Token == token {
			mark(&a.tokens.inherited[i])
		}
	}
}

// dispute notes the inherited effects over which a claim was refused.
func (a *Attempt) dispute(refusal error) {
	if errors.Is(refusal, ErrConflict) || errors.Is(refusal, ErrDrift) {
		for _, claim := range InTheWay(refusal) {
			a.markInherited(claim.Token, func(in *inheritance) { in.disputed = true })
		}
	}
}
