package bulk

import "slices"

// A Line lets a few transfers go at once, in the order in which they came.
//
// A transfer keeps its place by asking for its turn in every tick, and leaves by asking no more. So one that ends in
// any way, as when its replica is closed, holds nobody up. The zero value is an empty line.
type Line[ID comparable] struct {
	places []place[ID]
}

type place[ID comparable] struct {
	id    ID
	asked bool // Since the last Tick.
}

// Turn joins the line if need be, and reports whether the transfer is among the first atOnce.
func (l *Line[ID]) Turn(id ID, atOnce int) bool {
	at := slices.IndexFunc(l.places, func(p place[ID]) bool { return p.id == id })
	if at < 0 {
		at, l.places = len(l.places), append(l.places, place[ID]{id: id})
	}
	l.places[at].asked = true
	return at < atOnce
}

// Tick drops the transfers that have not asked since the last one.
func (l *Line[ID]) Tick() {
	l.places = slices.DeleteFunc(l.places, func(p place[ID]) bool { return !p.asked })
	for i := range l.places {
		l.places[i].asked = false
	}
}
