package partition

import (
	"hash/maphash"

	"intentledger/internal/server/ledger"
)

// index finds the entries of a cache by a hash of the task's key. A map by the key itself would
// compare names as it looks, and so could not be warmed in layers.
type index struct {
	byHash map[uint64]*entry // the first of those with that hash
	sum    byte              // of what was touched
}

// The seed keeps clients from choosing names that collide. It shows in no answer and no order.
var seed = maphash.MakeSeed()

func hashKey(key ledger.Key) uint64 {
	return maphash.String(seed, key.Name) + 31*maphash.String(seed, key.Namespace)
}

// find returns nil for a task that is not in memory.
func (x *index) find(key ledger.Key) *entry {
	e := x.byHash[hashKey(key)]
	for e != nil && e.task.Key() != key {
		e = e.sameHash
	}
	return e
}

func (x *index) add(e *entry) {
	hash := hashKey(e.task.Key())
	e.sameHash, x.byHash[hash] = x.byHash[hash], e
}

func (x *index) remove(e *entry) {
	hash := hashKey(e.task.Key())
	first := x.byHash[hash]
	link := &first
	for *link != e {
		link = &(*link).sameHash
	}
	*link = e.sameHash
	if first == nil {
		delete(x.byHash, hash)
	} else {
		x.byHash[hash] = first
	}
}

// warmAtOnce is how many tasks fit the processor's first caches with room to spare.
const warmAtOnce = 32

// warm prepares the processor for work on the tasks of a list's first items; see ledger.Touch.
// deeper touches what that work needs beyond the entry itself.
func warm[T any](x *index, items []T, key func(T) ledger.Key, deeper func(*entry) byte) {
	var hashes [warmAtOnce]uint64
	var found [warmAtOnce]*entry
	items = items[:min(len(items), warmAtOnce)]
	for i, item := range items {
		hashes[i] = hashKey(key(item))
	}
	for i := range items {
		found[i] = x.byHash[hashes[i]]
	}
	for _, e := range found[:len(items)] {
		x.sum += ledger.Touch(e)
	}
	for _, e := range found[:len(items)] {
		if e != nil {
			x.sum += deeper(e)
		}
	}
}
