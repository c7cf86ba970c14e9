package partition

import (
	"encoding/binary"
	"strings"

	"intentledger/internal/chain"
	"intentledger/internal/ledger"
)

// cache holds the tasks that are in memory. A task is busy while it is live or has changes
// that the store does not show yet. Others are idle, and dropped oldest first.
//
// The store lists the live tasks under keys of their own, so that a replica can load them
// and be ready to lead without reading the rest:
//
//	'l' | uvarint length of namespace | namespace | task  ->  empty
type cache struct {
	env       *ledger.Env
	entries   map[ledger.Key]*entry
	namespace string // of the last task to come in, which the next most likely shares
	busy      chain.List[entry, *entry]
	idle      chain.List[entry, *entry]
	idleBytes int
	dirty     []*entry
	saving    []*entry
}

type entry struct {
	chain.Link[entry]
	task      *ledger.Task
	lease     *lease // of one of its attempts; see leadership.findLease
	idleBytes int    // its part of the cache's, or 0 while it is busy
	dirty     bool
	listed    bool // as live, in the store
	stirred   bool // the leader has yet to look at its parked requests
}

const (
	livePrefix = 'l'
	// entryBytes is what the cache itself spends on a task.
	entryBytes = 128
)

func liveKey(task ledger.Key) []byte {
	key := binary.AppendUvarint([]byte{livePrefix}, uint64(len(task.Namespace)))
	return append(append(key, task.Namespace...), task.Name...)
}

func parseLiveKey(key []byte) ledger.Key {
	length, n := binary.Uvarint(key[1:])
	names := string(key[1+n:])
	return ledger.Key{Namespace: names[:length], Name: names[length:]}
}

func (c *cache) load() {
	*c = cache{env: c.env, entries: map[ledger.Key]*entry{}}
	var live []ledger.Key
	c.env.Store.Scan([]byte{livePrefix}, []byte{livePrefix + 1}, func(key, _ []byte) bool {
		live = append(live, parseLiveKey(key))
		return true
	})
	for _, key := range live {
		e := c.add(ledger.Open(c.env, key))
		e.listed = true
		c.busy.Push(e)
	}
}

func (c *cache) add(task *ledger.Task) *entry {
	e := &entry{task: task}
	task.Keeper, c.entries[task.Key()] = e, e
	return e
}

func (c *cache) get(key ledger.Key) *entry { return c.fetch(key, false) }

// fetch does not read the store for a task that is known not to be stored.
func (c *cache) fetch(key ledger.Key, unstored bool) *entry {
	e := c.entries[key]
	switch {
	case e == nil:
		if key.Namespace != c.namespace {
			c.namespace = strings.Clone(key.Namespace)
		}
		key = ledger.Key{Namespace: c.namespace, Name: strings.Clone(key.Name)}
		open := ledger.Open
		if unstored {
			open = ledger.New
		}
		e = c.add(open(c.env, key))
		c.rest(e)
	case e.idleBytes > 0:
		c.rouse(e)
		c.rest(e)
	}
	return e
}

func (c *cache) rest(e *entry) {
	e.idleBytes = entryBytes + e.task.Footprint()
	c.idleBytes += e.idleBytes
	c.idle.Push(e)
}

func (c *cache) rouse(e *entry) {
	c.idleBytes -= e.idleBytes
	e.idleBytes = 0
	c.idle.Remove(e)
}

func (c *cache) changed(e *entry) {
	if e.idleBytes > 0 {
		c.rouse(e)
		c.busy.Push(e)
	}
	if !e.dirty {
		e.dirty = true
		c.dirty = append(c.dirty, e)
	}
}

func (c *cache) save(w ledger.Writer) {
	c.saving, c.dirty = c.dirty, c.saving
	for _, e := range c.saving {
		e.dirty = false
		e.task.Save(w)
		switch live := e.task.Live(); {
		case live && !e.listed:
			w.Put(liveKey(e.task.Key()), nil)
		case !live && e.listed:
			w.Delete(liveKey(e.task.Key()))
		}
		e.listed = e.task.Live()
	}
}

func (c *cache) saved() {
	for _, e := range c.saving {
		if e.task.Saved(); e.task.Purging() {
			c.changed(e)
		}
		if !e.dirty && !e.listed {
			c.busy.Remove(e)
			c.rest(e)
		}
	}
	clear(c.saving)
	c.saving = c.saving[:0]
}

func (c *cache) evict(limit int) {
	for c.idleBytes > limit {
		e := c.idle.First()
		c.rouse(e)
		delete(c.entries, e.task.Key())
	}
}
