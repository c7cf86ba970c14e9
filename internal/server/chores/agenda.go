package chores

import (
	"container/heap"
	"time"
)

// An alarm is one value's place in an agenda. The zero alarm is not set.
type alarm[T any] struct {
	value T
	at    time.Duration
	order uint64 // breaks ties by the order of setting
	place int    // its index in the heap, plus one
}

// An agenda holds the alarms that are set.
type agenda[T any] struct {
	heap alarms[T]
	sets uint64
}

// set sets or moves an alarm.
func (g *agenda[T]) set(a *alarm[T], at time.Duration, value T) {
	g.clear(a)
	g.sets++
	a.value, a.at, a.order = value, at, g.sets
	heap.Push(&g.heap, a)
}

func (g *agenda[T]) clear(a *alarm[T]) {
	if a.place != 0 {
		heap.Remove(&g.heap, a.place-1)
	}
}

// first returns the value of the earliest alarm, if that is due.
func (g *agenda[T]) first(now time.Duration) (value T, due bool) {
	if len(g.heap) == 0 || g.heap[0].at > now {
		return value, false
	}
	return g.heap[0].value, true
}

// next is when the earliest alarm is due, or never.
func (g *agenda[T]) next() time.Duration {
	if len(g.heap) == 0 {
		return never
	}
	return g.heap[0].at
}

// ring clears up to limit alarms that are due and passes on their values, earliest first.
func (g *agenda[T]) ring(now time.Duration, limit int, visit func(T)) {
	for rung := 0; rung < limit && len(g.heap) > 0 && g.heap[0].at <= now; rung++ {
		visit(heap.Pop(&g.heap).(*alarm[T]).value)
	}
}

type alarms[T any] []*alarm[T]

func (h alarms[T]) Len() int { return len(h) }

func (h alarms[T]) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].order < h[j].order
}

func (h alarms[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i+1, j+1
}

func (h *alarms[T]) Push(x any) {
	a := x.(*alarm[T])
	*h = append(*h, a)
	a.place = len(*h)
}

func (h *alarms[T]) Pop() any {
	last := len(*h) - 1
	a := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	a.place = 0
	return a
}
