package client

import (
	"context"
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

const (
	claimed     = v1.ClaimState_CLAIM_STATE_CLAIMED
	inDoubt     = v1.ClaimState_CLAIM_STATE_IN_DOUBT
	found       = v1.ClaimState_CLAIM_STATE_FOUND
	committed   = v1.ClaimState_CLAIM_STATE_COMMITTED
	cancelling  = v1.ClaimState_CLAIM_STATE_CANCELLING
	amended     = v1.ClaimState_CLAIM_STATE_AMENDED
	void        = v1.ClaimState_CLAIM_STATE_VOID
	compensated = v1.ClaimState_CLAIM_STATE_COMPENSATED
	duplicated  = v1.ClaimState_CLAIM_STATE_DUPLICATE
)

// tokens is what an attempt remembers about claims. It is under Attempt.mu.
//
// No token is in both taken and disowned. That is what makes it safe to decline a grant
// that seems to have no owner while its owner's answer may still be on the way.
type tokens struct {
	taken     []string // Handed to a Call, or about to be.
	disowned  []string // Declined unused, or about to be.
	inherited []inheritance
	turns     []*turn
	seq       uint64                   // Of the last Resolve.
	resolving map[string]chan struct{} // Each is closed when that token's Resolve ends.
	unsure    map[string]bool          // A cancel was given up, and a copy of it may yet land.
}

// take reserves the granted tokens for f's call, unless one has been disowned.
func (a *Attempt) take(f *flight, answers []*v1.ClaimResponse) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, answer := range answers {
		if answer.Granted && slices.Contains(a.tokens.disowned, answer.Claim.Token) {
			return false
		}
	}
	for _, answer := range answers {
		if answer.Granted {
			a.tokens.taken = append(a.tokens.taken, answer.Claim.Token)
			f.calling = true
		}
	}
	return true
}

// called notes that f's call has been reported, so that Release need no longer wait for f.
func (a *Attempt) called(f *flight) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if f.calling = false; a.closing {
		f.cancel(ErrEnded)
	}
}

// disown makes sure that nothing is ever sent under a token, unless it has been taken.
func (a *Attempt) disown(token string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if slices.Contains(a.tokens.taken, token) {
		return false
	}
	a.tokens.disowned = append(a.tokens.disowned, token)
	return true
}

func (a *Attempt) disownedCount() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.tokens.disowned)
}

// startResolve returns the seq for a Resolve of token, once no other is under way: the
// ledger refuses a seq below one that it has seen, so two would trip each other.
func (a *Attempt) startResolve(ctx context.Context, token string) (uint64, error) {
	t := &a.tokens
	for {
		a.mu.Lock()
		other := t.resolving[token]
		if other == nil {
			defer a.mu.Unlock()
			if t.resolving == nil {
				t.resolving, t.unsure = map[string]chan struct{}{}, map[string]bool{}
			}
			t.resolving[token] = make(chan struct{})
			t.seq++
			return t.seq, nil
		}
		a.mu.Unlock()
		if err := waitFor(ctx, other); err != nil {
			return 0, err
		}
	}
}

// endResolve takes the claim that the ledger answered with, or nil.
func (a *Attempt) endResolve(token string, how resolution, claim *Claim) {
	a.mu.Lock()
	defer a.mu.Unlock()
	t := &a.tokens
	close(t.resolving[token])
	delete(t.resolving, token)
	if claim == nil {
		t.unsure[token] = t.unsure[token] || how == cancelIt
		a.loose.Store(true)
		return
	}
	delete(t.unsure, token)
	for i, in := range t.inherited {
		if in.claim.Token == token {
			in.claim, in.settled = claim, true
			in.accounted = in.accounted || how == keepIt
			t.inherited[i] = in
		}
	}
}

func (a *Attempt) mayBeCancelled(token string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.tokens.unsure[token] || a.tokens.resolving[token] != nil
}
