package partition

import (
	"slices"
	"time"

	"intentledger/internal/server/replica"
)

// waiter is a parked request. It polls nothing and writes nothing. A write goes through
// the log once more when it would no longer be refused, or when its time is up, so its
// answer is as linearizable as any other.
type waiter struct {
	timer
	request *replica.Request
	abandon func() // takes it out of the task's line, or the provider's queue
}

func (l *leadership) hold(w *waiter, until time.Duration) {
	l.timeouts.add(w, until)
	w.request.Unpark = func() {
		l.release(w)
		w.abandon()
	}
}

func (l *leadership) release(w *waiter) {
	l.timeouts.remove(w)
	w.request.Unpark = nil
}

func (l *leadership) park(e *entry, q *replica.Request) {
	key := e.task.Key()
	w := &waiter{request: q}
	w.abandon = func() {
		l.keepWaiting(e, func(other *waiter) bool { return other != w })
	}
	l.hold(w, q.WaitUntil)
	l.waiting[key] = append(l.waiting[key], w)
	l.tracker.Awaited(l.host.Now(), key)
}

func (l *leadership) keepWaiting(e *entry, keep func(*waiter) bool) {
	key := e.task.Key()
	if line := slices.DeleteFunc(l.waiting[key], func(w *waiter) bool { return !keep(w) }); len(line) > 0 {
		l.waiting[key] = line
	} else {
		delete(l.waiting, key)
	}
}

func (l *leadership) changed(e *entry) {
	if len(l.waiting) > 0 && !e.stirred && len(l.waiting[e.task.Key()]) > 0 {
		e.stirred = true
		l.stirred = append(l.stirred, e)
	}
}

// wake proposes again, in the order in which they came, the requests that can now pass.
func (l *leadership) wake() {
	for _, e := range l.stirred {
		e.stirred = false
		l.keepWaiting(e, func(w *waiter) bool {
			if e.task.Blocked(w.request.Command) {
				return true
			}
			l.release(w)
			l.replica.Propose(w.request)
			return false
		})
	}
	clear(l.stirred)
	l.stirred = l.stirred[:0]
}

func (l *leadership) expireWaits(now time.Duration) {
	for w, ok := l.timeouts.next(now); ok; w, ok = l.timeouts.next(now) {
		w.request.Unpark()
		l.replica.Propose(w.request)
	}
}

func (l *leadership) bounceParked() {
	for w, ok := l.timeouts.next(never); ok; w, ok = l.timeouts.next(never) {
		l.release(w)
		w.request.Bounce()
	}
}
