// Package tasks keeps the tasks of one partition at hand: it holds them in memory, reads them from the
// store, and writes their changes back.
//
// A task in memory has one of two forms. A folded one is an Entry, which the rules can work on. A packed
// one is only the bytes of its history (packed.go). Small tasks are packed while they are idle, and on
// followers throughout. Whoever asks for a task gets it folded.
//
// A task is busy while it is live, or has changes that the store does not show yet (save.go). Others are
// idle, and are dropped oldest first (evict.go). So a task that is not in memory is not live, and is whole in the store.
// Of a live task that only waits, the cache may keep no more than the name (shelf.go).
package tasks

import (
	"iter"
	"strings"
	"time"
	"unsafe"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/storage"
)

// Cache holds the tasks that are in memory.
type Cache struct {
	Env   *ledger.Env
	owner Owner

	index
	saves
	loading
	idling
	takeover takeover
	names    *names // Nil until the cache is loaded.

	namespace string // of the last task to come in, which the next most likely shares
	// opened, which may be nil, hears of each task that comes into memory.
	opened func(ledger.Key)
}

// Owner is what a Cache needs of its partition.
type Owner interface {
	Now() time.Duration
	// Leads reports whether requests are served from the cache.
	Leads() bool
	// MemoryShort reports whether the node is near its limit of memory.
	MemoryShort() bool
	// NameBytes bounds the filter of names.
	NameBytes() int
	// ReadStore runs read beside the loop, and then done on it.
	ReadStore(read func(*storage.GroupState), done func())
}

// An Entry is a folded task. It stays so while the task has an attempt on a leader, or has changes that are not
// committed. Any other may be dropped by the next Evict or Saved, and must then not be changed.
type Entry struct {
	Task ledger.Task
	// Lease is for a leader, to find the lease of one of the task's attempts.
	Lease uint32
	// On a leader: how many of its changes are not committed, and where the history ends without them.
	Uncommitted  int
	CommittedEnd uint64

	slot *slot
	name [32]byte // holds the task's, if that fits
}

// New returns a cache that must be loaded before it is used.
func New(env *ledger.Env, owner Owner) *Cache {
	return &Cache{Env: env, owner: owner, index: index{byHash: newTable()}}
}

// Has reports whether a task is in memory.
func (c *Cache) Has(key ledger.Key) bool { return c.lookUp(key) != nil }

// Live reports whether a task is, and reads nothing.
func (c *Cache) Live(key ledger.Key) bool {
	s := c.lookUp(key)
	return s != nil && s.live
}

// Find returns nil for a task that is not in memory.
func (c *Cache) Find(key ledger.Key) *Entry {
	if s := c.lookUp(key); s != nil {
		return c.folded(s)
	}
	return nil
}

// Get reads a task from the store, unless it is in memory.
func (c *Cache) Get(key ledger.Key) *Entry { return c.fetch(c.lookUp(key), key, false) }

// fetch takes the task's slot, or nil. It does not read the store for a task that is known not to be stored.
func (c *Cache) fetch(s *slot, key ledger.Key, unstored bool) *Entry {
	switch {
	case s == nil:
		s = c.open(key, unstored)
		c.pushIdle(s)
	case s.idleBytes > 0:
		c.removeIdle(s)
		c.pushIdle(s)
	}
	return c.folded(s)
}

// folded is the only way by which an Entry leaves the cache.
func (c *Cache) folded(s *slot) *Entry {
	if s.shelved() {
		c.unshelve(s)
	} else if s.entry == nil {
		c.unpack(s)
	}
	if s.takeover != c.takeover.count && s.small {
		c.introduce(s)
	}
	return s.entry
}

// Digest summarizes a task, and leaves it in the form that it has.
func (c *Cache) Digest(key ledger.Key) uint64 { return c.peek(c.lookUp(key), key).Digest() }

// peek takes a task's slot, or nil. Unless the task is folded, it returns a copy.
func (c *Cache) peek(s *slot, key ledger.Key) *ledger.Task {
	if s != nil && s.entry != nil {
		return &s.entry.Task
	}
	task := ledger.New(&ledger.Env{Cluster: c.Env.Cluster, Store: c.Env.Store, Tuning: c.Env.Tuning}, key)
	if s == nil || s.shelved() {
		task.Load()
	} else {
		task.Unpack(c.history(s), s.savedBytes())
	}
	return task
}

// Busy yields the busy tasks that are not shelved. None may come or go meanwhile.
func (c *Cache) Busy() iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for id := range c.last {
			s := c.slot(id + 1)
			if !s.free() && (s.idleBytes == 0 || s.listed) && !s.shelved() && !yield(c.folded(s)) {
				return
			}
		}
	}
}

func (c *Cache) open(key ledger.Key, unstored bool) *slot {
	e := newEntry(c.Env, c.sharingNamespace(key))
	if !unstored && !c.neverStored(key) {
		e.Task.Load()
	}
	return c.adopt(e)
}

// adopt takes in a task that is as the store has it.
func (c *Cache) adopt(e *Entry) *slot {
	s := c.newSlot(e.Task.Key())
	s.entry, e.slot = e, s
	c.classify(s)
	return s
}

func (c *Cache) newSlot(key ledger.Key) *slot {
	s := c.add(hashKey(key))
	s.takeover = c.takeover.count
	if c.opened != nil {
		c.opened(key)
	}
	return s
}

// classify notes what a save and a takeover need to know of a folded task, so that they need not touch it.
func (c *Cache) classify(s *slot) {
	task := &s.entry.Task
	s.live = task.Live()
	s.small = task.End() <= uint64(c.Env.SmallBytes()) && task.Attempts() <= mostSmallAttempts && task.Plain()
}

// mostSmallAttempts bounds the leases that a new leader starts in one step.
const mostSmallAttempts = 64

// drop takes a task out of memory. It must be in no list.
func (c *Cache) drop(s *slot) {
	c.release(s)
	c.remove(s)
}

// release gives up the memory of the task's present form.
func (c *Cache) release(s *slot) {
	switch {
	case s.entry != nil:
		s.entry.Task.Rest()
		s.entry.slot = nil
	case s.saving:
		c.buffers.freeAfterSave(s.buffer())
	default:
		c.buffers.free(s.buffer())
	}
	s.entry = nil
}

// sharingNamespace returns the key with a namespace that keeps no request in memory.
func (c *Cache) sharingNamespace(key ledger.Key) ledger.Key {
	if key.Namespace != c.namespace {
		c.namespace = strings.Clone(key.Namespace)
	}
	return ledger.Key{Namespace: c.namespace, Name: key.Name}
}

// newEntry returns an empty task. It copies the task's name, but not its namespace.
func newEntry(env *ledger.Env, key ledger.Key) *Entry {
	e := &Entry{}
	name := append(e.name[:0], key.Name...)
	e.Task.Init(env, ledger.Key{Namespace: key.Namespace, Name: unsafe.String(unsafe.SliceData(name), len(name))})
	e.Task.Keeper = e
	return e
}
