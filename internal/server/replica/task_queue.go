package replica

import "intentledger/internal/server/ledger"

// taskQueue gives tasks equal turns, one request each, and keeps the order of each task's requests.
// So a request waits for at most one of every other task's, however many those have.
type taskQueue struct {
	firsts []*Request              // of each task that is not paused, in the order of their turns
	lasts  map[ledger.Key]*Request // of each task. Request.next leads there from its first.
	paused map[ledger.Key]*Request // the first of each paused task, or nil
	count  int
}

func (t *taskQueue) ready() bool { return len(t.firsts) > 0 }

func (t *taskQueue) has(task ledger.Key) bool { return t.lasts[task] != nil }

func (t *taskQueue) push(q *Request) {
	if t.lasts == nil {
		t.lasts = map[ledger.Key]*Request{}
	}
	last := t.lasts[q.Task]
	_, paused := t.paused[q.Task]
	switch {
	case last != nil:
		last.next = q
	case paused:
		t.paused[q.Task] = q
	default:
		t.firsts = append(t.firsts, q)
	}
	t.lasts[q.Task] = q
	t.count++
}

// pop needs a queue that is ready.
func (t *taskQueue) pop() *Request {
	q := t.firsts[0]
	t.firsts[0] = nil
	t.firsts = t.firsts[1:]
	if q.next == nil {
		delete(t.lasts, q.Task)
	} else {
		t.firsts = append(t.firsts, q.next)
	}
	q.next = nil
	t.count--
	return q
}

// peek returns the requests that pop would, until their commands have a size.
func (t *taskQueue) peek(bytes int) []*Request {
	// Commands are seldom smaller than this, so the list seldom grows.
	const smallCommand = 128
	requests := make([]*Request, 0, min(t.count, bytes/smallCommand))
	take := func(q *Request) {
		requests = append(requests, q)
		bytes -= q.Command.SizeVT()
	}
	for i := 0; bytes > 0 && i < len(t.firsts); i++ {
		take(t.firsts[i])
	}
	for i := 0; bytes > 0 && i < len(requests); i++ {
		if next := requests[i].next; next != nil {
			take(next)
		}
	}
	return requests
}

// pause holds back a task's requests from now on, unless they queue behind earlier ones.
func (t *taskQueue) pause(task ledger.Key) {
	if t.paused == nil {
		t.paused = map[ledger.Key]*Request{}
	}
	t.paused[task] = nil
}

func (t *taskQueue) resume(task ledger.Key) {
	if first := t.paused[task]; first != nil {
		t.firsts = append(t.firsts, first)
	}
	delete(t.paused, task)
}

// bounce empties a queue in which no task is paused.
func (t *taskQueue) bounce() {
	for t.ready() {
		t.pop().Bounce()
	}
}
