// Package compact has maps that are one flat array while they are small.
package compact

import (
	"iter"
	"slices"
)

// FlatEntries is the most that a flat array holds. Most tasks are a handful of steps and claims, and what they cost is cache misses.
const FlatEntries = 32

// A Table is a map. Its zero value is empty.
type Table[K comparable, V any] struct {
	flat []Cell[K, V]
	big  map[K]*V
}

type Cell[K comparable, V any] struct {
	key   K
	Value *V
}

func (t *Table[K, V]) Get(key K) *V {
	if t.big != nil {
		return t.big[key]
	}
	for i := len(t.flat) - 1; i >= 0; i-- { // The newest is the likeliest.
		if t.flat[i].key == key {
			return t.flat[i].Value
		}
	}
	return nil
}

// Add leaves a key that is there already as it is, and then returns false.
func (t *Table[K, V]) Add(key K, value *V) bool {
	switch {
	case t.Get(key) != nil:
		return false
	case t.big != nil:
		t.big[key] = value
	case len(t.flat) < FlatEntries:
		t.flat = append(t.flat, Cell[K, V]{key, value})
	default:
		t.big = map[K]*V{key: value}
		for _, c := range t.flat {
			t.big[c.key] = c.Value
		}
		t.flat = nil
	}
	return true
}

func (t *Table[K, V]) Len() int { return len(t.flat) + len(t.big) }

// Remove reports whether the key was there.
func (t *Table[K, V]) Remove(key K) bool {
	before := t.Len()
	delete(t.big, key)
	t.flat = slices.DeleteFunc(t.flat, func(c Cell[K, V]) bool { return c.key == key })
	return t.Len() < before
}

// Shrink gives back the memory of a map that is nearly empty, which Go would keep.
func (t *Table[K, V]) Shrink() {
	if t.big == nil || len(t.big) > FlatEntries {
		return
	}
	for key, value := range t.big {
		t.flat = append(t.flat, Cell[K, V]{key, value})
	}
	t.big = nil
}

// Drop removes the values of a flat table for which gone returns true.
func (t *Table[K, V]) Drop(gone func(*V) bool) {
	t.flat = slices.DeleteFunc(t.flat, func(c Cell[K, V]) bool { return gone(c.Value) })
}

// Values come in no particular order.
func (t *Table[K, V]) Values() iter.Seq[*V] {
	return func(yield func(*V) bool) {
		for _, c := range t.flat {
			if !yield(c.Value) {
				return
			}
		}
		for _, value := range t.big {
			if !yield(value) {
				return
			}
		}
	}
}

// StartIn gives an empty table its first memory, so that a small one needs no allocation.
func (t *Table[K, V]) StartIn(room []Cell[K, V]) { t.flat = room[:0] }

// Few returns the entries while they are one flat array, and otherwise none.
func (t *Table[K, V]) Few() []Cell[K, V] { return t.flat }

// IsFlat reports whether the table is one array.
func (t *Table[K, V]) IsFlat() bool { return t.big == nil }
