package sched

import "time"

// A small call can take milliseconds, as when a claim needs a thousand effects, and nothing can interrupt
// it. So a task whose calls are slow moves to a lane of its own, where it is charged for their time.
const (
	// Calls that take longer than slowCall make their task costly. That ends after costlyFor, or
	// once its calls since have taken under half of slowCall on average.
	slowCall, costlyFor = 500 * time.Microsecond, time.Second
	// One slow call may only have met a pause of the thread.
	provenAfter = 2
	// While fresh tasks arrive, a slow call is followed by a rest of this many times its length. Another
	// task's write needs several passes of the loop, and would otherwise wait for a slow call in each.
	restPerCost = 2
)

type costlyTask struct {
	until, excess time.Duration
	slowCalls     int
}

func (n *namespace) isCostly(hash uint64, now time.Duration) bool {
	if len(n.costly) == 0 {
		return false
	}
	task := n.costly[hash]
	return task.slowCalls >= provenAfter && now < task.until
}

func (q *Queue) noteCost(n *namespace, hash uint64, took time.Duration) {
	s := q.scheduler
	if took <= slowCall && len(n.costly) == 0 {
		return
	}
	task, known := n.costly[hash]
	task.excess += took - slowCall/2
	switch {
	case took > slowCall:
		task.until = s.now + costlyFor
		task.slowCalls++
	case !known:
		return
	case task.excess <= 0:
		delete(n.costly, hash)
		return
	}
	n.costly[hash] = task
	if took > slowCall && task.slowCalls >= provenAfter && s.now < s.freshUntil {
		q.costlyRestUntil = max(q.costlyRestUntil, s.now) + (1+restPerCost)*took
	}
}
