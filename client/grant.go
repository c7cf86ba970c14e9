package client

import "sync/atomic"

// Grant is the right to make one provider call. ReadToken may be called from any goroutine.
type Grant struct {
	// Fence grows with every claim in the task.
	Fence uint64

	token   string
	needed  bool // The provider takes no call without the token, so one that was not read was not used.
	state   atomic.Int32
	charged *int64
}

// A grant leaves tokenUnread in one atomic step, so a token is never both handed out and declined as unused.
const (
	tokenUnread = iota
	tokenRead
	tokenSealed
)

// ReadToken returns the token that goes with the call, as its idempotency key or reference.
//
// Read it just before sending. At an idempotent or fencing provider, a Call that fails or is
// interrupted before this has sent nothing, so its claim is declined and no check repeats it.
// From then on ReadToken fails with ErrSealed, and nothing may be sent.
func (g *Grant) ReadToken() (string, error) {
	g.markUsed()
	if g.state.Load() == tokenSealed {
		return "", ErrSealed
	}
	return g.token, nil
}

// Charged records the actual amount, if it is not the one that was claimed.
func (g *Grant) Charged(amount int64) { g.charged = &amount }

func (g *Grant) markUsed() { g.state.CompareAndSwap(tokenUnread, tokenRead) }

func (g *Grant) seal() { g.state.Store(tokenSealed) }

// sealIfUnused reports whether it is certain that no call was sent, and makes sure that none will be.
func (g *Grant) sealIfUnused() bool {
	if g.needed {
		g.state.CompareAndSwap(tokenUnread, tokenSealed)
	}
	return g.state.Load() == tokenSealed
}
