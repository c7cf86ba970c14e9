package sched

import (
	"slices"
	"strings"
	"time"

	"intentledger/internal/server/call"
	"intentledger/internal/server/chain"
)

// A lane is one kind of work within a namespace.
type lane uint8

const (
	// A task that has calls of several of these kinds waiting is in the first of them.
	ongoing lane = iota
	background
	nextStep
	newTask

	wide   // tasks with many calls waiting
	costly // tasks whose calls have lately been slow

	// These are paced; see pace.go. A task's calls in one of them hold up none of its others.
	retry
	returning // new tasks that were shed
	expiry
	large
	growth

	laneCount
)

func (l lane) paced() bool { return l >= retry }

// strides multiply what a lane is charged, so its share is the inverse. A new task brings 15 to 30
// later writes along. If it got more than one turn in so many, those would pile up.
var strides = [laneCount]time.Duration{
	ongoing: 1, background: 4, nextStep: 4, newTask: 128, wide: 64, costly: 64, retry: 4, returning: 32, expiry: 4, large: 4, growth: 4,
}

var laneOfClass = [...]lane{
	call.Ongoing: ongoing, call.Growth: ongoing, call.Exempt: ongoing, call.Background: background,
	call.NextStep: nextStep, call.NewTask: newTask, call.Retry: newTask, call.Expiry: expiry,
}

const (
	// wideAt calls make a task wide.
	wideAt = 4
	// quantum is the time that a namespace may use in one turn.
	quantum = 200 * time.Microsecond
)

// A flow is the waiting calls of one task, in the order of their arrival.
type flow struct {
	key   uint64
	calls chain.List[call.Request, *call.Request]
	len   int
	lane  lane
	line  *line // nil while it is in none
	place int   // in that line
	sheds int   // of its task, if it is returning
	held  bool  // until its task has been fetched
}

// flowKey is the same for two tasks whose hashes collide. They only share their turns.
func flowKey(hash uint64, l lane) uint64 {
	if l.paced() {
		return hash + uint64(l)
	}
	return hash
}

// A namespace is the calls that one tenant has waiting at one leader.
type namespace struct {
	chain.Link[namespace]
	name   string
	credit time.Duration

	flows      map[uint64]*flow
	pacedFlows int
	costly     map[uint64]costlyTask // by the hash of the task

	// Flows whose task has just been fetched go before the others of their lane.
	fetched, arrived [laneCount]line
	// returned is the returning lane's arrivals: a line for each number of times that a task has been shed.
	returned []*line
	// The lane that has been charged least goes next. An empty lane saves nothing up: it starts
	// again from the charge at which the last call went.
	charged     [laneCount]time.Duration
	lastCharged time.Duration
}

func newNamespace(name string) *namespace {
	return &namespace{name: strings.Clone(name), credit: quantum, flows: map[uint64]*flow{}, costly: map[uint64]costlyTask{}}
}

// first is the flow whose turn is next in a lane, or nil.
func (n *namespace) first(l lane) *flow {
	if f := n.fetched[l].First(); f != nil {
		return f
	}
	if l == returning {
		for _, returned := range slices.Backward(n.returned) {
			if f := returned.First(); f != nil {
				return f
			}
		}
	}
	return n.arrived[l].First()
}

// lineFor is the line that a flow joins when it arrives in its lane.
func (n *namespace) lineFor(f *flow) *line {
	if f.lane != returning {
		return &n.arrived[f.lane]
	}
	for len(n.returned) <= f.sheds {
		n.returned = append(n.returned, &line{})
	}
	return n.returned[f.sheds]
}

// next is the flow whose turn it is among some lanes, or nil.
func (n *namespace) next(open laneSet) (next *flow) {
	for l := range laneCount {
		if !open.has(l) {
			continue
		}
		f := n.first(l)
		if f != nil && (next == nil || max(n.charged[l], n.lastCharged) < max(n.charged[next.lane], n.lastCharged)) {
			next = f
		}
	}
	return next
}

func (n *namespace) charge(l lane, cost time.Duration) {
	n.lastCharged = max(n.charged[l], n.lastCharged)
	n.charged[l] = n.lastCharged + cost*strides[l]
}

// laneFor is the lane that a flow belongs in, by the calls that it has now.
func (n *namespace) laneFor(f *flow, now time.Duration) lane {
	switch {
	case f.lane.paced():
		return f.lane
	case n.isCostly(f.key, now):
		return costly
	case f.len >= wideAt:
		return wide
	}
	best := newTask
	for r := range f.calls.All() {
		best = min(best, laneOfClass[r.Class])
	}
	return best
}

// flowsOf yields each flow of a task.
func (n *namespace) flowsOf(hash uint64, yield func(*flow)) {
	if f := n.flows[hash]; f != nil {
		yield(f)
	}
	for l := retry; l < laneCount && n.pacedFlows > 0; l++ {
		if f := n.flows[flowKey(hash, l)]; f != nil {
			yield(f)
		}
	}
}

// laneSet has a bit for each lane.
type laneSet uint16

func (s laneSet) has(l lane) bool { return s&(1<<l) != 0 }
