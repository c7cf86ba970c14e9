package admission

import (
	"container/heap"
	"fmt"
	"slices"
	"time"
)

const (
	us = time.Microsecond
	ms = time.Millisecond
)

// A model runs a Queue in virtual time, in front of a stand-in for a loop's leaders: one server
// that takes requests in order, and a round trip that any number of them make at once.
type model struct {
	queue     *Queue
	now       time.Duration
	events    events
	scheduled int

	perUnit, roundTrip time.Duration
	// queuesAfterJudging puts the queue where the leaders do not count it, as at a disk or a follower.
	queuesAfterJudging bool
	busyUntil          time.Duration
	unjudged           map[uint32]int
	finished, shed     int
}

// newModel's leaders can do 40,000 small requests a second.
func newModel() *model {
	m := &model{queue: New(), unjudged: map[uint32]int{}, perUnit: 25 * us, roundTrip: ms}
	m.every(ms, time.Hour, func(int) {})
	return m
}

const capacityPerS = 40_000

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
		e.do()
		m.queue.Advance(m.now, func(partition uint32) int { return m.unjudged[partition] })
	}
}

// A request comes back when it is told to, as an SDK's does.
type request struct {
	namespace, task string
	partition       uint32
	stage           Stage
	bytes           int
	read            bool
	parks, hangs    bool // once it has started
	unjudged        bool // for as long as it hangs
	done            func()

	model   *model
	ticket  Ticket
	started bool
	sheds   int
}

func (m *model) send(r request) *request {
	r.model = m
	r.offer()
	return &r
}

func (r *request) offer() {
	q, now := r.model.queue, r.model.now
	if r.read && q.OfferRead(&r.ticket, r, r.partition, now) || !r.read && q.OfferWrite(&r.ticket, r, r.partition, r.bytes, now) {
		r.Start()
	}
}

func (r *request) Owner() (namespace, task string) { return r.namespace, r.task }
func (r *request) Stage() Stage                    { return r.stage }
func (r *request) Parked() bool                    { return r.parks }

func (r *request) Shed(retryAfter time.Duration) {
	r.sheds++
	r.model.shed++
	r.model.after(retryAfter, r.offer)
}

func (r *request) Start() {
	m := r.model
	r.started = true
	if r.hangs && r.unjudged {
		m.unjudged[r.partition]++
	}
	if r.parks || r.hangs {
		return
	}
	m.busyUntil = max(m.busyUntil, m.now) + time.Duration(1+r.bytes/unitBytes)*m.perUnit
	if !r.read && !m.queuesAfterJudging {
		m.unjudged[r.partition]++
		m.after(m.busyUntil-m.now, func() { m.unjudged[r.partition]-- })
	}
	m.after(m.busyUntil-m.now+m.roundTrip, func() {
		m.queue.Landed(&r.ticket, m.now)
		m.queue.Done(&r.ticket)
		m.finished++
		if r.done != nil {
			r.done()
		}
	})
}

// trip opens a task, and makes so many writes in all, one after another.
func (m *model) trip(namespace, task string, writes int, done func()) {
	var next func(stage Stage)
	next = func(stage Stage) {
		writes--
		m.send(request{namespace: namespace, task: task, stage: stage, done: func() {
			if writes > 0 {
				next(Ongoing)
			} else if done != nil {
				done()
			}
		}})
	}
	next(NewTask)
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

func countStarted(requests []*request) int {
	return len(slices.DeleteFunc(slices.Clone(requests), func(r *request) bool { return !r.started }))
}
