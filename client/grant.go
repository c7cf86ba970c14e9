package client

import (
	"context"
	"fmt"
	"sync/atomic"

	v1 "intentledger/api/intentledger/v1"
)

// Grant is the right to make one provider call. ReadToken may be called from any goroutine.
type Grant struct {
	// Fence grows with every claim in the task.
	Fence uint64
	// Needs are the effects that Effect.Needs named, oldest first. In observe-only mode this and
	// Amended have nil in the place of an effect that the attempt has not made itself.
	Needs []*Claim
	// Amended are, for an amendment, the effects that it changes, the original first.
	Amended []*v1.Amended

	attempt *Attempt
	ctx     context.Context // The call's.
	token   string
	needed  bool // The provider takes no call without the token, so one that was not read was not used.
	state   atomic.Int32
	charged *int64
	pending bool
	// readGroup, in a batch, reads the tokens of all its items.
	readGroup func() error
}

func (a *Attempt) newGrant(ctx context.Context, e *Effect, granted *v1.ClaimResponse) *Grant {
	c := granted.Claim
	g := &Grant{Fence: c.Fence, Needs: granted.Needs, Amended: c.Amended, attempt: a, ctx: ctx, token: c.Token}
	if a.standIn != nil {
		a.standIn.shadow.called(e, g.token)
	}
	g.needed = granted.NeedsToken || a.client.needsToken(e.Provider)
	if g.needed {
		a.client.unread.add(g)
	}
	return g
}

// A grant changes state in atomic steps, so a token is never both handed out and given up as unused.
// Read and sealed are final, except that a call which was declined seals a token that it has read.
const (
	tokenUnread = iota
	tokenMarked // Unread, and the ledger may have been told so.
	tokenRead
	tokenSealed
)

// ReadToken returns the token that goes with the call, as its idempotency key or reference.
//
// Read it just before sending. At an idempotent or fencing provider, a Call that fails, is
// interrupted or dies before this has sent nothing, so its claim is voided and no check repeats
// it. From then on ReadToken fails with ErrSealed, and nothing may be sent. After a wait, as for
// an approval, it takes one write to the ledger.
func (g *Grant) ReadToken() (string, error) {
	if g.readGroup != nil {
		if err := g.readGroup(); err != nil {
			return "", err
		}
	}
	if err := g.read(); err != nil {
		return "", err
	}
	return g.token, nil
}

func (g *Grant) read() error {
	g.state.CompareAndSwap(tokenUnread, tokenRead)
	if g.state.Load() == tokenMarked {
		// Until the ledger knows of the read, it would void the claim of a call that went out.
		err := g.mark(true)
		if err != nil && g.sealIfUnused() {
			return fmt.Errorf("%w: %w", ErrSealed, err)
		}
		g.state.CompareAndSwap(tokenMarked, tokenRead)
	}
	if g.state.Load() == tokenSealed {
		return ErrSealed
	}
	return nil
}

// Charged records the actual amount, if it is not the one that was claimed.
func (g *Grant) Charged(amount int64) { g.charged = &amount }

// Pending records that the provider has only accepted the call. The effect is committed, but meets
// no Needs until a check or a Report confirms it. A swap waits for that before it cancels anything.
func (g *Grant) Pending() { g.pending = true }

func (g *Grant) mark(read bool) error {
	req := &v1.MarkRequest{Attempt: g.attempt.ref, Token: g.token, Read: read}
	_, err := g.attempt.do(g.ctx, &v1.Op{Request: &v1.Op_Mark{Mark: req}})
	return err
}

// leaveUnread takes a token that has not been read to a final state. It reports whether it did.
func (g *Grant) leaveUnread(to int32) bool {
	return g.state.CompareAndSwap(tokenUnread, to) || g.state.CompareAndSwap(tokenMarked, to)
}

func (g *Grant) seal() { g.state.Store(tokenSealed) }

// sealIfUnused reports whether it is certain that no call was sent, and makes sure that none will be.
func (g *Grant) sealIfUnused() bool {
	if g.needed {
		g.leaveUnread(tokenSealed)
	}
	return g.state.Load() == tokenSealed
}
