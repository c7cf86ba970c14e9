package partition

import (
	"bytes"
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
	// A save goes on in steps, while tasks change. See beginSave.
	saves     uint64        // how many have begun
	batch     ledger.Writer // of the one under way, or nil
	savedUpTo int           // in saving
	// What loadStep has yet to do:
	forgotten []ledger.Key // tasks that may be live
	unopened  []ledger.Key // tasks that are
	unlisted  []byte       // where the scan of the live tasks goes on, or nil
	// opened, which may be nil, hears of each task that comes into memory.
	opened func(ledger.Key)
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
	replayedIn   uint64 // the last leadership that was told of it
	dirty        bool
	dirtyAfter   uint64 // how many saves had begun when it became so
	listed       bool   // as live, in the store
	relist       bool   // mending may have left it wrongly listed for upkeep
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

// load empties the cache, which must not be used again until loadStep is done.
func (c *cache) load() {
	*c = cache{env: c.env, index: index{byHash: map[uint64]*entry{}}, unlisted: []byte{livePrefix}}
}

// forget drops the tasks that differ from the store. The cache must not be used again until
// loadStep is done.
func (c *cache) forget() {
	unsaved := slices.Concat(c.saving, c.dirty)
	c.saving, c.dirty, c.savingRoutes, c.dirtyRoutes, c.batch = nil, nil, nil, nil, nil
	for _, old := range unsaved {
		key := old.task.Key()
		if c.find(key) != old {
			continue // It was in both lists.
		}
		c.busy.Remove(old)
		c.remove(old)
		c.forgotten = append(c.forgotten, key)
	}
}

// loadStep opens one task that the store lists as live, or reads a page of that list.
func (c *cache) loadStep() (done bool) {
	switch {
	case len(c.forgotten) > 0:
		key := c.forgotten[0]
		c.forgotten = c.forgotten[1:]
		if c.env.Store.Get(liveKey(key)) != nil {
			c.openLive(key)
		}
	case len(c.unopened) > 0:
		c.openLive(c.unopened[0])
		c.unopened = c.unopened[1:]
	case c.unlisted != nil:
		c.listLive()
	default:
		c.forgotten, c.unopened = nil, nil
		return true
	}
	return false
}

const livePerPage = 512

func (c *cache) listLive() {
	from := c.unlisted
	c.unlisted = nil
	c.env.Store.Scan(from, []byte{livePrefix + 1}, func(key, _ []byte) bool {
		if len(c.unopened) == livePerPage {
			c.unlisted = bytes.Clone(key)
			return false
		}
		c.unopened = append(c.unopened, parseLiveKey(key))
		return true
	})
}

func (c *cache) openLive(key ledger.Key) {
	e := c.open(key, false)
	e.listed = true
	c.busy.Push(e)
}

func (c *cache) open(key ledger.Key, unstored bool) *entry {
	e := newEntry(c.env, c.sharingNamespace(key))
	if !unstored {
		e.task.Load()
	}
	c.add(e)
	if c.opened != nil {
		c.opened(key)
	}
	return e
}

// sharingNamespace returns the key with a namespace that keeps no request in memory.
func (c *cache) sharingNamespace(key ledger.Key) ledger.Key {
	if key.Namespace != c.namespace {
		c.namespace = strings.Clone(key.Namespace)
	}
	return ledger.Key{Namespace: c.namespace, Name: key.Name}
}

// newEntry returns an empty task. It copies the task's name, but not its namespace.
func newEntry(env *ledger.Env, key ledger.Key) *entry {
	e := &entry{}
	name := append(e.name[:0], key.Name...)
	e.task.Init(env, ledger.Key{Namespace: key.Namespace, Name: unsafe.String(unsafe.SliceData(name), len(name))})
	e.task.Keeper = e
	return e
}

func (c *cache) get(key ledger.Key) *entry { return c.fetch(key, false) }

// fetch does not read the store for a task that is known not to be stored.
func (c *cache) fetch(key ledger.Key, unstored bool) *entry {
	e := c.find(key)
	switch {
	case e == nil:
		e = c.open(key, unstored)
		c.pushIdle(e)
	case e.idleBytes > 0:
		c.removeIdle(e)
		c.pushIdle(e)
	}
	return e
}

func (c *cache) pushIdle(e *entry) {
	e.idleBytes = entryBytes + e.task.Footprint()
	c.idleBytes += e.idleBytes
	c.idleTasks++
	c.idle.Push(e)
}

func (c *cache) removeIdle(e *entry) {
	c.idleBytes -= e.idleBytes
	e.idleBytes = 0
	c.idleTasks--
	c.idle.Remove(e)
}

func (c *cache) changed(e *entry) {
	if e.idleBytes > 0 {
		c.removeIdle(e)
		c.busy.Push(e)
	}
	if !e.dirty {
		e.dirty, e.dirtyAfter = true, c.saves
		c.dirty = append(c.dirty, e)
		c.dirtyRoutes = append(c.dirtyRoutes, ledger.RouteOf(e.task.Key().Name))
	}
}

// beginSave starts to write the dirty tasks as they are now. saveStep does the writing, so whoever
// is about to change a task must call beforeChange.
func (c *cache) beginSave(w ledger.Writer) {
	c.saving, c.dirty = c.dirty, c.saving
	c.savingRoutes, c.dirtyRoutes = c.dirtyRoutes, c.savingRoutes[:0]
	c.batch, c.savedUpTo = w, 0
	c.saves++
}

func (c *cache) saveStep() (done bool) {
	if c.savedUpTo < len(c.saving) {
		c.warmAhead(c.savedUpTo)
		c.saveIfOwed(c.saving[c.savedUpTo])
		c.savedUpTo++
	}
	done = c.savedUpTo == len(c.saving)
	if done {
		c.batch = nil
	}
	return done
}

// beforeChange keeps a change out of the save under way, which must show one index of the log.
func (c *cache) beforeChange(e *entry) { c.saveIfOwed(e) }

func (c *cache) saveIfOwed(e *entry) {
	owed := e.dirty && e.dirtyAfter < c.saves
	if !owed {
		return
	}
	e.dirty = false
	e.task.Save(c.batch)
	if e.relist {
		e.task.Relist(c.batch)
		e.relist = false
	}
	live := e.task.Live()
	switch {
	case live && !e.listed:
		c.batch.Put(liveKey(e.task.Key()), nil)
	case !live && e.listed:
		c.batch.Delete(liveKey(e.task.Key()))
	}
	e.listed = live
}

func (c *cache) saved() {
	for i, e := range c.saving {
		c.warmAhead(i)
		e.task.Saved()
		if e.task.Purging() {
			c.changed(e)
		}
		if !e.dirty && !e.listed {
			c.busy.Remove(e)
			c.pushIdle(e)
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

// maxSpared ends an eviction that finds only tasks in demand.
const maxSpared = 64

// evict spares the tasks that requests wait for, which would only be read again on the loop.
func (c *cache) evict(limit int, inDemand func(ledger.Key) bool) {
	for spared := 0; c.idleBytes > limit && spared < min(maxSpared, c.idleTasks); {
		e := c.idle.First()
		c.removeIdle(e)
		if inDemand(e.task.Key()) {
			c.pushIdle(e)
			spared++
		} else {
			c.remove(e)
		}
	}
}
