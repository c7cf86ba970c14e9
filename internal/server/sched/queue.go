package sched

import (
	"maps"
	"time"

	"intentledger/internal/server/call"
	"intentledger/internal/server/chain"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/prefetch"
	"intentledger/internal/server/room"
)

const (
	// A call is charged at least unitCost, and as much again for each unitSize of its bytes.
	unitCost, unitSize = 5 * time.Microsecond, 4 << 10
)

// A Queue holds the writes, or the confirmed reads, that wait for one leader.
type Queue struct {
	chain.Link[Queue]
	scheduler *Scheduler
	atHand    func(*call.Request) bool
	forReads  bool

	namespaces map[string]*namespace
	recent     *namespace                        // the last that was looked up
	turns      chain.List[namespace, *namespace] // those with a call waiting
	tidyAt     time.Duration
	spareFlows []*flow

	len, unpaced int
	inLine, held [laneCount]int     // flows
	spent        [laneCount]float64 // of its share of the paced lanes

	costlyRestUntil time.Duration

	// Of the call that was pulled last:
	pulled     *call.Request
	pulledFrom *namespace
	pulledLane lane

	window
	// MemoryShort and AwaitsRebuild each have every new task shed.
	MemoryShort, AwaitsRebuild bool
	// SpareMemory is the group's part of what may still be used before memory is tight. It sheds nothing here.
	SpareMemory int
	// Room is that of the disks which the group needs, and FullNode names a node that has no more.
	Room     room.Level
	FullNode string
	// Leaders counts the shard's replicas that serve.
	Leaders int
	// GrowsFreely exempts it from LimitGrowth.
	GrowsFreely bool
	// Warmer may be nil.
	Warmer  Warmer
	warming [WarmAtOnce]*call.Request
}

// NewQueue returns a queue of writes. atHand is asked when a call's turn has come. If it is false, the
// call's task is passed over until Resume.
func (s *Scheduler) NewQueue(atHand func(*call.Request) bool) *Queue {
	return &Queue{scheduler: s, atHand: atHand, namespaces: map[string]*namespace{}}
}

// NewReadQueue returns a queue in which nothing is paced or shed, and whose waits are no overload.
func (s *Scheduler) NewReadQueue(atHand func(*call.Request) bool) *Queue {
	q := s.NewQueue(atHand)
	q.forReads = true
	return q
}

// Len counts the calls that wait.
func (q *Queue) Len() int { return q.len }

// Unpaced counts those that no pace holds back.
func (q *Queue) Unpaced() int { return q.unpaced }

// find returns nil for a namespace that has had no call lately.
func (q *Queue) find(name string) *namespace {
	if q.recent == nil || q.recent.name != name {
		q.recent = q.namespaces[name]
	}
	return q.recent
}

// Push queues a call, or else sheds it, which answers it.
func (q *Queue) Push(r *call.Request) (queued bool) {
	s, n := q.scheduler, q.find(r.Task.Namespace)
	if n == nil {
		n = newNamespace(r.Task.Namespace)
		q.namespaces[n.name] = n
	}
	l := ongoing
	if !q.forReads {
		l = q.laneOf(n, r)
		if q.shedsOnArrival(n, r, l) {
			return false
		}
		if r.Class != call.Exempt { // Accounts' mail has no namespace, and is no tenant to make way for.
			s.noteArrival(q, n, l)
		}
	}
	r.Move(call.Queued)
	r.Place = call.Place{Since: s.now, ShedAt: s.shedAt(r), Flow: flowKey(r.Hash, l), Read: q.forReads}
	f := n.flows[r.Place.Flow]
	if f == nil {
		f = q.openFlow(n, r.Place.Flow, l)
		if l == returning {
			f.sheds = s.away[awayKey(r)]
		}
	}
	f.calls.Push(r)
	f.len++
	q.count(f, 1)
	q.place(n, f)
	return true
}

// laneOf says which paced lane a write joins, or else which lane it would take alone.
func (q *Queue) laneOf(n *namespace, r *call.Request) lane {
	s := q.scheduler
	switch {
	case s.growthPerS > 0 && !q.GrowsFreely && (r.Class == call.Growth || r.Class == call.NextStep):
		return growth
	case r.Size > largeBytes && r.Class != call.Exempt:
		return large
	case r.Class == call.Retry && (n.flows[r.Hash] == nil || n.flows[flowKey(r.Hash, retry)] != nil):
		return retry // Otherwise it stays behind its task's earlier calls.
	case r.Class == call.NewTask && (r.Backlog || s.wasShed(r)):
		return returning
	}
	return laneOfClass[r.Class]
}

func (q *Queue) openFlow(n *namespace, key uint64, l lane) (f *flow) {
	if last := len(q.spareFlows) - 1; last >= 0 {
		prefetch.Value(q.spareFlows[max(last-spareFlowsAhead, 0)])
		f, q.spareFlows = q.spareFlows[last], q.spareFlows[:last]
	} else {
		f = &flow{}
	}
	*f = flow{key: key, lane: l}
	if len(n.flows) == 0 {
		q.turns.Push(n)
	}
	n.flows[key] = f
	if l.paced() {
		n.pacedFlows++
	}
	return f
}

// mostSpareFlows covers a round's calls.
const mostSpareFlows = 1024

// spareFlowsAhead is how many are used in about the time that one takes to come from memory.
const spareFlowsAhead = 4

func (q *Queue) closeFlow(n *namespace, f *flow) {
	q.leaveLine(f)
	delete(n.flows, f.key)
	if f.lane.paced() {
		n.pacedFlows--
	}
	if len(n.flows) == 0 {
		q.turns.Remove(n)
	}
	if len(q.spareFlows) < mostSpareFlows {
		q.spareFlows = append(q.spareFlows, f)
	}
}

// count follows a call into or out of a flow.
func (q *Queue) count(f *flow, change int) {
	s := q.scheduler
	if q.len == 0 {
		s.busy.Push(q)
	}
	q.len += change
	s.waiting += change
	if q.len == 0 {
		s.busy.Remove(q)
	}
	if f.lane.paced() {
		return
	}
	q.unpaced += change
	if !q.forReads {
		s.backlog += change
	}
}

// place puts a flow at the end of its lane, unless it is in that lane already, or is held.
func (q *Queue) place(n *namespace, f *flow) {
	if f.held {
		return
	}
	if l := n.laneFor(f, q.scheduler.now); f.line == nil || l != f.lane {
		q.leaveLine(f)
		f.lane = l
		q.joinLine(f, n.lineFor(f))
	}
}

func (q *Queue) joinLine(f *flow, to *line) {
	f.line = to
	to.Push(f)
	if q.inLine[f.lane]++; q.inLine[f.lane] == 1 {
		q.scheduler.sharers[f.lane]++
	}
}

// leaveLine also ends a hold.
func (q *Queue) leaveLine(f *flow) {
	if f.held {
		f.held = false
		q.held[f.lane]--
	}
	if f.line == nil {
		return
	}
	f.line.Remove(f)
	f.line = nil
	if q.inLine[f.lane]--; q.inLine[f.lane] == 0 {
		q.scheduler.sharers[f.lane]--
	}
}

// Remove takes out a call that is in this queue.
func (q *Queue) Remove(r *call.Request) {
	n := q.find(r.Task.Namespace)
	q.remove(n, n.flows[r.Place.Flow], r)
}

func (q *Queue) remove(n *namespace, f *flow, r *call.Request) {
	f.calls.Remove(r)
	f.len--
	q.count(f, -1)
	if f.len == 0 {
		q.closeFlow(n, f)
	} else {
		q.place(n, f)
	}
}

// openLanes are those from which a call may be pulled now.
func (q *Queue) openLanes() (open laneSet) {
	for l := range laneCount {
		if q.inLine[l] > 0 && q.held[l] < q.scheduler.mostHeld() && q.mayPay(l) {
			open |= 1 << l
		}
	}
	if q.scheduler.now < q.costlyRestUntil {
		open &^= 1 << costly
	}
	return open
}

// Ready reports whether Pull has something to try. The passing of time can make it true.
func (q *Queue) Ready() bool { return q.len > 0 && q.openLanes() != 0 }

// Pull takes out the call whose turn it is, or returns nil. Charge must follow before the next.
func (q *Queue) Pull() *call.Request {
	for q.len > 0 {
		open := q.openLanes()
		if open == 0 {
			break
		}
		n, f := q.nextFlow(open)
		q.warm(n, f.line)
		r := f.calls.First()
		q.leaveLine(f)
		if !q.atHand(r) {
			f.held = true
			q.held[f.lane]++
			continue
		}
		q.pulled, q.pulledFrom, q.pulledLane = r, n, f.lane
		q.pay(r, f.lane)
		q.remove(n, f, r)
		return r
	}
	return nil
}

// nextFlow needs a lane that is open.
func (q *Queue) nextFlow(open laneSet) (*namespace, *flow) {
	for {
		n := q.turns.First()
		if n.credit <= 0 {
			n.credit += quantum
		} else if f := n.next(open); f != nil {
			return n, f
		}
		q.turns.Remove(n)
		q.turns.Push(n)
	}
}

// Charge says how long the call that was pulled last took to carry out.
func (q *Queue) Charge(took time.Duration) {
	s, r, n := q.scheduler, q.pulled, q.pulledFrom
	q.pulled = nil
	bySize := unitCost * time.Duration(1+r.Size/unitSize)
	byTime := max(took, bySize)
	if q.pulledLane != costly {
		byTime = max(min(took, slowCall), bySize) // The rest was probably a pause of the thread.
	}
	n.credit -= byTime
	if q.pulledLane == wide || q.pulledLane == costly {
		n.charge(q.pulledLane, byTime)
	} else {
		n.charge(q.pulledLane, bySize) // These lanes' strides count calls.
	}
	q.noteCost(n, r.Hash, took)
	if s.now >= q.tidyAt {
		q.tidy(s.now)
	}
}

// tidy forgets the tasks that are no longer costly, and the namespaces that have nothing left.
func (q *Queue) tidy(now time.Duration) {
	q.tidyAt = now + costlyFor
	maps.DeleteFunc(q.namespaces, func(_ string, n *namespace) bool {
		maps.DeleteFunc(n.costly, func(_ uint64, task costlyTask) bool { return task.until <= now })
		return len(n.flows)+len(n.costly) == 0 && n != q.recent
	})
}

// Resume says that a task has been fetched, or could not be.
func (q *Queue) Resume(task ledger.Key) {
	n := q.find(task.Namespace)
	if n == nil || len(n.flows) == 0 {
		return
	}
	n.flowsOf(call.Hash(task.Name), func(f *flow) {
		if f.held {
			q.leaveLine(f)
			f.lane = n.laneFor(f, q.scheduler.now)
			q.joinLine(f, &n.fetched[f.lane])
		}
	})
}

// Has reports whether a call for a task waits.
func (q *Queue) Has(task ledger.Key) (found bool) {
	if n := q.find(task.Namespace); n != nil && len(n.flows) > 0 {
		n.flowsOf(call.Hash(task.Name), func(*flow) { found = true })
	}
	return found
}

// Drain empties the queue, in which no task may be held. It returns the calls in a fixed order.
func (q *Queue) Drain() (calls []*call.Request) {
	for n := q.turns.First(); n != nil; n = q.turns.First() {
		f := n.next(1<<laneCount - 1)
		if f == nil {
			panic("a queue is drained while a task is being fetched for it")
		}
		calls = append(calls, f.calls.First())
		q.remove(n, f, f.calls.First())
	}
	return calls
}
