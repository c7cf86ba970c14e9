package client

import (
	"context"
	"sync"
	"time"
)

// sweepEvery is the least time that a call has to read its token, and half the most. A worker
// that dies within it is taken to have sent its call.
const sweepEvery = 20 * time.Millisecond

// unreadWatch finds the calls that wait with their tokens unread. They all share one timer, so a
// call that reads its token at once costs one append.
type unreadWatch struct {
	mu    sync.Mutex
	young []*Grant // Added since the last sweep.
	old   []*Grant // Added before it. The timer is running unless both lists are empty.
}

func (w *unreadWatch) add(g *Grant) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.young) == 0 && len(w.old) == 0 {
		time.AfterFunc(sweepEvery, w.sweep)
	}
	w.young = append(w.young, g)
}

func (w *unreadWatch) sweep() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, g := range w.old {
		if g.state.CompareAndSwap(tokenUnread, tokenMarked) {
			go g.guardUnread()
		}
	}
	clear(w.old)
	w.old, w.young = w.young, w.old[:0]
	if len(w.old) > 0 {
		time.AfterFunc(sweepEvery, w.sweep)
	}
}

// guardUnread keeps a check from making a call that is still waiting. If the attempt is fenced or
// its process dies, the mark voids the claim. If the caller gives up, the claim is declined at
// once, since a Call that ignores its context would otherwise hold the slot.
func (g *Grant) guardUnread() {
	context.AfterFunc(g.ctx, func() {
		if g.leaveUnread(tokenSealed) {
			_, _ = g.attempt.fail(g.ctx, g.token, true) // It is sent again when Call returns.
		}
	})
	_ = g.mark(false) // It fails only once the claim or its call is over.
}
