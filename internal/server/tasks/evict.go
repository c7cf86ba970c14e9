package tasks

import (
	"math"
	"time"

	"intentledger/internal/server/ledger"
)

// idling orders the idle tasks by their last use. Huge ones have a list of their own, or one of them
// would drive out all the others, and then itself.
type idling struct {
	ordinary, huge idleList
	waiting        idleList // Live tasks that may be shelved.
	shelvedFence   uint64
	readBack       uint64

	mostBusy int // tasks at once, fading
	fadesAt  time.Duration

	shrinksAt time.Duration
}

type idleList struct {
	oldest, newest slotID
	tasks, bytes   int
}

const (
	// slotBytes is what the cache itself spends on a task.
	slotBytes = 128
	hugeBytes = 1 << 20
	// A huge task can take a second to load. So a leader keeps the one that it used last for this long,
	// beyond any limit, and a client that reads it page by page has it loaded once.
	hugeKeptFor = 5 * time.Second
)

// IdleBytes is the memory that the idle tasks take.
func (c *Cache) IdleBytes() int { return c.ordinary.bytes + c.huge.bytes }

func (c *Cache) idleListOf(s *slot) *idleList {
	switch {
	case s.listed:
		return &c.waiting
	case s.idleBytes > hugeBytes:
		return &c.huge
	}
	return &c.ordinary
}

// footprint is the memory that an eviction would free.
func (s *slot) footprint() int {
	switch {
	case s.entry == nil:
		return bufferSizes[s.bufferClass]
	case s.listed && s.entry.Task.End() > mostShelvedBytes:
		return s.entry.Task.HistoryBytes()
	}
	return s.entry.Task.Footprint()
}

func (c *Cache) pushIdle(s *slot) {
	s.usedAt, s.idleBytes = c.owner.Now(), int32(min(slotBytes+s.footprint(), math.MaxInt32))
	list := c.idleListOf(s)
	list.tasks++
	list.bytes += int(s.idleBytes)
	s.older, s.newer = list.newest, 0
	if list.newest == 0 {
		list.oldest = s.id
	} else {
		c.slot(list.newest).newer = s.id
	}
	list.newest = s.id
}

func (c *Cache) removeIdle(s *slot) {
	list := c.idleListOf(s)
	list.tasks--
	list.bytes -= int(s.idleBytes)
	s.idleBytes = 0
	if s.older == 0 {
		list.oldest = s.newer
	} else {
		c.slot(s.older).newer = s.newer
	}
	if s.newer == 0 {
		list.newest = s.older
	} else {
		c.slot(s.newer).older = s.older
	}
}

// FewerBusy counts how many fewer tasks are busy than have been in about the last minute.
func (c *Cache) FewerBusy(now time.Duration) int {
	busy := c.count() - c.ordinary.tasks - c.huge.tasks
	if now >= c.fadesAt {
		c.mostBusy, c.fadesAt = c.mostBusy*63/64, now+time.Second
	}
	c.mostBusy = max(c.mostBusy, busy)
	return max(c.mostBusy-busy, 0)
}

// keptHugeBytes is the size of the huge task that counts against no limit, or 0.
func (c *Cache) keptHugeBytes() int {
	last := c.slot(c.huge.newest)
	if last == nil || !c.owner.Leads() || c.owner.Now() >= last.usedAt+hugeKeptFor {
		return 0
	}
	return int(last.idleBytes)
}

// Evict brings the idle tasks down to a limit, the huge ones first, and shelves waiting ones. It spares those that requests wait
// for, which would only be read again on the loop. Between saves it also gives back unused buffers.
func (c *Cache) Evict(limit int, inDemand func(ledger.Key) bool) {
	c.evictFrom(&c.huge, max(limit-c.ordinary.bytes, 0)+c.keptHugeBytes(), inDemand)
	c.evictFrom(&c.ordinary, limit, inDemand)
	c.Shelve(limit, inDemand)
	if len(c.saving) == 0 {
		c.shrinkBuffers()
	}
}

// shrinkEvery is longer than the usual swings in the number of tasks, whose pages would only be made again.
const shrinkEvery = 5 * time.Second

func (c *Cache) shrinkBuffers() {
	now, urgent := c.owner.Now(), c.owner.MemoryShort()
	if urgent || now >= c.shrinksAt {
		c.buffers.shrink(urgent, func(owner slotID, to buffer) { c.slot(owner).setBuffer(to) })
		c.shrinksAt = now + shrinkEvery
	}
}

// maxSpared ends an eviction that finds only tasks in demand.
const maxSpared = 64

func (c *Cache) evictFrom(list *idleList, limit int, inDemand func(ledger.Key) bool) {
	for spared := 0; list.bytes > limit && spared < min(maxSpared, list.tasks); {
		s := c.slot(list.oldest)
		c.removeIdle(s)
		if inDemand(c.key(s)) {
			c.pushIdle(s)
			spared++
		} else {
			c.drop(s)
		}
	}
}
