package relay

import (
	"container/list"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

var begin = &v1.Op{Request: &v1.Op_Begin{Begin: &v1.BeginRequest{}}}

// A way passes so many operations in a millisecond, in their order. A job is a Begin and three more writes.
type way struct {
	door    *Door
	now     time.Time
	queue   list.List // of job
	returns map[time.Time]int

	done, shed int
	longest    time.Duration
}

type job struct {
	Arrival
	writesLeft int
}

func newWay() *way {
	return &way{door: NewDoor(0), now: time.Unix(1000, 0), returns: map[time.Time]int{}}
}

// run starts its counts again.
func (w *way) run(length time.Duration, jobsPerMs, opsPerMs int) {
	w.done, w.shed, w.longest = 0, 0, 0
	for end := w.now.Add(length); w.now.Before(end); w.now = w.now.Add(time.Millisecond) {
		for range jobsPerMs + w.returns[w.now] {
			if refused := w.door.Admit(ArrivalOf(begin, w.now)); refused != nil {
				w.shed++
				w.returns[w.now.Add(time.Duration(refused.Refusal.RetryAfterMs)*time.Millisecond)]++
			} else {
				w.queue.PushBack(job{Arrival{at: w.now, waits: true, opens: true}, 3})
			}
		}
		for range min(opsPerMs, w.queue.Len()) {
			j := w.queue.Remove(w.queue.Front()).(job)
			w.door.Answered(j.Arrival, nil, w.now)
			if w.longest = max(w.longest, w.now.Sub(j.at)); j.writesLeft == 0 {
				w.done++
			} else {
				w.queue.PushBack(job{Arrival{at: w.now}, j.writesLeft - 1})
			}
		}
	}
}

func TestACongestedWayKeepsItsRateAndAShortQueue(t *testing.T) {
	w := newWay()
	w.run(5*time.Second, 4, 20)
	if w.shed > 0 {
		t.Errorf("%d jobs were shed below the limit", w.shed)
	}
	w.run(20*time.Second, 10, 20)
	if w.done < 90_000 || w.longest > time.Second {
		t.Errorf("at twice the limit, %d of 100,000 jobs got through, and a write took %v", w.done, w.longest)
	}
	w.run(60*time.Second, 1, 20)
	w.run(5*time.Second, 4, 20)
	if w.shed > 0 || w.done > 20_100 {
		t.Errorf("a minute later, %d jobs were shed and %d done", w.shed, w.done)
	}
}

func TestAFailoverShedsNothing(t *testing.T) {
	w := newWay()
	w.run(2*time.Second, 1, 100)
	w.run(500*time.Millisecond, 1, 0)
	w.run(2*time.Second, 1, 100)
	if w.shed > 0 {
		t.Errorf("%d jobs were shed", w.shed)
	}
}

func TestADistantClusterIsNoCongestion(t *testing.T) {
	d, now := NewDoor(0), time.Unix(1000, 0)
	for range 10_000 { // 300 steps a second
		now = now.Add(time.Second / 300)
		if refused := d.Admit(ArrivalOf(begin, now)); refused != nil {
			t.Fatal(refused.Message)
		}
		for write := range 4 {
			d.Answered(Arrival{at: now.Add(-400 * time.Millisecond), opens: write == 0, waits: write == 0}, nil, now)
		}
	}
}

// A relay that is short of CPU reads its workers and its nodes by turns.
func TestAPauseInTheAnswersDoesNotOpenTheDoor(t *testing.T) {
	w := newWay()
	w.run(5*time.Second, 10, 20)
	clear(w.returns)
	for range 2 {
		w.run(300*time.Millisecond, 0, 0)
		w.run(time.Millisecond, 0, 1)
	}
	before := w.queue.Len()
	if w.run(time.Millisecond, 5000, 0); w.queue.Len()-before > 500 {
		t.Errorf("%d of a rush of 5,000 were let in", w.queue.Len()-before)
	}
}
