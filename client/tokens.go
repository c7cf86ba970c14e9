package client

import (
	"context"
	"slices"
	"sync"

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
	taken       []string // Handed to a Call, or about to be.
	disowned    []string // Declined unused, or about to be.
	inherited   []*inheritance
	line        line
	seq         uint64          // Of the last Resolve or Claim.
	resolving   sync.Map        // By token, a channel that is closed when its Resolve ends.
	parked      map[string]bool // It was still in doubt after the whole patience.
	timesParked int
	firstCalls  map[string]firstCall // By token.
	unheard     sync.Map             // By amendment, the claimName of its claim that went unanswered.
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

// nextSeq numbers a request. The ledger refuses a cancel whose seq is below one that it has seen for the
// same effect, so a late copy cannot undo what the attempt has since decided to keep.
func (a *Attempt) nextSeq() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.tokens.seq++
	return a.tokens.seq
}

// lockToken waits until no other Resolve of the token is under way, since their seqs would trip each other.
func (a *Attempt) lockToken(ctx context.Context, token string) (unlock func(), err error) {
	mine := make(chan struct{})
	for {
		other, busy := a.tokens.resolving.LoadOrStore(token, mine)
		if !busy {
			return func() { a.tokens.resolving.Delete(token); close(mine) }, nil
		}
		if err := waitFor(ctx, other.(chan struct{})); err != nil {
			return nil, err
		}
	}
}
