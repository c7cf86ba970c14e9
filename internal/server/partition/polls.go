package partition

import (
	"time"

	"intentledger/internal/server/call"
)

// waiter is a poll for chores that its provider's queue has yet to answer.
type waiter struct {
	timer
	request *call.Request
	abandon func() // takes it out of that queue
}

func (l *leadership) hold(w *waiter, until time.Duration) {
	l.timeouts.add(w, until)
	w.request.Park(func() {
		l.release(w)
		w.abandon()
	})
}

func (l *leadership) release(w *waiter) { l.timeouts.remove(w) }

func (l *leadership) bouncePolls() {
	for len(l.timeouts) > 0 {
		w := l.timeouts[0]
		l.release(w)
		w.request.Bounce()
	}
}
