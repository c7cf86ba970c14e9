package chores

import (
	"container/list"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

const (
	// A poll shows only that its worker was running when it was sent. A frozen process keeps its
	// polls open, and would sit on a chore until the timeout. So only a poll this young gets one.
	freshFor = 100 * time.Millisecond
	// When none is, some older ones are recalled: answered with nothing, so that the workers that
	// still run poll again. Each recallGap without a fresh poll doubles how many.
	firstRecall = 2
	recallGap   = 40 * time.Millisecond
)

type poll struct {
	heedsSearchOnly bool
	cannotCancel    bool
	worker          string // Empty unless it can do only some chores.
	sentAt          time.Duration
	deliver         func(*v1.PollChoresResponse)
	parked          *list.Element
	wait            alarm[*poll]
}

// recall is the search for a running worker since the last batch went out.
type recall struct {
	count  int // of the polls that were last recalled
	nextAt time.Duration
}

// Poll calls deliver once, now or later, with one batch or none, unless abandon is called first.
// The poll may wait for r.WaitMs more, and has waited for some time already at other owners. The node's budget bounds how many do.
func (q *Queue) Poll(now, waited time.Duration, r *v1.PollChoresRequest, deliver func(*v1.PollChoresResponse)) (abandon func()) {
	q.polledAt = now
	if r.Worker == "" && !r.CannotCancel && len(r.Working) == 0 {
		q.expectsCancellerUntil = now + CancellersAwayFor
	}
	if len(r.Working) > 0 {
		for _, id := range r.Working {
			q.extend(now, parseID(id))
		}
		deliver(&v1.PollChoresResponse{Passed: r.Passes && q.pass(now, parseID(r.Working[0]), r.Worker)})
		return func() {}
	}
	p := &poll{deliver: deliver, heedsSearchOnly: r.HeedsSearchOnly, cannotCancel: r.CannotCancel, worker: r.Worker, sentAt: now - waited}
	if waited > freshFor {
		p.parked = q.polls.PushFront(p) // or it would hide the fresh ones
	} else {
		p.parked = q.polls.PushBack(p)
	}
	q.lonePoll = nil
	if q.polls.Len() == 1 {
		q.lonePoll = p
	}
	q.waits.set(&p.wait, now+millis(r.WaitMs), p)
	q.dispatch(now)
	if r.WaitMs == 0 {
		q.answer(p, nil)
	}
	return func() { q.unpark(p) }
}

// freshPoll returns the newest poll, of which there must be one, or nil if that is too old. A lone
// poll is never too old: no other worker waits, and its sender may be a script that asks only once.
func (q *Queue) freshPoll(now time.Duration) *poll {
	newest := q.polls.Back().Value.(*poll)
	if now-newest.sentAt > freshFor && newest != q.lonePoll {
		return nil
	}
	return newest
}

// recallPolls takes the newest, which are the likeliest to have a running worker.
func (q *Queue) recallPolls(now time.Duration) {
	if now < q.recall.nextAt {
		return
	}
	q.recall = recall{count: min(max(2*q.recall.count, firstRecall), maxPerStep), nextAt: now + recallGap}
	if q.recall.count == maxPerStep {
		q.recall.nextAt = now + time.Millisecond // It can double no more, so it goes on at every tick.
	}
	for range min(q.recall.count, q.polls.Len()) {
		q.answer(q.polls.Back().Value.(*poll), nil)
	}
}

func (q *Queue) answer(p *poll, chores []*v1.Chore) {
	if q.unpark(p) {
		p.deliver(&v1.PollChoresResponse{Chores: chores})
	}
}

func (q *Queue) unpark(p *poll) (wasParked bool) {
	if p.parked == nil {
		return false
	}
	q.polls.Remove(p.parked)
	p.parked = nil
	q.waits.clear(&p.wait)
	return true
}
