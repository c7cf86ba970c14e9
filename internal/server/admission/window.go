package admission

import (
	"cmp"
	"time"

	"intentledger/internal/server/chain"
)

// A request that has been in flight this long gives its place up, so that a few that hang cannot stop the rest.
const overdueAfter = 500 * time.Millisecond

// While a window is tight, requests may take half as long again as the fastest, and tightSlack more.
const (
	tightSlack = 4 * time.Millisecond
	leastTight = 192
	tightFor   = time.Second
	// The fastest request is forgotten after one to two of these, since the way to a majority may change.
	fastestPeriod = 10 * time.Second
)

// A window bounds the cost of the requests in flight: to what finishes within span at the present
// rate, or to least if that is more. So it grows for as long as requests take less than span.
type window struct {
	least int
	span  time.Duration

	inFlight  chain.List[Ticket, *Ticket] // oldest first
	len, cost int
	limit     int
	finished  meter // of cost

	tightUntil    time.Duration
	fastest       [2]time.Duration // in this period, and since the start of the last; 0 if none has landed
	fastestEndsAt time.Duration
}

func (w *window) enter(t *Ticket, now time.Duration) {
	t.inFlight, t.since = true, now
	w.inFlight.Push(t)
	w.len++
	w.cost += int(t.cost)
}

func (w *window) leave(t *Ticket) {
	t.inFlight = false
	w.inFlight.Remove(t)
	w.len--
	w.cost -= int(t.cost)
}

// tighten gives up some throughput for a short wait. Being let in first is not enough for a light
// namespace: its request would still share the leaders and the disk with all that are in flight.
func (w *window) tighten(now time.Duration) { w.tightUntil = now + tightFor }

func (w *window) landed(took time.Duration) {
	took = max(took, 1)
	for i, fastest := range w.fastest {
		w.fastest[i] = min(cmp.Or(fastest, took), took)
	}
}

func (w *window) resize(now time.Duration) {
	if now >= w.fastestEndsAt {
		w.fastestEndsAt = now + fastestPeriod
		w.fastest = [2]time.Duration{0, w.fastest[0]}
	}
	least, span := w.least, w.span
	if now < w.tightUntil {
		least, span = leastTight, min(w.fastest[1]*3/2+tightSlack, span)
	}
	w.limit = max(least, int(time.Duration(w.finished.perS())*span/time.Second))
}

// sweep follows the rate, and frees the places of requests that are parked or overdue.
func (w *window) sweep(now time.Duration) {
	w.finished.advance(now)
	w.resize(now)
	var staying []*Ticket
	for t := range w.inFlight.All() {
		if t.request.Parked() || now-t.since > overdueAfter {
			staying = append(staying, t)
		}
	}
	for _, t := range staying {
		t.partition.leave(t)
	}
}
