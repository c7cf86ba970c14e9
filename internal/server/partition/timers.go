package partition

import (
	"container/heap"
	"math"
	"time"
)

const never = time.Duration(math.MaxInt64)

// timer is embedded in what timers holds.
type timer struct {
	due   time.Duration
	place int // in the heap, counted from 1; 0 when it is not there
}

func (t *timer) self() *timer { return t }

// timers is a heap, earliest first.
type timers[T interface{ self() *timer }] []T

func (h *timers[T]) add(item T, due time.Duration) {
	item.self().due = due
	heap.Push(h, item)
}

func (h *timers[T]) remove(item T) {
	if place := item.self().place; place > 0 {
		heap.Remove(h, place-1)
	}
}

// next returns the earliest item if it is due, and leaves it in place.
func (h timers[T]) next(now time.Duration) (item T, ok bool) {
	if len(h) == 0 || h[0].self().due > now {
		return item, false
	}
	return h[0], true
}

func (h timers[T]) Len() int           { return len(h) }
func (h timers[T]) Less(i, j int) bool { return h[i].self().due < h[j].self().due }

func (h timers[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].self().place, h[j].self().place = i+1, j+1
}

func (h *timers[T]) Push(item any) {
	*h = append(*h, item.(T))
	item.(T).self().place = len(*h)
}

func (h *timers[T]) Pop() any {
	last := len(*h) - 1
	item := (*h)[last]
	clear((*h)[last:])
	*h = (*h)[:last]
	item.self().place = 0
	return item
}
