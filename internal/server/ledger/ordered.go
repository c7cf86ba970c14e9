package ledger

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/tidwall/btree"
)

// An ordered is a map by offset. Like the containers of containers.go it is one flat array while it
// is small, and its zero value is empty.
type ordered[V any] struct {
	flat []cell[offset, V]
	big  *btree.Map[offset, *V]
}

// A direction is that of a walk through a history.
type direction bool

const oldestFirst, newestFirst direction = false, true

func (d direction) start() offset {
	if d == newestFirst {
		return math.MaxUint64
	}
	return 0
}

// beyond is the next offset. Nothing is kept under 0, so it cannot wrap round.
func (d direction) beyond(at offset) offset {
	if d == newestFirst {
		return at - 1
	}
	return at + 1
}

func (d direction) precedes(a, b offset) bool { return (a < b) == (d == oldestFirst) }

func (o *ordered[V]) search(at offset) (int, bool) {
	return slices.BinarySearchFunc(o.flat, at, func(c cell[offset, V], at offset) int { return cmp.Compare(c.key, at) })
}

func (o *ordered[V]) len() int {
	if o.big != nil {
		return o.big.Len()
	}
	return len(o.flat)
}

func (o *ordered[V]) get(at offset) *V {
	if o.big != nil {
		value, _ := o.big.Get(at)
		return value
	}
	if i, there := o.search(at); there {
		return o.flat[i].value
	}
	return nil
}

// track adds a value whose key is new, or with a negative sign removes one that is there.
func (o *ordered[V]) track(at offset, value *V, sign int) {
	if sign > 0 {
		o.add(at, value)
	} else {
		o.remove(at)
	}
}

func (o *ordered[V]) add(at offset, value *V) {
	if o.big == nil && len(o.flat) == flatEntries {
		big := new(btree.Map[offset, *V])
		for _, c := range o.flat {
			big.Load(c.key, c.value)
		}
		o.clear()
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
	o.flat = slices.Insert(o.flat, i, cell[offset, V]{at, value})
}

func (o *ordered[V]) remove(at offset) {
	switch {
	case o.len() == 1:
		o.clear()
	case o.big != nil:
		o.big.Delete(at)
	default:
		i, _ := o.search(at)
		o.flat = slices.Delete(o.flat, i, i+1)
	}
}

func (o *ordered[V]) clear() {
	clear(o.flat)
	o.flat, o.big = o.flat[:0], nil
}

// next returns the value at an offset, or else the nearest beyond it, or nil.
func (o *ordered[V]) next(from offset, way direction) (next *V) {
	if o.big == nil {
		i, there := o.search(from)
		if way == newestFirst && !there {
			i--
		}
		if i < 0 || i == len(o.flat) {
			return nil
		}
		return o.flat[i].value
	}
	first := func(_ offset, value *V) bool {
		next = value
		return false
	}
	if way == newestFirst {
		o.big.Descend(from, first)
	} else {
		o.big.Ascend(from, first)
	}
	return next
}

// values come oldest first. The map must not change meanwhile.
func (o *ordered[V]) values() iter.Seq[*V] {
	return func(yield func(*V) bool) {
		if o.big != nil {
			o.big.Scan(func(_ offset, value *V) bool { return yield(value) })
			return
		}
		for _, c := range o.flat {
			if !yield(c.value) {
				return
			}
		}
	}
}
