package admission

import (
	"time"

	"intentledger/internal/server/chain"
)

const (
	// The least that each window holds, in units of cost.
	leastWrites      = 128
	leastLargeWrites = (1 << 20) / unitBytes
	leastReads       = 32
	mostInFlight     = 1 << 15

	// targetDelay is how long requests may queue at the leaders. Some queue is needed for full batches.
	targetDelay = 3 * time.Millisecond
	// A request that has been in flight this long gives its place up. Otherwise one partition that
	// cannot commit would fill the window, and stop the others.
	overdueAfter = 200 * time.Millisecond
)

// A window bounds the cost of the requests in flight. No one size suits both a local disk and a
// replica in another region, so it grows or shrinks until requests take a little longer than they
// do with no queue.
type window struct {
	inFlight     chain.List[Ticket, *Ticket] // oldest first
	len, cost    int
	least, limit int
	unloaded     time.Duration // how long a request takes with no queue, or 0 before the first round

	round    round
	finished meter
}

// A round lasts until a window's worth of requests have finished.
type round struct {
	requests, cost int
	took           time.Duration // by all of them together
	mostCost       int           // in flight at once
}

func newWindow(least int) window { return window{least: least, limit: least} }

// hasRoom ignores the size of the next request, so that none is too large to be served.
func (w *window) hasRoom() bool { return w.cost < w.limit }

// mostlyEmpty reports whether more work would delay nobody.
func (w *window) mostlyEmpty() bool { return w.cost < w.limit/4 }

func (w *window) enter(t *Ticket, now time.Duration) {
	t.window, t.since = w, now
	w.inFlight.Push(t)
	w.len++
	w.cost += int(t.cost)
	w.round.mostCost = max(w.round.mostCost, w.cost)
}

func (w *window) leave(t *Ticket) {
	w.inFlight.Remove(t)
	w.len--
	w.cost -= int(t.cost)
}

func (w *window) finish(t *Ticket, now time.Duration) {
	t.window = nil
	if !t.overdue {
		w.leave(t)
	}
	w.finished.count++
	w.round.requests++
	w.round.cost += int(t.cost)
	w.round.took += now - t.since
	if w.round.cost >= w.limit {
		w.resize()
		w.round = round{mostCost: w.cost}
	}
}

func (w *window) resize() {
	mean := max(w.round.took/time.Duration(w.round.requests), time.Microsecond)
	filled := w.round.mostCost >= w.limit
	switch {
	case w.unloaded == 0 || mean < w.unloaded:
		w.unloaded = mean
	case w.round.mostCost < w.limit/2 || w.limit == w.least:
		// The window did not cause this delay, so the disk or the network has become slower.
		w.unloaded = min(mean, 2*w.unloaded)
	}
	goal := w.unloaded*5/4 + targetDelay
	wanted := int(time.Duration(w.limit) * goal / mean)
	if !filled {
		// Room that goes unused is given up, or the next burst would find a window that no round has tried.
		wanted = min(wanted, w.limit, 2*w.round.mostCost)
	}
	// One slow round is usually a collection of garbage, so the limit falls by steps.
	wanted = min(max(wanted, w.limit*3/4), 2*w.limit)
	w.limit = min(max(wanted, w.least), mostInFlight)
}

// sweep frees the places of requests that are parked or overdue.
func (w *window) sweep(now time.Duration) {
	w.finished.advance(now)
	var parked []*Ticket
	for t := range w.inFlight.All() {
		if t.request.Parked() {
			parked = append(parked, t)
		}
	}
	for _, t := range parked {
		t.window = nil // Its time would say nothing about the leaders.
		w.leave(t)
	}
	for t := w.inFlight.First(); t != nil && now-t.since > overdueAfter; t = w.inFlight.First() {
		t.overdue = true
		w.leave(t)
	}
}
