package chores

import (
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// Some workers can do only some of their provider's chores. An MCP proxy cannot undo a capture that an SDK made.
// Such a worker passes the chore on, and gives its own answer only if there is nobody else.

const (
	// CancellersAwayFor is how long workers that can cancel may be away, as in a deployment, before those that
	// cannot are believed. A close that takes an effect for kept never comes back to it.
	CancellersAwayFor = 10 * time.Minute
	// passAgainIn is how long a chore waits for a worker that has no poll here just now.
	passAgainIn = time.Second
)

// pass reports whether another worker has the chore now, or is to be waited for.
func (q *Queue) pass(now time.Duration, id choreID, worker string) bool {
	c := q.outAs(id)
	if c == nil || c.out == nil || c.from == nil { // It has timed out, or an earlier owner handed it out.
		return true
	}
	if slices.Contains(c.passedBy, worker) { // The request was sent again.
		return true
	}
	cancels := c.out.Kind == v1.ChoreKind_CHORE_KIND_CANCEL
	for e := q.polls.Back(); e != nil; e = e.Prev() {
		p := e.Value.(*poll)
		isAble := cancels && !p.cannotCancel || !cancels && p.heedsSearchOnly
		if isAble && p.worker != worker && !slices.Contains(c.passedBy, p.worker) {
			c.passedBy = append(c.passedBy, worker)
			q.timeouts.set(&c.timeout, now+q.timeout(), c)
			q.answer(p, []*v1.Chore{{Id: c.out.Id, Kind: c.out.Kind, Claim: c.out.Claim, AgeMs: q.ageMs(now, c)}})
			return true
		}
	}
	if cancels && (q.awaitingWorkers || now < q.expectsCancellerUntil) {
		q.timeouts.set(&c.timeout, now+passAgainIn, c)
		return true
	}
	return false
}
