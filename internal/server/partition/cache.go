package partition

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"
	"unsafe"

	"intentledger/internal/server/chain"
	"intentledger/internal/server/ledger"
)

// cache holds the tasks that are in memory. A task is busy while it is live or has changes
// that the store does not show yet. Others are idle, and dropped oldest first.
//
// The store lists the live tasks under keys of their own, so that a replica can load them
// and be ready to lead without reading the rest:
//
//	'l' | uvarint length of namespace | namespace | task  ->  empty
type cache struct {
	env *ledger.Env
	index
	namespace string // of the last task to come in, which the next most likely shares
	busy      chain.List[entry, *entry]
	idle      chain.List[entry, *entry]
	idleBytes int
	idleTasks int
	dirty     []*entry
	saving    []*entry
	// These are parallel to dirty and saving, and can be searched without touching the tasks.
	dirtyRoutes, savingRoutes []ledger.Route

	mostBusy int // tasks at once, fading
	fadesAt  time.Duration
}

type entry struct {
	chain.Link[entry]
	task      ledger.Task
	name      [32]byte // holds the task's, if that fits
	sameHash  *entry
	lease     *lease // of one of its attempts; see leadership.findLease
	idleBytes int    // its part of the cache's, or 0 while it is busy
	// On a leader: how many of its changes are not committed, and where the history ends without them.
	uncommitted  int
	committedEnd uint64
	dirty        bool
	listed       bool // as live, in the store
	relist       bool // mending may have left it wrongly listed for upkeep
	stirred      bool // the leader has yet to look at its parked requests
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
	*c = cache{env: c.env, index: index{byHash: map[uint64]*entry{}}}
	var live []ledger.Key
	c.env.Store.Scan([]byte{livePrefix}, []byte{livePrefix + 1}, func(key, _ []byte) bool {
		live = append(live, parseLiveKey(key))
		return true
	})
	for _, key := range live {
		c.openLive(key)
	}
}

// forget reads again the tasks that differ from the store, whose index of live tasks says which
// of them must stay in memory.
func (c *cache) forget() {
	unsaved := slices.Concat(c.saving, c.dirty)
	c.saving, c.dirty, c.savingRoutes, c.dirtyRoutes = nil, nil, nil, nil
	for _, old := range unsaved {
		key := old.task.Key()
		if c.find(key) != old {
			continue // It was in both lists.
		}
		c.busy.Remove(old)
		c.remove(old)
		if c.env.Store.Get(liveKey(key)) != nil {
			c.openLive(key)
		}
	}
}

func (c *cache) openLive(key ledger.Key) {
	e := c.open(key, false)
	e.listed = true
	c.busy.Push(e)
}

// open copies the key.
func (c *cache) open(key ledger.Key, unstored bool) *entry {
	if key.Namespace != c.namespace {
		c.namespace = strings.Clone(key.Namespace)
	}
	e := &entry{}
	name := append(e.name[:0], key.Name...)
	e.task.Init(c.env, ledger.Key{Namespace: c.namespace, Name: unsafe.String(unsafe.SliceData(name), len(name))})
	if e.task.Keeper = e; !unstored {
		e.task.Load()
	}
	c.add(e)
	return e
}

func (c *cache) get(key ledger.Key) *entry { return c.fetch(key, false) }

// fetch does not read the store for a task that is known not to be stored.
func (c *cache) fetch(key ledger.Key, unstored bool) *entry {
	e := c.find(key)
	switch {
	case e == nil:
		e = c.open(key, unstored)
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
	c.idleTasks++
	c.idle.Push(e)
}

func (c *cache) rouse(e *entry) {
	c.idleBytes -= e.idleBytes
	e.idleBytes = 0
	c.idleTasks--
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
		c.dirtyRoutes = append(c.dirtyRoutes, ledger.RouteOf(e.task.Key().Name))
	}
}

func (c *cache) save(w ledger.Writer) {
	c.saving, c.dirty = c.dirty, c.saving
	c.savingRoutes, c.dirtyRoutes = c.dirtyRoutes, c.savingRoutes[:0]
	for i, e := range c.saving {
		c.warmAhead(i)
		e.dirty = false
		e.task.Save(w)
		if e.relist {
			e.task.Relist(w)
			e.relist = false
		}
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
	for i, e := range c.saving {
		c.warmAhead(i)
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

func (c *cache) warmAhead(i int) {
	if i%warmAtOnce == 0 {
		for _, e := range c.saving[i:min(i+warmAtOnce, len(c.saving))] {
			c.sum += ledger.Touch(e)
		}
	}
}

// fewerBusy counts how many fewer tasks are busy than have been in about the last minute.
func (c *cache) fewerBusy(now time.Duration) int {
	busy := len(c.byHash) - c.idleTasks
	if now >= c.fadesAt {
		c.mostBusy, c.fadesAt = c.mostBusy*63/64, now+time.Second
	}
	c.mostBusy = max(c.mostBusy, busy)
	return max(c.mostBusy-busy, 0)
}

func (c *cache) evict(limit int) {
	for c.idleBytes > limit {
		e := c.idle.First()
		c.rouse(e)
		c.remove(e)
	}
}
