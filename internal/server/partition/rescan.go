package partition

import "container/list"

// A rescanList is visited from front to back, an item at a time, while items come and go. After
// a call of restart every item is visited once more. A scan under way is finished first, so that
// frequent restarts cannot keep it from the items at the back.
type rescanList[T any] struct {
	items list.List
	next  *list.Element // nil between scans
	again bool
}

func (r *rescanList[T]) push(item T) *list.Element { return r.items.PushBack(item) }

func (r *rescanList[T]) remove(place *list.Element) {
	if r.next == place {
		r.next = place.Next()
	}
	r.items.Remove(place)
}

func (r *rescanList[T]) restart() { r.again = true }

func (r *rescanList[T]) unfinished() bool { return r.next != nil || r.again && r.items.Len() > 0 }

// visit needs a list that is unfinished.
func (r *rescanList[T]) visit() T {
	if r.next == nil {
		r.next, r.again = r.items.Front(), false
	}
	place := r.next
	r.next = place.Next()
	return place.Value.(T)
}
