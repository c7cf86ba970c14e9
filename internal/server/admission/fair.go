package admission

import (
	"time"

	"intentledger/internal/server/chain"
)

// A task with this many requests waiting is wide. Its further requests take turns with those of
// other wide tasks, in a lane of their own.
const wideAt = 4

// A lane is a Stage, or wideLane.
type lane uint8

const (
	wideLane = lane(NewTask) + 1
	lanes    = wideLane + 1
)

// strides are what a unit of cost is charged in each lane, so a lane's share is the inverse. A new
// task brings 15 to 30 later writes along. If it got more than one turn in so many, those would pile up.
var strides = [lanes]int64{lane(Ongoing): 1, lane(Chore): 4, lane(NextStep): 4, lane(NewTask): 128, wideLane: 64}

// namespaceQuantum is the cost that a namespace may start in one turn.
const namespaceQuantum = 8

// taskKey is a hash of a namespace and a task. Two tasks that collide only share their turns.
type taskKey uint64

// A fairQueue shares by cost between namespaces, within one between its lanes, and within the wide
// lane by turns between tasks. The other lanes are first come, first served.
type fairQueue struct {
	byName map[string]*namespaceQueue // only those with a request waiting
	turns  chain.List[namespaceQueue, *namespaceQueue]
	len    int
}

type namespaceQueue struct {
	chain.Link[namespaceQueue]
	parent *fairQueue
	name   string
	credit int32

	tasks     map[taskKey]*taskQueue // only those with a request waiting
	narrow    [wideLane]chain.List[Ticket, *Ticket]
	wideTurns chain.List[taskQueue, *taskQueue]
	// The lane that has been charged least goes next. An empty lane saves nothing up: it starts
	// again from the charge at which the last request went.
	charged     [lanes]int64
	lastCharged int64
}

type taskQueue struct {
	chain.Link[taskQueue]
	parent *namespaceQueue
	key    taskKey
	len    int // in all lanes
	wide   chain.List[Ticket, *Ticket]
}

func (f *fairQueue) push(t *Ticket, namespace string, key taskKey) {
	n := f.namespace(namespace)
	task := n.tasks[key]
	if task == nil {
		task = &taskQueue{parent: n, key: key}
		n.tasks[key] = task
	}
	t.task, t.lane = task, lane(t.stage)
	if task.isWide() {
		t.lane = wideLane
	}
	if n.first(t.lane) == nil {
		n.charged[t.lane] = max(n.charged[t.lane], n.lastCharged)
	}
	f.len++
	task.len++
	if t.lane != wideLane {
		n.narrow[t.lane].Push(t)
		return
	}
	if task.wide.First() == nil {
		n.wideTurns.Push(task)
	}
	task.wide.Push(t)
}

func (f *fairQueue) namespace(name string) *namespaceQueue {
	if n := f.byName[name]; n != nil {
		return n
	}
	if f.byName == nil {
		f.byName = map[string]*namespaceQueue{}
	}
	n := &namespaceQueue{parent: f, name: name, credit: namespaceQuantum, tasks: map[taskKey]*taskQueue{}}
	f.byName[name] = n
	f.turns.Push(n)
	return n
}

func (task *taskQueue) isWide() bool { return task != nil && task.len >= wideAt }

// remove takes out one of the task's requests.
func (task *taskQueue) remove(t *Ticket) {
	n, f := task.parent, task.parent.parent
	t.task = nil
	if t.lane == wideLane {
		task.wide.Remove(t)
		if task.wide.First() == nil {
			n.wideTurns.Remove(task)
		}
	} else {
		n.narrow[t.lane].Remove(t)
	}
	f.len--
	task.len--
	if task.len == 0 {
		delete(n.tasks, task.key)
	}
	if len(n.tasks) == 0 {
		delete(f.byName, n.name)
		f.turns.Remove(n)
	}
}

// next charges for the request whose turn it is, which the caller then removes. One must be waiting.
func (f *fairQueue) next() *Ticket {
	n := f.turns.First()
	for ; n.credit <= 0; n = f.turns.First() {
		n.credit += namespaceQuantum
		f.turns.Remove(n)
		f.turns.Push(n)
	}
	t := n.next()
	n.credit -= t.cost
	return t
}

func (n *namespaceQueue) next() *Ticket {
	var t *Ticket
	for l := range lanes {
		first := n.first(l)
		if first != nil && (t == nil || n.charged[l] < n.charged[t.lane]) {
			t = first
		}
	}
	n.lastCharged = n.charged[t.lane]
	n.charged[t.lane] += int64(t.cost) * strides[t.lane]
	if t.lane == wideLane {
		n.wideTurns.Remove(t.task)
		n.wideTurns.Push(t.task)
	}
	return t
}

// first is the next request of a lane, or nil.
func (n *namespaceQueue) first(l lane) *Ticket {
	if l != wideLane {
		return n.narrow[l].First()
	}
	if task := n.wideTurns.First(); task != nil {
		return task.wide.First()
	}
	return nil
}

// othersWait reports whether requests wait, and none of them is this namespace's.
func (f *fairQueue) othersWait(namespace string) bool { return f.len > 0 && f.byName[namespace] == nil }

// newTaskWait is the wait so far of the oldest new task that this one would queue behind.
func (f *fairQueue) newTaskWait(namespace string, key taskKey, now time.Duration) time.Duration {
	n := f.byName[namespace]
	if n == nil || n.tasks[key].isWide() {
		return 0
	}
	return waited(n.first(lane(NewTask)), now)
}

// longestWait is that of the requests at the head of a lane.
func (f *fairQueue) longestWait(now time.Duration) (longest time.Duration) {
	for n := range f.turns.All() {
		for l := range lanes {
			longest = max(longest, waited(n.first(l), now))
		}
	}
	return longest
}

func waited(t *Ticket, now time.Duration) time.Duration {
	if t == nil {
		return 0
	}
	return now - t.since
}

// newWorkSince lists the requests that may be shed, and that were already waiting at a time. A wide
// task's are left out: they delay nobody else, and would all come back.
func (f *fairQueue) newWorkSince(at time.Duration) (found []*Ticket) {
	for n := range f.turns.All() {
		for _, stage := range [...]Stage{NextStep, NewTask} {
			for t := range n.narrow[stage].All() {
				if t.since > at {
					break
				}
				found = append(found, t)
			}
		}
	}
	return found
}
