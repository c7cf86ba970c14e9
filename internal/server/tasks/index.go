package tasks

import (
	"hash/maphash"
	"time"
	"unsafe"

	"intentledger/internal/server/ledger"
)

// A slot is what the cache knows of one task in memory. Slots lie in large pages and name each other
// by number, so the collector finds only one pointer in each. A slot fills one line of the processor's cache.
type slot struct {
	entry                *Entry        // Nil while the task is packed.
	usedAt               time.Duration // of its last change, or of its last use while it was idle
	hash                 uint32
	id                   slotID
	older, newer         slotID // in an idleList
	idleBytes            int32  // its part of that list's, or 0 while it is busy
	dirtyAfter, takeover uint32 // the cache's counts when it became dirty, and when a leader last met it

	// A packed task's buffer holds its namespace, its name and its whole history, one after the other.
	bufferNumber                         uint32
	namespaceEnd, nameEnd, savedEnd, end uint16
	bufferClass                          uint8

	live bool
	// A small task has a short history, and the store needs nothing of it but that and its place among the live.
	small  bool
	listed bool // as live, in the store
	relist bool // Mending may have left it wrongly listed for upkeep.
	dirty  bool // It has changes that no save has taken on.
	// A save has taken on its changes, and has yet to put them in its batch, or to see them in the store.
	owed, saving bool
}

// A slotID of 0 means none.
type slotID int32

const slotsPerPage = 256

func (s *slot) free() bool { return s.id == 0 }

// key shares the memory of a packed task, so it is valid only until that task's next change, or the end of a save.
func (x *index) key(s *slot) ledger.Key {
	if s.entry != nil {
		return s.entry.Task.Key()
	}
	names := unsafe.String(unsafe.SliceData(x.packed(s)), s.nameEnd)
	return ledger.Key{Namespace: names[:s.namespaceEnd], Name: names[s.namespaceEnd:]}
}

// index finds slots by a hash of the task's key. A map by the key itself would be full of pointers.
type index struct {
	byHash  table
	buffers buffers
	pages   []*[slotsPerPage]slot
	last    slotID // the highest that was ever used
	unused  []slotID
	sum     byte // of what was touched
}

// The seed keeps clients from choosing names that collide. It shows in no answer and no order.
var seed = maphash.MakeSeed()

func hashKey(key ledger.Key) uint32 {
	return uint32(maphash.String(seed, key.Name) + 31*maphash.String(seed, key.Namespace))
}

func (x *index) slot(id slotID) *slot {
	if id == 0 {
		return nil
	}
	n := uint32(id - 1)
	return &x.pages[n/slotsPerPage][n%slotsPerPage]
}

func (x *index) count() int { return int(x.last) - len(x.unused) }

// lookUp returns nil for a task that is not in memory.
func (x *index) lookUp(key ledger.Key) *slot {
	hash := hashKey(key)
	for id, next := x.byHash.find(hash, hash); id != 0; id, next = x.byHash.find(hash, next) {
		if s := x.slot(id); x.key(s) == key {
			return s
		}
	}
	return nil
}

// add returns a slot, which the caller must give its task.
func (x *index) add(hash uint32) *slot {
	var id slotID
	if n := len(x.unused) - 1; n >= 0 {
		id, x.unused = x.unused[n], x.unused[:n]
	} else {
		if x.last%slotsPerPage == 0 {
			x.pages = append(x.pages, new([slotsPerPage]slot))
		}
		x.last++
		id = x.last
	}
	s := x.slot(id)
	s.id, s.hash = id, hash
	x.byHash.add(cell{hash, id})
	return s
}

func (x *index) remove(s *slot) {
	x.byHash.remove(cell{s.hash, s.id})
	x.unused = append(x.unused, s.id)
	*s = slot{}
}
