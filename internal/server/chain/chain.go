// Package chain is a doubly linked list whose links are fields of its items, so that
// adding, moving and removing an item allocates nothing.
package chain

import "iter"

// Link is embedded in an item, which can be in one List at a time.
type Link[T any] struct{ prev, next *T }

func (l *Link[T]) link() *Link[T] { return l }

// Item is a pointer to a struct that embeds a Link.
type Item[T any] interface {
	*T
	link() *Link[T]
}

// List keeps items in the order in which they were pushed. The zero value is empty.
type List[T any, P Item[T]] struct{ first, last *T }

// First is the oldest item, or nil.
func (l *List[T, P]) First() *T { return l.first }

// HasSeveral reports whether there is more than one item.
func (l *List[T, P]) HasSeveral() bool { return l.first != l.last }

// Push adds an item at the end.
func (l *List[T, P]) Push(item *T) {
	*P(item).link() = Link[T]{prev: l.last}
	if l.last == nil {
		l.first = item
	} else {
		P(l.last).link().next = item
	}
	l.last = item
}

// Remove takes out an item, which must be in this list.
func (l *List[T, P]) Remove(item *T) {
	link := P(item).link()
	if link.prev == nil {
		l.first = link.next
	} else {
		P(link.prev).link().next = link.next
	}
	if link.next == nil {
		l.last = link.prev
	} else {
		P(link.next).link().prev = link.prev
	}
	*link = Link[T]{}
}

// All visits the items, oldest first. The list must not change meanwhile.
func (l *List[T, P]) All() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for item := l.first; item != nil && yield(item); item = P(item).link().next {
		}
	}
}
