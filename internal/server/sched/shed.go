package sched

import (
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/call"
	"intentledger/internal/server/room"
	"intentledger/internal/server/wire"
)

// There is one rule: a call that only adds work is shed once it has waited for too long. Nothing that
// ends an attempt or a claim is ever shed, so overload makes no orphans.
const (
	// longestWait ends well before a node that has forwarded the call gives up.
	longestWait = time.Second
	// A backlog that has waited this long is an overload, and new tasks that would join it are shed at
	// once. A shorter wait is a burst, such as follows an election, and costs less than being sent away.
	shedAfter = 250 * time.Millisecond
	// An overload is over once it has not been seen for this long.
	calmAfter = time.Second

	// Memory is freed as attempts end and claims are settled, which takes seconds.
	memoryRetryAfter = time.Second
	// A namespace may always have this many bytes waiting to grow at a leader, for the room that ended attempts free.
	leastGrowthQueued = 512 << 10
)

var shedLanes = [...]lane{nextStep, newTask, retry, returning, growth}

type shedding struct {
	shed         uint64
	overloaded   bool // ever
	overloadedAt time.Duration
}

// Shed counts the calls that have been.
func (s *Scheduler) Shed() uint64 { return s.shed }

// Overloaded reports whether a backlog of writes waits for so long that new tasks are shed.
func (s *Scheduler) Overloaded() bool { return s.OverloadedWithin(calmAfter) }

// OverloadedWithin reports whether that was so in the last d.
func (s *Scheduler) OverloadedWithin(d time.Duration) bool {
	return s.overloaded && s.now-s.overloadedAt < d
}

// shedAt lets a retry use the wait that its caller has offered.
func (s *Scheduler) shedAt(r *call.Request) time.Duration {
	if r.Class == call.Retry {
		return max(s.now, r.WaitUntil) + longestWait
	}
	return s.now + longestWait
}

func (q *Queue) shedsOnArrival(n *namespace, r *call.Request, l lane) bool {
	s := q.scheduler
	switch {
	case l == growth && (s.hasWaited(n.first(growth), shedAfter) || s.growthIsQueuedUp(n, r)):
		s.shedCall(r, l) // It would only hold more memory while it waited.
	case q.Room >= room.Scarce && (r.Class == call.NextStep || r.Class == call.NewTask):
		q.RefuseForShortage(r, "the disk of node "+q.FullNode+" is nearly full, so no new steps begin until it has more room")
	case r.Class != call.NewTask:
		return false
	case q.Room >= room.Short:
		q.RefuseForShortage(r, "the disk of node "+q.FullNode+" is nearly full, so no new tasks begin until it has more room")
	case q.MemoryShort:
		q.RefuseForShortage(r, "a node is short of memory, so no new tasks begin for now")
	case q.AwaitsRebuild:
		s.refuse(r, "a replica is being rebuilt, and new tasks begin at its pace for now", s.sendAway(r))
	case l == newTask && s.hasWaited(n.first(newTask), shedAfter) && n.flows[r.Hash] == nil:
		s.shedCall(r, l)
	default:
		return false
	}
	return true
}

// RefuseForShortage sheds a call that has not been queued.
func (q *Queue) RefuseForShortage(r *call.Request, why string) {
	q.scheduler.refuse(r, why, memoryRetryAfter+q.scheduler.sendAway(r))
}

// growthIsQueuedUp foresees the wait of a burst, whose calls would use up the very memory that they wait for.
func (s *Scheduler) growthIsQueuedUp(n *namespace, r *call.Request) bool {
	queued := float64(n.pacedFlows * (r.Size + grownPerCall))
	return n.first(growth) != nil && queued > max(s.growthPerS*shedAfter.Seconds(), leastGrowthQueued)
}

// timeCounts is false while so few calls wait that it must be for a stall.
func (s *Scheduler) timeCounts(l lane) bool { return l.paced() || s.backlog >= s.tuning.Backlog }

// hasWaited is false for a nil flow.
func (s *Scheduler) hasWaited(f *flow, d time.Duration) bool {
	return f != nil && s.timeCounts(f.lane) && s.now-f.calls.First().Place.Since > d
}

// shedOverdue leaves wide and costly tasks alone. They delay nobody else, and would all come back.
func (s *Scheduler) shedOverdue() {
	type line struct {
		q *Queue
		n *namespace
	}
	var lines []line // Shedding changes the lists.
	for q := range s.busy.All() {
		for n := range q.turns.All() {
			if !q.forReads {
				lines = append(lines, line{q, n})
			}
		}
	}
	for _, each := range lines {
		each.q.shedOverdue(each.n)
	}
}

func (q *Queue) shedOverdue(n *namespace) {
	s := q.scheduler
	for l := ongoing; !l.paced(); l++ {
		if s.hasWaited(n.first(l), shedAfter) {
			s.overloaded, s.overloadedAt = true, s.now
		}
	}
	for _, l := range shedLanes {
		q.shedOverdueFrom(n, l, func() *flow { return n.first(l) })
	}
	for _, returned := range n.returned {
		q.shedOverdueFrom(n, returning, returned.First)
	}
}

func (q *Queue) shedOverdueFrom(n *namespace, l lane, first func() *flow) {
	s := q.scheduler
	for f := first(); f != nil && s.timeCounts(l); f = first() {
		r := f.calls.First()
		if s.now < r.Place.ShedAt {
			return
		}
		q.remove(n, f, r)
		s.shedCall(r, l)
	}
}

func (s *Scheduler) shedCall(r *call.Request, from lane) {
	const overloaded = "the node is overloaded, and begins no new attempts for now"
	switch {
	case from == growth:
		s.refuse(r, "the node's memory is nearly full, so attempts claim and decide slowly for now", memoryRetryAfter+s.growthBack.join(s.now))
	case r.Class == call.NewTask:
		s.refuse(r, overloaded, s.sendAway(r))
	case from == retry:
		s.refuse(r, overloaded, longestWait)
	default:
		s.refuse(r, overloaded, leastRetryAfter)
	}
}

func (s *Scheduler) refuse(r *call.Request, why string, retryAfter time.Duration) {
	s.shed++
	r.Move(call.Routing)
	r.Answer(&wire.Reply{Result: wire.Failed(&v1.Error{
		Code:    uint32(connect.CodeResourceExhausted),
		Message: why,
		Refusal: &v1.Refusal{RetryAfterMs: uint32(retryAfter.Milliseconds())},
	})})
}
