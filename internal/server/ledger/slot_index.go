package ledger

import (
	"iter"
	"slices"

	"github.com/tidwall/btree"

	"intentledger/internal/server/ledger/compact"
)

// A slotIndex is an ordered set. Its zero value is empty.
type slotIndex struct {
	flat []slotEntry
	big  *btree.BTreeG[slotEntry]
}

func (x *slotIndex) add(e slotEntry) {
	if x.big == nil && len(x.flat) == compact.FlatEntries {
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
