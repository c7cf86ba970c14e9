package chores

import (
	"time"

	"intentledger/internal/server/wire"
)

// Yield names the chores that are out, which the next owner should Inherit. The Queue hands out
// no more until a time by which that owner has taken over, or never will.
func (q *Queue) Yield(until time.Duration) *wire.ChoresOut {
	q.yieldsUntil = until
	out := &wire.ChoresOut{TimeoutMs: uint32(q.timeout().Milliseconds())}
	for _, timeout := range q.timeouts.heap {
		c := timeout.value
		out.Ids = append(out.Ids, choreID{token: c.token, mark: markNone, batch: c.batch.stamp}.String())
	}
	return out
}

// Inherit leaves with their workers the chores that the last owner's Yield named. The Queue must be
// new. It reads no settings: this node may not have heard of the provider yet, or of its new timeout.
func (q *Queue) Inherit(out *wire.ChoresOut) {
	for _, text := range out.Ids {
		id := parseID(text)
		c := q.choreOf(id.token)
		q.leaveWithWorker(c, id, q.born+millis(out.TimeoutMs))
		q.place(c)
	}
}

// inherit leaves a chore with the worker that an earlier owner gave it to, for as long as
// that owner could have.
func (q *Queue) inherit(now time.Duration, c *chore, id choreID) {
	if until := q.born + q.timeout(); now < until {
		q.leaveWithWorker(c, id, until)
	}
}

func (q *Queue) leaveWithWorker(c *chore, id choreID, until time.Duration) {
	fromEarlierOwner := id.token == c.token && id.batch.term < q.term
	if c.batch != nil || !fromEarlierOwner {
		return
	}
	if q.batches[id.batch] == nil {
		q.batches[id.batch] = &batch{stamp: id.batch, started: q.born}
	}
	q.join(c, q.batches[id.batch], until)
}
