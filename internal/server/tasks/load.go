package tasks

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"log/slog"
	"slices"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
)

// The store lists the live tasks under keys of their own, so that a replica can load them
// and be ready to lead without reading the rest:
//
//	'l' | uvarint length of namespace | namespace | task  ->  empty
const livePrefix = 'l'

func appendLiveKey(key []byte, task ledger.Key) []byte {
	key = binary.AppendUvarint(append(key, livePrefix), uint64(len(task.Namespace)))
	return append(append(key, task.Namespace...), task.Name...)
}

func parseLiveKey(key []byte) ledger.Key {
	length, n := binary.Uvarint(key[1:])
	names := string(key[1+n:])
	return ledger.Key{Namespace: names[:length], Name: names[length:]}
}

// loading is what LoadStep has yet to do.
//
// After a power cut each live task costs several reads of a cold disk. So a Loader's readers go through
// the tasks from the first, while LoadStep opens them from the last. It thus never waits for a reader, and a
// task that one of those has read costs it nothing.
type loading struct {
	forgotten [][]byte   // the live keys of tasks that may be live
	unlisted  []byte     // where the scan of the live tasks goes on, or nil
	unopened  []liveTask // tasks that are live
	offered   int        // how many of those the Loader has been given
}

type liveTask struct {
	hash uint64 // by which the store orders its tasks
	key  ledger.Key
}

// Load empties the cache, which must not be used again until LoadStep is done.
func (c *Cache) Load() {
	*c = *New(c.Env, c.owner)
	c.unlisted, c.names = []byte{livePrefix}, newNames()
}

// Forget drops the tasks that differ from the store. The cache must not be used again until
// LoadStep is done.
func (c *Cache) Forget() {
	unsaved := slices.Concat(c.saving, c.dirty)
	c.saving, c.dirty, c.batch, c.offered = nil, nil, nil, 0
	for _, task := range unsaved {
		if s := c.slot(task.id); !s.free() { // It may be in both lists.
			c.forgotten = append(c.forgotten, appendLiveKey(nil, c.key(s)))
			c.drop(s)
		}
	}
	c.buffers.saved() // The batch is written, or never will be.
}

// NewLiveLoader returns the Loader for LoadStep. It must be closed once that is done.
func (c *Cache) NewLiveLoader(host Host, log *slog.Logger) *Loader {
	return NewLoader(c, host, log, NoEviction, func(key ledger.Key) {
		if s := c.lookUp(key); s != nil {
			c.keepLive(s)
		}
	})
}

// LoadStep does a little of a Load or a Forget: it lists some live tasks, gives some to the loader, or opens one.
func (c *Cache) LoadStep(loader *Loader) (done bool) {
	switch {
	case len(c.forgotten) > 0:
		key := c.forgotten[0]
		c.forgotten = c.forgotten[1:]
		if c.Env.Store.Get(key) != nil {
			c.noteLive(key)
		}
	case c.unlisted != nil:
		c.listLive()
	case c.offered < len(c.unopened):
		c.offerLive(loader)
	case len(c.unopened) > 0:
		c.openLastLive()
	default:
		c.loading = loading{}
		c.scanNames(1)
		return true
	}
	return false
}

// LivePerPage is how many live tasks one step lists, or gives to the loader.
const LivePerPage = 512

func (c *Cache) listLive() {
	from, end := c.unlisted, len(c.unopened)+LivePerPage
	c.unlisted = nil
	c.Env.Store.Scan(from, []byte{livePrefix + 1}, func(key, _ []byte) bool {
		if len(c.unopened) == end {
			c.unlisted = bytes.Clone(key)
			return false
		}
		c.noteLive(key)
		return true
	})
}

func (c *Cache) noteLive(liveKey []byte) {
	key := parseLiveKey(liveKey)
	c.unopened = append(c.unopened, liveTask{taskstore.RoutingHash(key.Name), key})
}

// offerLive has the tasks read in the store's order. Neighbours share their blocks, and the system reads ahead.
func (c *Cache) offerLive(loader *Loader) {
	if c.offered == 0 {
		slices.SortFunc(c.unopened, func(a, b liveTask) int { return cmp.Compare(a.hash, b.hash) })
	}
	page := c.unopened[c.offered:min(c.offered+LivePerPage, len(c.unopened))]
	for _, task := range page {
		if !c.Has(task.key) {
			loader.Want(task.key, ForLater)
		}
	}
	c.offered += len(page)
}

func (c *Cache) openLastLive() {
	last := len(c.unopened) - 1
	key := c.unopened[last].key
	s := c.lookUp(key)
	if s == nil {
		s = c.open(key, false)
	}
	c.keepLive(s)
	c.unopened = c.unopened[:last]
}

// keepLive takes a task that the store lists as live. It may be called twice for one.
func (c *Cache) keepLive(s *slot) {
	if s.shelved() {
		return
	}
	if s.idleBytes > 0 {
		c.removeIdle(s)
	}
	s.listed = true
	c.packIfUnneeded(s)
	c.noteWaiting(s)
}
