// Package admission stands in front of a loop's leaders. It lets through only enough requests to
// keep them busy, so that a backlog waits here, where it can be served fairly, and not in a log,
// where everyone waits behind it. Under overload it sheds new work, and never work that has begun.
//
// It is one goroutine's state, with no I/O, clock or randomness. journal/admission.md has the
// measurements behind its constants.
package admission

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"intentledger/internal/server/chain"
)

const (
	// A request costs one unit, and one more for each unitBytes.
	unitBytes = 4 << 10
	// Larger writes have a window of their own. In a shared one, each would shut out hundreds of small ones.
	largeBytes = 32 << 10
	// At full speed they would keep the cores and the disk busy, and make each small write ten times slower.
	largeBytesPerS = 28 << 20

	// mostAhead writes of namespaces that have no backlog may be in flight, besides those that had room.
	mostAhead = 32

	// mostUnjudged writes wait at the leaders for their turn, which is enough for full batches.
	mostUnjudged = 256

	// New work is shed on arrival while its kind has waited for longer than this. A shorter wait is
	// a burst, such as follows an election, and costs less than being sent away.
	shedAfter = 250 * time.Millisecond
	// New work that has waited this long is shed, well before a node that forwarded it gives up.
	longestWait = time.Second
	// An overload is over once it has not been seen for this long.
	calmAfter  = time.Second
	sweepEvery = 5 * time.Millisecond

	// While fresh tasks arrive, those that come back get only the room that they leave: one starts if
	// fewer than spareBelow writes are in flight. In any case they get one turn in returningTurn.
	spareBelow    = 64
	returningTurn = 64
	freshWithin   = 250 * time.Millisecond
)

// Stage says how far a request's work has come, and so what delaying or shedding it would cost.
type Stage uint8

const (
	// Ongoing is a read, or the work of an attempt that has begun. Shedding that would make orphans.
	Ongoing Stage = iota
	// Chore is a worker's finding. It is never shed, but a storm of them must not delay attempts.
	Chore
	// NextStep begins an attempt in a task that is under way. It is shed only after longestWait,
	// since a task that stops halfway has been work for nothing.
	NextStep
	// NewTask opens a task, or widens a wide one. It is shed first.
	NewTask
)

// Request is what a Queue asks of the work that it holds.
type Request interface {
	// Owner and Stage are asked only while the leaders are busy.
	Owner() (namespace, task string)
	Stage() Stage
	// Parked reports that a request that was let through waits for something other than the leader.
	Parked() bool
	// Start lets a request through that Offer has held.
	Start()
	// Shed refuses a request.
	Shed(retryAfter time.Duration)
}

// A Ticket is a request's place in a Queue. The caller provides it, so that a calm Queue allocates
// nothing. The zero value is in no Queue.
type Ticket struct {
	chain.Link[Ticket]
	request             Request
	since               time.Duration // when it began to wait, or was let through
	partition           *partitionQueue
	inFlight, wentAhead bool
	task                *taskQueue // set while it waits
	cost                int32
	stage               Stage
	lane                lane
}

// Waiting reports whether the request is still held, so that no leader has seen it.
func (t *Ticket) Waiting() bool { return t.task != nil }

// Queue admits the requests of one loop.
type Queue struct {
	// Reads and large writes can be slow, and must not take the places of small writes.
	writes, largeWrites, reads gate

	away      awayTasks
	returning fairQueue     // shares the window of writes
	freshAt   time.Duration // when a task last came that was never shed, while others were away
	sinceTurn int           // writes let through since a returning task was

	sweepAt      time.Duration
	overloaded   bool // ever
	overloadedAt time.Duration
}

// New returns an empty Queue.
func New() *Queue {
	q := &Queue{
		// mostUnjudged is the usual bound on writes. This one holds when the disk or a follower is slow.
		writes:      newGate(1024, 100*time.Millisecond),
		largeWrites: newGate(1<<20/unitBytes, 5*time.Millisecond),
		reads:       newGate(128, 10*time.Millisecond),
	}
	q.writes.mostUnjudged = mostUnjudged
	q.largeWrites.perUnit = time.Second * unitBytes / largeBytesPerS
	return q
}

// OfferRead reports whether a read may start now. If not, its Start is called later.
func (q *Queue) OfferRead(t *Ticket, r Request, partition uint32, now time.Duration) bool {
	*t = Ticket{request: r, since: now, cost: 1}
	return q.offer(t, q.reads.partition(partition), now)
}

// OfferWrite reports whether a write may start now. If not, its Start or its Shed is called, the
// latter perhaps at once.
func (q *Queue) OfferWrite(t *Ticket, r Request, partition uint32, bytes int, now time.Duration) bool {
	*t = Ticket{request: r, since: now, cost: int32(1 + bytes/unitBytes)}
	if bytes > largeBytes {
		return q.offer(t, q.largeWrites.partition(partition), now)
	}
	return q.offer(t, q.writes.partition(partition), now)
}

func (q *Queue) offer(t *Ticket, p *partitionQueue, now time.Duration) bool {
	t.partition = p
	g, open := p.gate, p.waiting.len == 0 && p.hasRoom()
	if open && q.away.len() == 0 {
		q.enter(t, now)
		return true
	}
	t.stage = t.request.Stage()
	namespace, task := t.request.Owner()
	key := taskKey(xxhash.Sum64String(task) + 31*xxhash.Sum64String(namespace))
	if t.stage == NewTask && g == &q.writes && q.away.mustYield(key) {
		q.returning.push(t, namespace, key)
		return false
	}
	if t.stage == NewTask {
		q.freshAt = now
	} else if g != &q.reads {
		q.away.earn(1)
	}
	if g == &q.writes && p.waiting.othersWait(namespace) {
		g.window.tighten(now)
		open = g.letAhead(t)
	}
	switch {
	case open:
		q.noteOpening(t, key)
		q.enter(t, now)
		return true
	case t.stage == NewTask && p.waiting.newTaskWait(namespace, key, now) > shedAfter:
		q.shed(t, key, now)
	default:
		p.wait(t, namespace, key)
	}
	return false
}

func (q *Queue) enter(t *Ticket, now time.Duration) {
	if t.partition.gate == &q.writes {
		q.sinceTurn++
	}
	t.partition.enter(t, now)
}

func (q *Queue) noteOpening(t *Ticket, key taskKey) {
	if t.stage == NewTask {
		q.away.opened(key)
	}
}

func (q *Queue) shed(t *Ticket, key taskKey, now time.Duration) {
	q.overloaded, q.overloadedAt = true, now
	retryAfter := leastRetryAfter
	if t.stage == NewTask {
		retryAfter = q.away.send(key, now)
	}
	t.request.Shed(retryAfter)
}

// Landed says that a request was answered by way of a majority. It comes before Done.
func (q *Queue) Landed(t *Ticket, now time.Duration) {
	if t.inFlight {
		t.partition.gate.window.landed(now - t.since)
	}
}

// Done ends a request's part in the Queue, whether it waits, is in flight or is neither.
func (q *Queue) Done(t *Ticket) {
	switch {
	case t.inFlight:
		t.partition.gate.window.finished.count += int(t.cost)
		t.partition.leave(t)
	case t.task != nil:
		t.task.remove(t)
	}
}

// Advance starts the requests that now have room, and sheds those that have waited for too long.
// unjudged counts the writes that a partition's leader has been given, and has yet to begin on. It must be
// called whenever they have made progress, and every few milliseconds.
func (q *Queue) Advance(now time.Duration, unjudged func(partition uint32) int) {
	if now >= q.sweepAt {
		q.sweepAt = now + sweepEvery
		q.sweep(now)
	}
	q.writes.recount(unjudged)
	for _, g := range [...]*gate{&q.writes, &q.largeWrites, &q.reads} {
		g.charge(0, now)
		for t := g.next(); t != nil; t = g.next() {
			q.start(t, now)
		}
	}
	for q.returning.len > 0 && q.away.mayOpen() && (q.hasSpareRoom(now) || q.sinceTurn >= returningTurn) {
		q.away.spend()
		q.sinceTurn = max(q.sinceTurn-returningTurn, 0) - 1
		q.start(q.returning.next(), now)
	}
	q.sinceTurn = min(q.sinceTurn, returningTurn)
}

func (q *Queue) hasSpareRoom(now time.Duration) bool {
	freshTasksCome := now-q.freshAt < freshWithin
	return q.writes.hasRoom() && (q.writes.window.len < spareBelow || !freshTasksCome)
}

func (q *Queue) start(t *Ticket, now time.Duration) {
	q.noteOpening(t, t.task.key)
	t.task.remove(t)
	q.enter(t, now)
	t.request.Start()
}

func (q *Queue) sweep(now time.Duration) {
	q.away.advance(now)
	for _, g := range [...]*gate{&q.writes, &q.largeWrites, &q.reads} {
		g.window.sweep(now)
		for p := range g.turns.All() {
			q.shedExpired(&p.waiting, now)
		}
	}
	q.shedExpired(&q.returning, now)
	for p := range q.writes.turns.All() {
		if p.waiting.longestWait(now) > shedAfter {
			q.overloaded, q.overloadedAt = true, now
		}
	}
}

func (q *Queue) shedExpired(waiting *fairQueue, now time.Duration) {
	for _, t := range waiting.newWorkSince(now - longestWait) {
		if !t.Waiting() { // Shedding another has ended it.
			continue
		}
		key := t.task.key
		t.task.remove(t)
		q.shed(t, key, now)
	}
}

// Len counts the requests that wait or are in flight.
func (q *Queue) Len() (n int) {
	for _, g := range [...]*gate{&q.writes, &q.largeWrites, &q.reads} {
		n += g.len()
	}
	return n + q.returning.len
}

// WritesPerS is the rate at which writes have finished in the last moments. Large ones count by their cost.
func (q *Queue) WritesPerS() int {
	return q.writes.window.finished.perS() + q.largeWrites.window.finished.perS()
}

// Overloaded reports whether work is being shed, or writes wait for long enough that it would be.
func (q *Queue) Overloaded(now time.Duration) bool { return q.OverloadedWithin(calmAfter, now) }

// OverloadedWithin reports whether that was so in the last d.
func (q *Queue) OverloadedWithin(d, now time.Duration) bool {
	return q.overloaded && now-q.overloadedAt < d
}
