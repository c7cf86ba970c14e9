package partition

import (
	"cmp"
	"container/list"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/call"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/tasks"
)

// A parked request polls nothing and writes nothing. It is woken, and goes through the log once
// more, when it would no longer be refused or its time is up. So its answer is as linearizable as
// any other, and nothing here decides an answer: only how soon it comes, and at what cost.
//
// A change to a task may let any of its requests pass. Two things keep that from costing a check,
// or a trip through the log, for each of them:
//
//   - Checks are rationed. A change pays for a few, and so does each tick and each request that
//     passes. The rest of the scan waits, and later changes share it.
//   - Requests for the same slot, step or claim stand in one queue. The heads of the queues have a
//     scan of their own, and only a few of a queue are woken at a time, since the first will
//     most likely block the others again.
const (
	checksPerChange = 64
	checksPerTick   = 512
	checksPerWake   = 4
	// maxWindow is the most requests of one queue that are woken at a time.
	maxWindow = 256
)

type waiters struct {
	rules   waitRules
	propose func(*call.Request)
	start   func(replica.Job, func() (done bool))

	tasks    map[ledger.Key]*waitingTask
	woken    map[*call.Request]*parked
	timeouts timers[*parked]
	now      time.Duration // of the last tick

	// A task with checks to do is in one of these, by whether it has credit for them.
	checking, outOfCredit []*waitingTask
}

// waitRules go by the leader's memory, which runs ahead of the commit.
type waitRules interface {
	blocked(q *call.Request) bool
	// version is another after each change to a task, and never 0.
	version(task ledger.Key) uint64
}

// cachedTasks answers the questions of waiters.
type cachedTasks struct{ *tasks.Cache }

func (c cachedTasks) blocked(q *call.Request) bool { return c.Get(q.Task).Task.Blocked(q.Command) }

func (c cachedTasks) version(task ledger.Key) uint64 { return c.Get(task).Task.End() + 1 }

type waitingTask struct {
	key    ledger.Key
	byWant map[want]*waitQueue
	queues rescanList[*waitQueue]
	all    rescanList[*parked]
	credit int

	inChecking, inOutOfCredit bool
}

// A want is what requests compete for: a slot, a step, or a claim by its token.
type want struct {
	name, subject string
	from, to      int64
}

type waitQueue struct {
	want   want
	task   *waitingTask
	inTask *list.Element
	parked list.List // in the order of arrival. Woken ones keep their places.
	woken  int
	// window is how many may be woken. It grows with each answer, and is 1 again once a wake was in vain.
	window int
}

type parked struct {
	timer
	request         *call.Request
	queue           *waitQueue
	inQueue, inTask *list.Element
	checkedAt       uint64 // the task's version then
	woken           bool
}

func newWaiters(rules waitRules, propose func(*call.Request), start func(replica.Job, func() bool)) *waiters {
	return &waiters{
		rules: rules, propose: propose, start: start,
		tasks: map[ledger.Key]*waitingTask{}, woken: map[*call.Request]*parked{},
	}
}

func wantOf(op *v1.Op) want {
	intent := op.GetClaim().GetIntent()
	if group := op.GetClaimAll().GetClaims(); len(group) > 0 {
		intent = group[0].Intent
	}
	if intent == nil {
		return want{name: op.GetBegin().GetStep(), subject: op.GetResolve().GetToken()}
	}
	return want{intent.Kind, intent.Subject, intent.Span.GetFrom(), intent.Span.GetTo()}
}

func (ws *waiters) has(task ledger.Key) bool { return ws.tasks[task] != nil }

// lingerTime is how long a claim waits for the calls that were started along with it to arrive. Those take a
// millisecond or so. A caller who made no such call hears its refusal this much later.
const lingerTime = 250 * time.Millisecond

func mayLinger(q *call.Request, now time.Duration) bool {
	return q.Owner != nil && now < q.WaitUntil && (q.LingersUntil == 0 || now < q.LingersUntil)
}

// parkedUntil is when a request with this outcome is to be judged again at the latest. It is 0 for most.
func parkedUntil(q *call.Request, outcome *ledger.Outcome, now time.Duration) time.Duration {
	switch {
	case outcome.Blocked:
		q.LingersUntil = 0
		return q.WaitUntil
	case outcome.Lingers:
		q.LingersUntil = cmp.Or(q.LingersUntil, now+lingerTime)
		return min(q.WaitUntil, q.LingersUntil)
	}
	return 0
}

// park takes a request whose committed verdict is that it is blocked, or lingers. Each change wakes one that lingers.
func (ws *waiters) park(q *call.Request, until time.Duration) {
	w := ws.woken[q]
	if w == nil {
		w = ws.add(q)
	} else {
		w.queue.window = 1
		ws.endWake(w)
	}
	ws.timeouts.add(w, until)
	q.Park(func() { ws.remove(w) })
}

// answered must hear of every request that has a verdict and is not parked.
func (ws *waiters) answered(q *call.Request) {
	w := ws.woken[q]
	if w == nil {
		return
	}
	w.queue.window = min(w.queue.window+1, maxWindow)
	ws.endWake(w)
	ws.remove(w)
}

// changed says that a change to a task has been judged. It must be called again at the commit, for the
// requests that were parked in between.
func (ws *waiters) changed(task ledger.Key) {
	if t := ws.tasks[task]; t != nil {
		ws.rescan(t)
	}
}

func (ws *waiters) add(q *call.Request) *parked {
	t := ws.tasks[q.Task]
	if t == nil {
		t = &waitingTask{key: q.Task, byWant: map[want]*waitQueue{}}
		ws.tasks[t.key] = t
	}
	wanted := wantOf(q.Command.GetOp())
	queue := t.byWant[wanted]
	if queue == nil {
		queue = &waitQueue{want: wanted, task: t, window: 1}
		queue.inTask = t.queues.push(queue)
		t.byWant[wanted] = queue
	}
	w := &parked{request: q, queue: queue}
	w.inQueue, w.inTask = queue.parked.PushBack(w), t.all.push(w)
	return w
}

func (ws *waiters) remove(w *parked) {
	queue, t := w.queue, w.queue.task
	ws.timeouts.remove(w)
	queue.parked.Remove(w.inQueue)
	t.all.remove(w.inTask)
	if queue.parked.Len() == 0 {
		t.queues.remove(queue.inTask)
		delete(t.byWant, queue.want)
	}
	if len(t.byWant) == 0 {
		delete(ws.tasks, t.key)
	}
}

func (ws *waiters) wake(w *parked) {
	ws.timeouts.remove(w)
	w.woken = true
	w.queue.woken++
	w.queue.task.credit += checksPerWake
	ws.woken[w.request] = w
	ws.propose(w.request)
}

// endWake has the task scanned again, since requests were passed over while the window was full.
func (ws *waiters) endWake(w *parked) {
	w.woken = false
	w.queue.woken--
	delete(ws.woken, w.request)
	ws.rescan(w.queue.task)
}

func (ws *waiters) rescan(t *waitingTask) {
	t.queues.restart()
	t.all.restart()
	ws.grant(t, checksPerChange)
}

// grant does not add up, so the changes of one entry pay only once.
func (ws *waiters) grant(t *waitingTask, credit int) {
	t.credit = max(t.credit, credit)
	if !t.inChecking {
		t.inChecking = true
		ws.checking = append(ws.checking, t)
		ws.start(replica.JobWaiters, ws.step)
	}
}

func (ws *waiters) tick(now time.Duration) {
	ws.now = now
	for _, t := range ws.outOfCredit {
		t.inOutOfCredit = false
		ws.grant(t, checksPerTick)
	}
	ws.outOfCredit = nil
	if _, timedOut := ws.timeouts.next(now); timedOut {
		ws.start(replica.JobWaiters, ws.step)
	}
}

// step ends one wait whose time is up, and takes one task's scans one place further.
func (ws *waiters) step() (done bool) {
	late, timedOut := ws.timeouts.next(ws.now)
	if timedOut {
		ws.remove(late)
		ws.propose(late.request)
	}
	if len(ws.checking) == 0 {
		return !timedOut
	}
	t := ws.checking[0]
	ws.checking[0] = nil
	ws.checking = ws.checking[1:]
	if t.queues.unfinished() {
		t.credit--
		ws.wakeHead(t.queues.visit())
	}
	if t.all.unfinished() {
		t.credit--
		ws.wakeAnywhere(t.all.visit())
	}
	unfinished := t.queues.unfinished() || t.all.unfinished()
	t.inChecking = unfinished && t.credit > 0
	switch {
	case t.inChecking:
		ws.checking = append(ws.checking, t)
	case !unfinished:
		t.credit = 0
	case !t.inOutOfCredit:
		t.inOutOfCredit = true
		ws.outOfCredit = append(ws.outOfCredit, t)
	}
	return false
}

// wakeHead wakes a queue's first requests, up to one that is blocked.
func (ws *waiters) wakeHead(queue *waitQueue) {
	for place := queue.parked.Front(); place != nil && queue.hasRoom(); place = place.Next() {
		w := place.Value.(*parked)
		if w.woken {
			continue
		}
		if !ws.passes(w) {
			return
		}
		ws.wake(w)
	}
}

// wakeAnywhere finds a request that can pass although one before it in its queue cannot. It may
// have been fenced, or that one may wait for something more.
func (ws *waiters) wakeAnywhere(w *parked) {
	if w.woken || !w.queue.hasRoom() {
		return
	}
	ws.wakeHead(w.queue) // Those who came first go first.
	if !w.woken && w.queue.hasRoom() && ws.passes(w) {
		ws.wake(w)
	}
}

func (queue *waitQueue) hasRoom() bool { return queue.woken < queue.window }

// passes asks once for each change. The request must be woken if it returns true.
func (ws *waiters) passes(w *parked) bool {
	version := ws.rules.version(w.request.Task)
	if w.checkedAt == version {
		return false
	}
	w.checkedAt = version
	return !ws.rules.blocked(w.request)
}

// bounce ends the waits. The woken requests are the replica's to bounce.
func (ws *waiters) bounce() {
	for _, w := range ws.timeouts {
		w.request.Bounce()
	}
}
