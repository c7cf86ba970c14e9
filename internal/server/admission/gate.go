package admission

import (
	"math"
	"time"

	"intentledger/internal/server/chain"
)

// A gate is a window, and the requests that wait for room in it.
//
// Any partition may use what room there is. But one that cannot commit never gives its room back,
// so the others may each have an equal part of the bounds on top of that.
type gate struct {
	window window
	// perUnit is set at a gate that also bounds its rate.
	perUnit   time.Duration
	restUntil time.Duration
	resting   bool
	// unjudged counts the requests that the leaders have, or about, and have yet to begin on.
	unjudged, mostUnjudged int

	partitions []*partitionQueue // by number, and nil until it has had a request
	turns      chain.List[partitionQueue, *partitionQueue]
	busy       int // partitions with a request in flight
	ahead      int // requests in flight that did not wait for room
}

// A partitionQueue is one partition's requests at a gate. It is in the gate's turns while any waits.
type partitionQueue struct {
	chain.Link[partitionQueue]
	gate     *gate
	number   uint32
	waiting  fairQueue
	hasTurn  bool
	len      int // in flight
	cost     int // in flight
	unjudged int
}

func newGate(least int, span time.Duration) gate {
	return gate{window: window{least: least, span: span, limit: least}, mostUnjudged: math.MaxInt}
}

func (g *gate) partition(number uint32) *partitionQueue {
	for int(number) >= len(g.partitions) {
		g.partitions = append(g.partitions, nil)
	}
	if g.partitions[number] == nil {
		g.partitions[number] = &partitionQueue{gate: g, number: number}
	}
	return g.partitions[number]
}

// hasRoom ignores the size of the next request, so that none is too large to be served.
func (g *gate) hasRoom() bool {
	return g.window.cost < g.window.limit && g.unjudged < g.mostUnjudged
}

func (p *partitionQueue) hasRoom() bool {
	g := p.gate
	parts := max(g.busy, 1)
	withinItsPart := p.cost < g.window.limit/parts && p.unjudged < g.mostUnjudged/parts
	return (g.hasRoom() || withinItsPart) && !g.resting
}

// letAhead reports whether a request may start without room. Waiting for that would cost it a round.
func (g *gate) letAhead(t *Ticket) bool {
	t.wentAhead = g.ahead < mostAhead
	if t.wentAhead {
		g.ahead++
	}
	return t.wentAhead
}

func (p *partitionQueue) wait(t *Ticket, namespace string, key taskKey) {
	p.waiting.push(t, namespace, key)
	if !p.hasTurn {
		p.hasTurn = true
		p.gate.turns.Push(p)
	}
}

// next returns a request that has room and whose turn it is, or nil. The caller must remove it from its queue.
func (g *gate) next() *Ticket {
	var firstSkipped *partitionQueue
	for p := g.turns.First(); p != nil && p != firstSkipped; p = g.turns.First() {
		g.turns.Remove(p)
		if p.waiting.len == 0 {
			p.hasTurn = false
			continue
		}
		g.turns.Push(p)
		if p.hasRoom() {
			return p.waiting.next()
		}
		if firstSkipped == nil {
			firstSkipped = p
		}
	}
	return nil
}

func (p *partitionQueue) enter(t *Ticket, now time.Duration) {
	if p.len == 0 {
		p.gate.busy++
	}
	p.len++
	p.cost += int(t.cost)
	p.unjudged++
	p.gate.unjudged++
	p.gate.window.enter(t, now)
	p.gate.charge(t.cost, now)
}

// restSaved is how much time without a request a gate may make up for.
const restSaved = 50 * time.Millisecond

func (g *gate) charge(cost int32, now time.Duration) {
	g.restUntil = max(g.restUntil, now-restSaved) + time.Duration(cost)*g.perUnit
	g.resting = now < g.restUntil
}

func (p *partitionQueue) leave(t *Ticket) {
	p.gate.window.leave(t)
	if t.wentAhead {
		p.gate.ahead--
	}
	p.cost -= int(t.cost)
	p.len--
	if p.len == 0 {
		p.gate.busy--
	}
}

func (g *gate) recount(unjudged func(partition uint32) int) {
	g.unjudged = 0
	for _, p := range g.partitions {
		if p != nil {
			p.unjudged = min(unjudged(p.number), p.len) // The overdue do not count.
			g.unjudged += p.unjudged
		}
	}
}

// len counts the requests that wait or are in flight.
func (g *gate) len() int {
	n := g.window.len
	for p := range g.turns.All() {
		n += p.waiting.len
	}
	return n
}
