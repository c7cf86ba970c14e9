package ledger

import (
	"iter"
	"slices"

	"github.com/tidwall/btree"
)

// Most tasks are a handful of steps and claims, and what they cost is cache misses. So the
// containers in this file are one flat array until they have more than this many entries.
const flatEntries = 32

// A table is a map. Its zero value is empty.
type table[K comparable, V any] struct {
	flat []cell[K, V]
	big  map[K]*V
}

type cell[K comparable, V any] struct {
	key   K
	value *V
}

func (t *table[K, V]) get(key K) *V {
	if t.big != nil {
		return t.big[key]
	}
	for i := len(t.flat) - 1; i >= 0; i-- { // The newest is the likeliest.
		if t.flat[i].key == key {
			return t.flat[i].value
		}
	}
	return nil
}

// add leaves a key that is there already as it is, and then returns false.
func (t *table[K, V]) add(key K, value *V) bool {
	switch {
	case t.get(key) != nil:
		return false
	case t.big != nil:
		t.big[key] = value
	case len(t.flat) < flatEntries:
		t.flat = append(t.flat, cell[K, V]{key, value})
	default:
		t.big = map[K]*V{key: value}
		for _, c := range t.flat {
			t.big[c.key] = c.value
		}
		t.flat = nil
	}
	return true
}

func (t *table[K, V]) len() int { return len(t.flat) + len(t.big) }

// remove reports whether the key was there.
func (t *table[K, V]) remove(key K) bool {
	before := t.len()
	delete(t.big, key)
	t.flat = slices.DeleteFunc(t.flat, func(c cell[K, V]) bool { return c.key == key })
	return t.len() < before
}

// shrink gives back the memory of a map that is nearly empty, which Go would keep.
func (t *table[K, V]) shrink() {
	if t.big == nil || len(t.big) > flatEntries {
		return
	}
	for key, value := range t.big {
		t.flat = append(t.flat, cell[K, V]{key, value})
	}
	t.big = nil
}

// drop removes the values of a flat table for which gone returns true.
func (t *table[K, V]) drop(gone func(*V) bool) {
	t.flat = slices.DeleteFunc(t.flat, func(c cell[K, V]) bool { return gone(c.value) })
}

// values come in no particular order.
func (t *table[K, V]) values() iter.Seq[*V] {
	return func(yield func(*V) bool) {
		for _, c := range t.flat {
			if !yield(c.value) {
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

// A slotIndex is an ordered set. Its zero value is empty.
type slotIndex struct {
	flat []slotEntry
	big  *btree.BTreeG[slotEntry]
}

func (x *slotIndex) add(e slotEntry) {
	if x.big == nil && len(x.flat) == flatEntries {
		x.big = btree.NewBTreeGOptions(func(a, b slotEntry) bool { return byPlace(a, b) < 0 }, btree.Options{NoLocks: true})
		for _, old := range x.flat {
			x.big.Load(old)
		}
		x.flat = nil
	}
	if x.big != nil {
		x.big.Set(e)
	} else if i, there := slices.BinarySearchFunc(x.flat, e, byPlace); !there {
		x.flat = slices.Insert(x.flat, i, e)
	}
}

func (x *slotIndex) remove(e slotEntry) {
	if x.big != nil {
		x.big.Delete(e)
	} else if i, there := slices.BinarySearchFunc(x.flat, e, byPlace); there {
		x.flat = slices.Delete(x.flat, i, i+1)
	}
}

// track adds a claim's entries, or with a negative sign removes them.
func (x *slotIndex) track(c *claim, sign int) {
	for _, e := range c.entries(make([]slotEntry, 0, 2)) {
		if sign > 0 {
			x.add(e)
		} else {
			x.remove(e)
		}
	}
}

// reaching yields the claims of first's bucket, from first on, whose spans overlap [from, to).
func (x *slotIndex) reaching(first slotEntry, from, to int64) iter.Seq[offset] {
	return func(yield func(offset) bool) {
		x.ascend(first, func(e slotEntry) bool {
			inRange := e.bucket == first.bucket && e.from < to
			return inRange && (e.to <= from || yield(e.at))
		})
	}
}

func (x *slotIndex) ascend(first slotEntry, visit func(slotEntry) bool) {
	if x.big != nil {
		x.big.Ascend(first, visit)
		return
	}
	i, _ := slices.BinarySearchFunc(x.flat, first, byPlace)
	for i < len(x.flat) && visit(x.flat[i]) {
		i++
	}
}
