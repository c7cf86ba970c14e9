package tasks

import (
	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/prefetch"
)

// A task that has waited for its agent is in none of the processor's caches. Finding it takes four loads, of
// which each needs the one before: its cell, its slot, its entry or its bytes, and what that points to. So a caller with
// many tasks asks for one layer of them all, and then for the next.

// WarmAtOnce is how many tasks fit the processor's first caches with room to spare.
const WarmAtOnce = 32

// Warm prepares the processor for work on the tasks of a list's first items.
// deeper touches what that work needs beyond the entry itself; see ledger.Touch.
func Warm[T any](c *Cache, items []T, key func(T) ledger.Key, deeper func(*Entry) byte) {
	Locate(c, items, key, func(_ T, e *Entry) { c.sum += deeper(e) })
}

// Locate is Warm that tells found of each item's entry, if it has one. It compares only hashes, so that may be another task's.
func Locate[T any](c *Cache, items []T, key func(T) ledger.Key, found func(T, *Entry)) {
	var hashes [WarmAtOnce]uint32
	var slots [WarmAtOnce]*slot
	items = items[:min(len(items), WarmAtOnce)]
	for i, item := range items {
		hashes[i] = hashKey(key(item))
	}
	c.warmSlots(hashes[:len(items)], slots[:])
	for i, s := range slots[:len(items)] {
		if s != nil && s.entry != nil {
			found(items[i], s.entry)
		}
	}
}

// StillHas reports whether an entry, which may be nil, is that of a task in this cache.
func (c *Cache) StillHas(e *Entry, key ledger.Key) bool {
	return e != nil && e.slot != nil && e.slot.id <= c.last && c.slot(e.slot.id) == e.slot && e.Task.Key() == key
}

// GetAgain is Get, without a lookup if the cache StillHas the entry.
func (c *Cache) GetAgain(e *Entry, key ledger.Key) *Entry {
	if c.StillHas(e, key) {
		return c.fetch(e.slot, key, false)
	}
	return c.Get(key)
}

// WarmChanges prepares the processor for Follow, and calls absent for each change whose task is not in memory.
// It compares only hashes, so it may pass over such a change, about one time in a hundred thousand.
func (c *Cache) WarmChanges(changes []facts.Change, absent func(i int)) {
	var hashes [WarmAtOnce]uint32
	var slots [WarmAtOnce]*slot
	for first := 0; first < len(changes); first += WarmAtOnce {
		some := changes[first:min(first+WarmAtOnce, len(changes))]
		for i := range some {
			hashes[i] = hashKey(ChangeKey(some[i]))
		}
		c.warmSlots(hashes[:len(some)], slots[:])
		for i, s := range slots[:len(some)] {
			switch {
			case s == nil:
				absent(first + i)
			case s.entry != nil:
				c.sum += s.entry.Task.Warm()
			default:
				room := c.buffers.bytes(s.buffer())[s.end:]
				prefetch.Bytes(room[:min(len(some[i].Facts), len(room))])
			}
		}
	}
}

// warmSlots gives each hash its first slot, or nil, and prefetches that slot's entry or its name.
func (x *index) warmSlots(hashes []uint32, slots []*slot) {
	for _, hash := range hashes {
		x.byHash.prefetch(hash)
	}
	for i, hash := range hashes {
		id, _ := x.byHash.find(hash, hash)
		if slots[i] = x.slot(id); id != 0 {
			prefetch.Value(slots[i])
		}
	}
	for _, s := range slots[:len(hashes)] {
		if s != nil {
			x.prefetchTask(s)
		}
	}
}

func (x *index) prefetchTask(s *slot) {
	if s.entry != nil {
		prefetch.Value(s.entry)
	} else {
		prefetch.Bytes(x.packed(s)[:s.nameEnd])
	}
}
