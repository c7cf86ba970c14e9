package sched

import (
	"intentledger/internal/server/call"
	"intentledger/internal/server/prefetch"
)

// WarmAtOnce calls of a line are loaded into the processor's cache together.
const WarmAtOnce = 32

// A Warmer loads what calls need into the processor's cache, ahead of their turn.
type Warmer interface {
	// Warm finds the tasks of up to WarmAtOnce calls that will probably be pulled soon.
	Warm(calls []*call.Request)
	// WarmNext starts to load all the rest for one of those, which arrives while the call before it is carried out.
	WarmNext(*call.Request)
}

// mostSparePlaces bounds the memory that an empty line keeps.
const mostSparePlaces = 4096

// A line is flows in the order in which they joined it. It is an array, and not a linked list, so that
// the next few can be found without reading them: what has waited is in none of the processor's caches.
//
// Places are numbered from the line's beginning. One whose flow has left stays empty until the front passes it.
type line struct {
	places []place
	first  int // the number of places[0]
	front  int // that of the first flow
	cold   int // that of the first place which has not been warmed
}

type place struct {
	flow *flow
	// call was the flow's first when it joined. It may have gone since, so it is only an address to prefetch.
	call *call.Request
}

// First is nil if the line is empty.
func (l *line) First() *flow {
	if len(l.places) == 0 {
		return nil
	}
	return l.places[l.front-l.first].flow
}

func (l *line) Push(f *flow) {
	f.place = l.first + len(l.places)
	l.places = append(l.places, place{f, f.calls.First()})
}

func (l *line) Remove(f *flow) {
	l.places[f.place-l.first] = place{}
	passed := l.front - l.first
	for passed < len(l.places) && l.places[passed].flow == nil {
		passed++
	}
	l.front = l.first + passed
	if passed > len(l.places)/2 {
		left := copy(l.places, l.places[passed:])
		clear(l.places[passed:])
		l.places, l.first = l.places[:left], l.front
	}
	if len(l.places) == 0 && cap(l.places) > mostSparePlaces {
		l.places = nil
	}
}

// takeCold returns the next places to warm, once the front has reached them.
func (l *line) takeCold() []place {
	if l.front < l.cold {
		return nil
	}
	next := l.places[l.front-l.first:]
	next = next[:min(len(next), WarmAtOnce)]
	l.cold = l.front + len(next)
	return next
}

// warm loads a line's next calls, a layer at a time, so that their waits for memory overlap.
func (q *Queue) warm(n *namespace, l *line) {
	if q.Warmer == nil {
		return
	}
	if places := l.takeCold(); len(places) > 1 {
		q.warmAll(n, places)
		q.Warmer.WarmNext(places[0].flow.calls.First())
	}
	if next := l.second(); next != nil {
		q.Warmer.WarmNext(next.calls.First())
	}
}

// second is the flow after the first, if it is in the next place and has been warmed.
func (l *line) second() *flow {
	if next := l.front + 1; next < l.cold && next-l.first < len(l.places) {
		return l.places[next-l.first].flow
	}
	return nil
}

func (q *Queue) warmAll(n *namespace, places []place) {
	for _, p := range places {
		prefetch.Value(p.flow)
		p.call.Prefetch()
	}
	calls := q.warming[:0]
	for _, p := range places {
		if p.flow != nil && n.flows[p.flow.key] != nil { // The lookup warms the map.
			calls = append(calls, p.flow.calls.First())
		}
	}
	q.Warmer.Warm(calls)
	clear(calls)
}
