package sim

import "time"

// agenda is virtual time: a heap of events, by time and then in the order of their making.
// It is written out because container/heap allocates for each push, and this is the
// simulator's innermost loop.
type agenda struct {
	now    time.Duration
	events []event
	made   uint64
}

type event struct {
	at  time.Duration
	seq uint64
	do  func()
}

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.seq < other.seq
}

func (a *agenda) after(d time.Duration, do func()) {
	a.made++
	h := append(a.events, event{a.now + d, a.made, do})
	for i := len(h) - 1; i > 0 && h[i].before(&h[(i-1)/2]); i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
	a.events = h
}

// step runs the next event.
func (a *agenda) step() {
	next, last := a.events[0], len(a.events)-1
	a.events[0], a.events[last] = a.events[last], event{}
	h := a.events[:last]
	for i, child := 0, 1; child < len(h); i, child = child, 2*child+1 {
		if child+1 < len(h) && h[child+1].before(&h[child]) {
			child++
		}
		if !h[child].before(&h[i]) {
			break
		}
		h[i], h[child] = h[child], h[i]
	}
	a.events, a.now = h, next.at
	next.do()
}
