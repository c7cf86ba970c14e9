package tasks

import "intentledger/internal/server/ledger"

// A live task with no attempt only waits: for a check, a cancellation, a day of rechecks or a person. There may be
// any number of those. So beyond a limit, the ones that were used longest ago are shelved: the cache keeps only their
// names, and reads one back from the store when it is asked for. journal/shelved-tasks.md has the reasons.

// mostShelvedBytes of history are read back on the loop in about a millisecond. A longer task keeps its folded state,
// which does not grow with its payloads, and gives up only its history.
const mostShelvedBytes = 1 << 20

// waitingPerIdle is how many times the memory of the idle tasks the waiting ones may take, unless memory is short.
const waitingPerIdle = 3

// shelved holds for no packed task, since one with no history is not live.
func (s *slot) shelved() bool { return s.entry == nil && s.live && s.end == s.nameEnd }

// ShelvedFence is at least the last fence of every shelved task.
func (c *Cache) ShelvedFence() uint64 { return c.shelvedFence }

// noteWaiting takes a task that the store lists as live, and shows as it is. Nobody knows yet if a packed one has attempts.
func (c *Cache) noteWaiting(s *slot) {
	if s.live && (s.entry == nil || s.entry.Task.Attempts() == 0) {
		c.pushIdle(s)
	}
}

// ReadBack counts the bytes that have been read from the shelf, on the loop.
func (c *Cache) ReadBack() uint64 { return c.readBack }

// stillWaits holds for a task that has had a check or a note since it was saved, and no attempt. Its save is not put off: a
// backlog brings thousands of those off the shelf in each second, and only a saved one can go back.
func (s *slot) stillWaits() bool { return s.listed && s.entry != nil && s.entry.Task.Attempts() == 0 }

// mostShelvedAtOnce bounds one eviction to a millisecond or two.
const mostShelvedAtOnce = 256

// Shelve brings the waiting tasks towards their limit, which follows from that of the idle ones.
func (c *Cache) Shelve(idleLimit int, inDemand func(ledger.Key) bool) {
	times := waitingPerIdle
	if c.owner.MemoryShort() {
		times = 1
	}
	for range min(c.waiting.tasks, mostShelvedAtOnce) {
		if c.waiting.bytes/times <= idleLimit {
			return
		}
		s := c.slot(c.waiting.oldest)
		c.removeIdle(s)
		switch task := c.peek(s, c.key(s)); {
		case task.Attempts() > 0: // It stays busy until its next save.
		case inDemand(task.Key()):
			c.pushIdle(s)
		case task.End() > mostShelvedBytes: // So does this.
			task.DropHistory()
		default:
			c.shelve(s, task)
		}
	}
}

func (c *Cache) shelve(s *slot, task *ledger.Task) {
	c.shelvedFence = max(c.shelvedFence, task.LastFence())
	key := task.Key().Clone()
	c.release(s)
	c.startPacked(s, key, 0)
}

func (c *Cache) unshelve(s *slot) {
	e := newEntry(c.Env, c.sharingNamespace(c.key(s)))
	e.Task.Load()
	c.readBack += e.Task.End()
	c.release(s)
	s.entry, e.slot = e, s
	c.pushIdle(s)
	if s.takeover != c.takeover.count { // Even if it is not small: NextBig passes over shelved tasks.
		c.introduce(s)
	}
}
