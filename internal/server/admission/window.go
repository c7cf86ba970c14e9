package admission

import (
	"time"

	"intentledger/internal/server/chain"
)

// A request that has been in flight this long gives its place up. Otherwise one partition that
// cannot commit would fill the window, and stop the others.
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

func newWindow(least int, span time.Duration) window {
	return window{least: least, span: span, limit: least}
}

// hasRoom ignores the size of the next request, so that none is too large to be served.
func (w *window) hasRoom() bool { return w.cost < w.limit }

func (w *window) enter(t *Ticket, now time.Duration) {
	t.window, t.since = w, now
	w.inFlight.Push(t)
	w.len++
	w.cost += int(t.cost)
}

func (w *window) leave(t *Ticket) {
	t.window = nil
	w.inFlight.Remove(t)
	w.len--
	w.cost -= int(t.cost)
}

func (w *window) finish(t *Ticket) {
	w.finished.count += int(t.cost)
	w.leave(t)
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
		w.leave(t)
	}
}
