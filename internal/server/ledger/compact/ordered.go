package compact

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/tidwall/btree"

	"intentledger/internal/server/ledger/history"
)

// An Ordered is a map by offset. Like a Table it is one flat array while it
// is small, and its zero value is empty.
type Ordered[V any] struct {
	flat []Cell[history.Offset, V]
	big  *btree.Map[history.Offset, *V]
}

// A Direction is that of a walk through a history.
type Direction bool

const OldestFirst, NewestFirst Direction = false, true

func (d Direction) Start() history.Offset {
	if d == NewestFirst {
		return math.MaxUint64
	}
	return 0
}

// Beyond is the next offset. Nothing is kept under 0, so it cannot wrap round.
func (d Direction) Beyond(at history.Offset) history.Offset {
	if d == NewestFirst {
		return at - 1
	}
	return at + 1
}

func (d Direction) Precedes(a, b history.Offset) bool { return (a < b) == (d == OldestFirst) }

func (o *Ordered[V]) search(at history.Offset) (int, bool) {
	return slices.BinarySearchFunc(o.flat, at, func(c Cell[history.Offset, V], at history.Offset) int { return cmp.Compare(c.key, at) })
}

func (o *Ordered[V]) Len() int {
	if o.big != nil {
		return o.big.Len()
	}
	return len(o.flat)
}

func (o *Ordered[V]) Get(at history.Offset) *V {
	if o.big != nil {
		value, _ := o.big.Get(at)
		return value
	}
	if i, there := o.search(at); there {
		return o.flat[i].Value
	}
	return nil
}

// Track adds a value whose key is new, or with a negative sign removes one that is there.
func (o *Ordered[V]) Track(at history.Offset, value *V, sign int) {
	if sign > 0 {
		o.Add(at, value)
	} else {
		o.Remove(at)
	}
}

func (o *Ordered[V]) Add(at history.Offset, value *V) {
	if o.big == nil && len(o.flat) == FlatEntries {
		big := new(btree.Map[history.Offset, *V])
		for _, c := range o.flat {
			big.Load(c.key, c.Value)
		}
		o.Clear()
		o.big = big
	}
	if o.big != nil {
		o.big.Load(at, value)
		return
	}
	i := len(o.flat)
	if i > 0 && o.flat[i-1].key > at {
		i, _ = o.search(at)
	}
	o.flat = slices.Insert(o.flat, i, Cell[history.Offset, V]{at, value})
}

func (o *Ordered[V]) Remove(at history.Offset) {
	switch {
	case o.Len() == 1:
		o.Clear()
	case o.big != nil:
		o.big.Delete(at)
	default:
		i, _ := o.search(at)
		o.flat = slices.Delete(o.flat, i, i+1)
	}
}

func (o *Ordered[V]) Clear() {
	clear(o.flat)
	o.flat, o.big = o.flat[:0], nil
}

// Next returns the value at an offset, or else the nearest beyond it, or nil.
func (o *Ordered[V]) Next(from history.Offset, way Direction) (next *V) {
	if o.big == nil {
		i, there := o.search(from)
		if way == NewestFirst && !there {
			i--
		}
		if i < 0 || i == len(o.flat) {
			return nil
		}
		return o.flat[i].Value
	}
	first := func(_ history.Offset, value *V) bool {
		next = value
		return false
	}
	if way == NewestFirst {
		o.big.Descend(from, first)
	} else {
		o.big.Ascend(from, first)
	}
	return next
}

// Values come oldest first. The map must not change meanwhile.
func (o *Ordered[V]) Values() iter.Seq[*V] {
	return func(yield func(*V) bool) {
		if o.big != nil {
			o.big.Scan(func(_ history.Offset, value *V) bool { return yield(value) })
			return
		}
		for _, c := range o.flat {
			if !yield(c.Value) {
				return
			}
		}
	}
}

// StartIn gives an empty map its first memory.
func (o *Ordered[V]) StartIn(room []Cell[history.Offset, V]) { o.flat = room[:0] }
