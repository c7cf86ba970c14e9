package chores

import (
	"strings"
	"time"

	"intentledger/internal/server/wire"
)

// An owner that was not told what is out waits this long, or a chore timeout if that is shorter,
// for workers to name what they have. The SDKs do so within two fifths of the timeout.
const AwaitWorkersFor = 2 * time.Second

// maxNamed bounds the chores that workers' word alone can make a Queue remember.
const maxNamed = 1 << 17

// AwaitWorkers tells a new Queue that its owner took over at the given time, and was not told what
// was out. For a while it holds back the chores that may be. Chores that are new go out at once.
func (q *Queue) AwaitWorkers(since time.Duration) {
	q.awaitingWorkers, q.tookOverAt = true, since
}

// endHoldBack queues the chores that no worker has named in time.
func (q *Queue) endHoldBack(now time.Duration) {
	if now < q.tookOverAt+min(q.timeout(), AwaitWorkersFor) {
		return
	}
	q.awaitingWorkers = false
	for range min(q.heldBack.Len(), maxPerStep) {
		c := q.heldBack.Front().Value.(*chore)
		q.leaveLane(c)
		q.place(c)
	}
}

// named takes note that a worker has a chore, which an earlier owner may have given it.
func (q *Queue) named(now time.Duration, id choreID) {
	c := q.chores[id.token]
	if c == nil && q.awaitingWorkers && id.token != "" && len(q.chores) < maxNamed {
		c = q.choreOf(strings.Clone(id.token)) // Its offer may come later than its worker's word.
	}
	if c != nil {
		q.inherit(now, c, id)
		q.place(c)
	}
}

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
	fromEarlierOwner := id.token == c.token && id.batch.term != q.term // That of another partition may be higher.
	if c.batch != nil || !fromEarlierOwner {
		return
	}
	if q.batches[id.batch] == nil {
		q.batches[id.batch] = &batch{stamp: id.batch, started: q.born}
	}
	if c.from == nil {
		c.strandedAt = until + sessionGrace
	}
	q.join(c, q.batches[id.batch], until)
}
