package sched

import (
	"container/heap"
	"fmt"
	"time"

	"intentledger/internal/server/call"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

const (
	us = time.Microsecond
	ms = time.Millisecond

	capacityPerS = 40_000
	unitBytes    = 4 << 10
)

// A model runs a Scheduler in virtual time, in front of a stand-in for a shard's leaders: one server
// that pulls a call whenever it is free, and a round trip that any number of them make at once.
type model struct {
	*Scheduler
	now       time.Duration
	events    events
	scheduled int

	partitions []*Queue
	turn       int
	absent     map[string]bool // tasks that must be fetched

	perUnit, roundTrip time.Duration
	// slowDisk makes the server quick, and has the calls queue for the same time after it.
	slowDisk             bool
	busyUntil, diskUntil time.Duration
	finished, shed       int
}

// newModel's leaders can do capacityPerS small calls a second.
func newModel() *model {
	m := &model{Scheduler: New(Tuning{}), perUnit: time.Second / capacityPerS, roundTrip: ms, absent: map[string]bool{}}
	atHand := func(r *call.Request) bool { return !m.absent[r.Task.Name] }
	for range 6 {
		m.partitions = append(m.partitions, m.NewQueue(atHand))
	}
	m.every(ms, time.Hour, func(int) {})
	m.every(10*ms, time.Hour, func(int) { m.Tick() })
	return m
}

type event struct {
	at    time.Duration
	order int
	do    func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }

func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func (m *model) after(d time.Duration, do func()) {
	m.scheduled++
	heap.Push(&m.events, event{m.now + d, m.scheduled, do})
}

// every calls do with 0, 1, 2 and so on, from now on and for some time.
func (m *model) every(gap, lasting time.Duration, do func(i int)) {
	i, end := 0, m.now+lasting
	var next func()
	next = func() {
		do(i)
		i++
		if m.now+gap < end {
			m.after(gap, next)
		}
	}
	m.after(0, next)
}

func (m *model) run(d time.Duration) {
	for end := m.now + d; m.events[0].at <= end; {
		e := heap.Pop(&m.events).(event)
		m.now = e.at
		m.Advance(m.now)
		e.do()
		for i := 0; i < len(m.partitions) && m.busyUntil <= m.now; i++ {
			m.turn++
			m.serve(m.partitions[m.turn%len(m.partitions)])
		}
	}
}

func (m *model) serve(queue *Queue) {
	if !queue.HasRoom() {
		return
	}
	pulled := queue.Pull()
	if pulled == nil {
		return
	}
	r, began := pulled.Owner.(*request), m.now
	r.started = true
	took := time.Duration(1+r.bytes/unitBytes)*m.perUnit + r.costs
	m.diskUntil = max(m.diskUntil, m.now) + took
	if m.slowDisk {
		took /= 8
	}
	queue.Charge(took)
	queue.Proposed(1)
	m.busyUntil = m.now + took
	m.after(took, func() {})
	if r.hangs {
		return
	}
	m.after(m.diskUntil-m.now+m.roundTrip, func() {
		queue.Landed(1, m.now-began)
		m.finished++
		if r.done != nil {
			r.done()
		}
	})
}

// A request comes back when it is told to, as an SDK's does.
type request struct {
	namespace, task string
	partition       int
	class           call.Class
	bytes           int
	costs           time.Duration // beyond what its size suggests
	hangs           bool          // once it has started
	done            func()

	model   *model
	call    call.Request
	started bool
	sheds   int
}

func (m *model) send(r request) *request {
	r.model = m
	r.push()
	return &r
}

func (r *request) push() {
	r.call = call.Request{Owner: r, Class: r.class, Size: r.bytes, WaitUntil: r.model.now}
	r.call.SetTask(ledger.Key{Namespace: r.namespace, Name: r.task})
	r.model.partitions[r.partition].Push(&r.call)
}

// Answered can only mean that the request was shed.
func (r *request) Answered(reply *wire.Reply) {
	r.sheds++
	r.model.shed++
	r.model.after(time.Duration(reply.Result.GetError().Refusal.RetryAfterMs)*ms, r.push)
}

func (r *request) Bounced() {}

// trip opens a task, and makes so many writes in all, one after another.
func (m *model) trip(namespace, task string, writes int, done func()) {
	var next func(class call.Class)
	next = func(class call.Class) {
		writes--
		m.send(request{namespace: namespace, task: task, class: class, done: func() {
			if writes > 0 {
				next(call.Ongoing)
			} else if done != nil {
				done()
			}
		}})
	}
	next(call.NewTask)
}

// bystanders runs the model while 200 trips a second make 4 writes each, and returns the longest that one took.
func (m *model) bystanders(namespace string, lasting time.Duration) (worst time.Duration) {
	open, first := 0, m.now
	m.every(5*ms, lasting, func(i int) {
		began := m.now
		open++
		m.trip(namespace, fmt.Sprint("bystander", first, i), 4, func() {
			open--
			worst = max(worst, m.now-began)
		})
	})
	m.run(lasting)
	for patience := 0; open > 0 && patience < 600; patience++ {
		m.run(100 * ms)
	}
	if open > 0 {
		return time.Minute
	}
	return worst
}

// callers keeps n requests open for good.
func (m *model) callers(n int, of func(i int) request) {
	for i := range n {
		r := of(i)
		count := r.done
		r.done = func() {
			if count != nil {
				count()
			}
			m.send(r)
		}
		m.send(r)
	}
}

// usage runs the model, and returns what part of the leaders' capacity small requests used, in percent.
func (m *model) usage(d time.Duration) int {
	before := m.finished
	m.run(d)
	return int(100 * time.Duration(m.finished-before) * m.perUnit / d)
}
