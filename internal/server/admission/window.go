package admission

import (
	"time"

	"intentledger/internal/server/chain"
)

// A request that has been in flight this long gives its place up, so that a few that hang cannot stop the rest.
const overdueAfter = 500 * time.Millisecond

// A window bounds the cost of the requests in flight: to what finishes within span at the present
// rate, or to least if that is more. So it grows for as long as requests take less than span.
type window struct {
	least int
	span  time.Duration

	inFlight  chain.List[Ticket, *Ticket] // oldest first
	len, cost int
	limit     int
	finished  meter // of cost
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

// sweep follows the rate, and frees the places of requests that are parked or overdue.
func (w *window) sweep(now time.Duration) {
	w.finished.advance(now)
	w.limit = max(w.least, int(time.Duration(w.finished.perS())*w.span/time.Second))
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
