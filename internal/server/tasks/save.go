package tasks

import (
	"time"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/prefetch"
)

// saves tracks the changes that the store does not show. A save goes on in steps, while tasks change.
type saves struct {
	dirty, saving []unsavedTask
	begun         uint32        // how many saves have
	batch         ledger.Writer // of the one under way, or nil
	savedUpTo     int           // in saving
	parts         [1][]byte     // Reused for a packed task's record,
	recordKey     []byte        // and for each key.
}

// An unsavedTask has its route at hand, so that the lists can be searched without touching the tasks.
type unsavedTask struct {
	id    slotID
	route taskstore.Route
}

// Saves counts those that have begun.
func (c *Cache) Saves() int { return int(c.begun) }

// BeforeChange keeps a change out of the save under way, which must show no later entry of the log than its own.
func (c *Cache) BeforeChange(e *Entry) { c.saveIfOwed(e.slot) }

// Changed must follow each change to a task.
func (c *Cache) Changed(e *Entry) {
	c.classify(e.slot)
	c.makeDirty(e.slot)
}

func (c *Cache) makeDirty(s *slot) {
	if s.idleBytes > 0 {
		c.removeIdle(s)
	}
	s.usedAt = c.owner.Now()
	if !s.dirty {
		s.dirty, s.dirtyAfter = true, c.begun
		hash := taskstore.RoutingHash(c.key(s).Name)
		c.dirty = append(c.dirty, unsavedTask{s.id, taskstore.RouteOfHash(hash)})
		c.addName(hash)
		c.scanNames(scanPagesAtOnce)
	}
}

// idleAfter is how long a task that is not live must have had no change before it is worth saving. An agent's
// next step mostly begins sooner. A node that is short of memory does not wait, since only a saved task can be dropped.
const idleAfter = 500 * time.Millisecond

// BeginSave starts to write dirty tasks as they are now. SaveStep does the writing, so whoever
// is about to change a task must call BeforeChange.
//
// It leaves out the small tasks that are still at work, if they have become dirty since the nth last save. It
// returns the least n that covers those. They keep their whole history in memory anyway, and no sweep of the store's
// list for upkeep waits for them.
func (c *Cache) BeginSave(w ledger.Writer, n int) (left int) {
	c.batch, c.savedUpTo = w, 0
	c.begun++
	now, short, stillDirty := c.owner.Now(), c.owner.MemoryShort(), c.dirty[:0]
	for i, task := range c.dirty {
		prefetch.Value(c.slot(c.dirty[min(i+WarmAtOnce, len(c.dirty)-1)].id))
		s := c.slot(task.id)
		age, atWork := int(c.begun-s.dirtyAfter), s.live && !s.stillWaits() || now-s.usedAt < idleAfter && !short
		if age <= n && atWork && s.small && !s.relist {
			stillDirty, left = append(stillDirty, task), max(left, age)
			continue
		}
		s.dirty, s.owed, s.saving = false, true, true
		c.saving = append(c.saving, task)
	}
	c.dirty = stillDirty
	return left
}

// SaveStep writes one task.
func (c *Cache) SaveStep() (done bool) {
	if c.savedUpTo < len(c.saving) {
		c.warmAhead(c.saving, c.savedUpTo)
		c.saveIfOwed(c.slot(c.saving[c.savedUpTo].id))
		c.savedUpTo++
	}
	done = c.savedUpTo == len(c.saving)
	if done {
		c.batch = nil
	}
	return done
}

func (c *Cache) saveIfOwed(s *slot) {
	if !s.owed {
		return
	}
	if s.entry == nil {
		c.savePacked(s)
	} else {
		s.entry.Task.Save(c.batch)
		if s.relist {
			s.entry.Task.Relist(c.batch)
		}
	}
	switch {
	case s.live && !s.listed:
		c.recordKey = appendLiveKey(c.recordKey[:0], c.key(s))
		c.batch.Put(c.recordKey, nil)
	case !s.live && s.listed:
		c.recordKey = appendLiveKey(c.recordKey[:0], c.key(s))
		c.batch.Delete(c.recordKey)
	}
	s.owed, s.relist, s.listed = false, false, s.live
}

func (c *Cache) savePacked(s *slot) {
	c.parts[0] = c.packed(s)[s.savedEnd:]
	c.recordKey = taskstore.AppendChunkKey(c.recordKey[:0], c.key(s), uint64(s.savedBytes()))
	c.batch.PutLasting(c.recordKey, c.parts[:])
	s.savedEnd = s.end
}

// Saved says that the store shows the last save.
func (c *Cache) Saved() {
	for i, task := range c.saving {
		c.warmAhead(c.saving, i)
		s := c.slot(task.id)
		s.saving = false
		if e := s.entry; e != nil {
			e.Task.Saved()
			if e.Task.Purging() {
				c.Changed(e)
			}
		}
		if s.dirty {
			continue
		}
		c.packIfUnneeded(s)
		if s.listed {
			c.noteWaiting(s)
		} else {
			c.pushIdle(s)
		}
	}
	c.saving = c.saving[:0]
	c.buffers.saved()
	c.scanNames(scanPagesAtOnce)
}

// warmAhead prefetches the slot of a later task of the list, and the name of a nearer one.
func (c *Cache) warmAhead(list []unsavedTask, i int) {
	const ahead = 8
	if i+2*ahead < len(list) {
		prefetch.Value(c.slot(list[i+2*ahead].id))
	}
	if i+ahead < len(list) {
		c.prefetchTask(c.slot(list[i+ahead].id))
	}
}

// UnsavedOn lists the tasks with a route that the store may not show yet.
func (c *Cache) UnsavedOn(route taskstore.Route) (tasks []ledger.Key) {
	for _, list := range [][]unsavedTask{c.dirty, c.saving} {
		for _, task := range list {
			if task.route == route {
				tasks = append(tasks, c.key(c.slot(task.id)).Clone())
			}
		}
	}
	return tasks
}
