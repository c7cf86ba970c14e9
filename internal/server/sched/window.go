package sched

import (
	"cmp"
	"time"
)

// When the disk or the followers are slower than the leader, a backlog would move into the log. So a
// leader has room only while its uncommitted writes fit a window. That is as large as it can be while
// entries commit within half as long again as the fastest, plus some slack.
const (
	leastWindow, slack = 256, 100 * time.Millisecond
	// A namespace with no backlog goes first, but still shares the disk with all that is in the window.
	// While one meets another's backlog, some throughput is given up for its sake.
	leastTightWindow, tightSlack = 48, 3 * time.Millisecond
	tightFor                     = time.Second

	// A write that waits longer than this, in the queue or beyond the fastest commit, has been delayed.
	promptWait = 5 * time.Millisecond
	// The fastest commit is forgotten after one to two of these, since the way to a majority may change.
	fastestPeriod = 10 * time.Second
)

// delays is how a shard's writes have fared.
type delays struct {
	fastest       [2]time.Duration // in this period, and since the start of the last; 0 if none has landed
	fastestEndsAt time.Duration
	tightUntil    time.Duration
	delayed       bool // since the last tick
}

func (d *delays) forgetDelays(now time.Duration) {
	if now >= d.fastestEndsAt {
		d.fastest, d.fastestEndsAt = [2]time.Duration{0, d.fastest[0]}, now+fastestPeriod
	}
}

func (s *Scheduler) noteArrival(q *Queue, n *namespace, l lane) {
	if l == newTask {
		s.freshUntil = s.now + freshWithin
	}
	if len(n.flows) == 0 && q.unpaced > 0 && s.backlog >= min(leastWindow, s.tuning.Backlog) {
		s.tightUntil = s.now + tightFor
	}
}

func (s *Scheduler) windowBounds() (least int, allowed time.Duration) {
	if s.now < s.tightUntil {
		return leastTightWindow, s.fastest[1]*3/2 + tightSlack
	}
	return min(leastWindow, s.tuning.Backlog), s.fastest[1]*3/2 + slack
}

// mostHeld is how many tasks of a lane may be being fetched before the rest of it waits. Otherwise a
// whole backlog would move to the loader, which is first come, first served.
func (s *Scheduler) mostHeld() int {
	if s.now < s.tightUntil {
		return leastTightWindow
	}
	return leastWindow
}

type window struct {
	uncommitted int
	limit       float64
	// throughLarge counts the uncommitted writes up to the last large one.
	throughLarge int
}

// HasRoom reports whether the leader may pull another write.
func (q *Queue) HasRoom() bool {
	least, _ := q.scheduler.windowBounds()
	limit := max(least, int(q.limit))
	if q.turns.HasSeveral() {
		limit += leastTightWindow // A light namespace need not wait for another's entries to land.
	}
	return q.uncommitted < limit
}

// Uncommitted counts the writes that have been Proposed and have not landed.
func (q *Queue) Uncommitted() int { return q.uncommitted }

// Proposed says that writes have been put in an entry.
func (q *Queue) Proposed(writes int) { q.uncommitted += writes }

// Landed says that an entry has been committed, and how long after it was made.
func (q *Queue) Landed(writes int, took time.Duration) {
	s := q.scheduler
	took = max(took, 1)
	for i, fastest := range s.fastest {
		s.fastest[i] = min(cmp.Or(fastest, took), took)
	}
	s.delayed = s.delayed || took > s.fastest[1]*3/2+promptWait
	q.steerLarge(writes, took)

	// The limit reaches the fitting size after about one round trip, and at most doubles in one.
	_, allowed := s.windowBounds()
	fitting := float64(q.uncommitted) * min(float64(allowed)/float64(took), 2)
	q.limit += (fitting - q.limit) * float64(writes) / float64(q.uncommitted)
	q.uncommitted -= writes
}

// Deposed says that no write that has been Proposed will be reported as Landed.
func (q *Queue) Deposed() { q.window = window{} }
