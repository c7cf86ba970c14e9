package tasks

import (
	"fmt"
	"time"

	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger"
)

// Only a leader needs a task folded. A follower needs its bytes, and must know how the store is to list it,
// which the leader says with each change. So it appends the facts of a small task to one pooled buffer, and
// looks inside only if it comes to lead. journal/followers-keep-bytes.md compares that with folding everywhere.

// Listing is what a leader tells its followers about a task, after a call of Changed.
func (e *Entry) Listing() facts.Listing {
	switch {
	case !e.slot.small:
		return facts.Unlisted
	case e.slot.live:
		return facts.Live
	}
	return facts.Idle
}

// Follow takes a change from the log. saveIsDue is as in ledger.Task.
func (c *Cache) Follow(change facts.Change) (saveIsDue bool, err error) {
	key := ChangeKey(change)
	// A task that the leader found new has no records here either.
	s, isNew := c.lookUp(key), change.Offset == 0
	end := change.Offset + uint64(len(change.Facts))
	staysSmall := change.Listing != facts.Unlisted && end <= uint64(c.Env.SmallBytes()) && fitsBuffer(key, end)
	if staysSmall && s == nil && isNew {
		s = c.newSlot(key)
		s.small = true
		c.startPacked(s, key, max(len(change.Facts), firstHistoryBytes))
	}
	if staysSmall && s != nil && s.entry == nil && !s.shelved() {
		return false, c.appendPacked(s, change)
	}
	e := c.fetch(s, key, isNew)
	c.BeforeChange(e)
	if err := e.Task.Follow(change.Offset, change.Facts); err != nil {
		return false, err
	}
	c.Changed(e)
	return e.Task.SaveIsDue(), nil
}

// FollowAgain is Follow for a change that the store may show already. The store's lists of live tasks and
// of upkeep may be older or newer than a task that was mended, so the task is listed again.
func (c *Cache) FollowAgain(change facts.Change) error {
	e := c.Get(ChangeKey(change))
	c.BeforeChange(e)
	if !e.Task.Shows(change.Offset, change.Facts) {
		if err := e.Task.Follow(change.Offset, change.Facts); err != nil {
			return err
		}
	}
	e.slot.relist = true
	c.Changed(e)
	return nil
}

// ChangeKey names the task of a change.
func ChangeKey(c facts.Change) ledger.Key { return ledger.Key{Namespace: c.Namespace, Name: c.Task} }

// firstHistoryBytes hold an ordinary step.
const firstHistoryBytes = 900

func fitsBuffer(key ledger.Key, historyBytes uint64) bool {
	return uint64(len(key.Namespace)+len(key.Name))+historyBytes <= mostPackedBytes
}

func (s *slot) buffer() buffer { return buffer{s.bufferClass, s.bufferNumber} }

func (s *slot) setBuffer(at buffer) { s.bufferClass, s.bufferNumber = at.class, at.number }

// savedBytes is how much of a packed history has been given to the store.
func (s *slot) savedBytes() int { return int(s.savedEnd - s.nameEnd) }

// packed returns the used part of a task's buffer. Its capacity is the buffer's.
func (x *index) packed(s *slot) []byte { return x.buffers.bytes(s.buffer())[:s.end] }

func (x *index) history(s *slot) []byte { return x.packed(s)[s.nameEnd:] }

// startPacked gives a task an empty history, with room for at least so many bytes.
func (x *index) startPacked(s *slot, key ledger.Key, historyBytes int) {
	s.namespaceEnd, s.nameEnd = uint16(len(key.Namespace)), uint16(len(key.Namespace)+len(key.Name))
	s.savedEnd, s.end = s.nameEnd, s.nameEnd
	s.setBuffer(x.buffers.take(min(int(s.nameEnd)+historyBytes, mostPackedBytes), s.id))
	copy(x.packed(s), key.Namespace)
	copy(x.packed(s)[s.namespaceEnd:], key.Name)
}

func (c *Cache) appendPacked(s *slot, change facts.Change) error {
	if end := uint64(len(c.history(s))); change.Offset != end {
		return fmt.Errorf("facts for offset %d of %q, whose history ends at %d", change.Offset, change.Task, end)
	}
	c.saveIfOwed(s)
	size := int(s.end) + len(change.Facts)
	if size > bufferSizes[s.bufferClass] {
		larger := c.buffers.take(c.roomToGrow(s, size), s.id)
		copy(c.buffers.bytes(larger), c.packed(s))
		c.release(s)
		s.setBuffer(larger)
	}
	copy(c.buffers.bytes(s.buffer())[s.end:], change.Facts)
	s.end = uint16(size)
	s.live = change.Listing == facts.Live
	c.makeDirty(s)
	return nil
}

// roomToGrow doubles the buffer of a task that is changing fast. Size by size, five steps would copy 11 KB for a history of 4.
// A task that waits for a model or a provider gets no more than it needs, since tens of thousands of those stay in memory.
func (c *Cache) roomToGrow(s *slot, size int) int {
	const fastWithin = 100 * time.Millisecond
	if c.owner.Now()-s.usedAt < fastWithin && c.begun-s.dirtyAfter <= 1 && s.savedBytes() == 0 {
		return min(2*size, mostPackedBytes)
	}
	return size
}

// packIfUnneeded takes a task that is in no idle list, and that the store shows as it is.
func (c *Cache) packIfUnneeded(s *slot) {
	needed := s.live && c.owner.Leads()
	if s.entry == nil || needed || !s.small || !s.entry.Task.Packable() {
		return
	}
	task := &s.entry.Task
	if !fitsBuffer(task.Key(), task.End()) {
		return
	}
	c.release(s)
	c.startPacked(s, task.Key(), int(task.End()))
	s.end = uint16(len(task.Pack(c.packed(s)))) // It has room, and so appends in place.
	s.savedEnd = s.end
}

func (c *Cache) unpack(s *slot) {
	idle := s.idleBytes > 0
	if idle {
		c.removeIdle(s)
	}
	e := newEntry(c.Env, c.sharingNamespace(c.key(s)))
	e.Task.Unpack(c.history(s), s.savedBytes())
	c.release(s)
	s.entry, e.slot = e, s
	if idle {
		c.pushIdle(s)
	}
}
