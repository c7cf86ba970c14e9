package tasks

import (
	"errors"
	"math"
	"time"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/pace"
	"intentledger/internal/server/storage"
)

// names is a Bloom filter of every task that has facts, by its routing hash. Most tasks that are not in memory
// are new. If the filter lacks one, it can begin at once, with no read of the store and no trip to a lane.
//
// The filter says nothing until it is whole. It takes each task that changes, and a background scan adds those that
// the store had when the cache was loaded. Tasks never leave the store, and whatever else changes the store
// is followed by a Load. So an old task is never taken for new. A new one that passes for old only costs a read.
type names struct {
	layers []layer // Each is larger than the last. New names go into the last.
	room   int     // for names in that one

	unscanned []byte // where the scan goes on, or nil once the filter is whole
	scanning  bool
	restUntil time.Duration
}

const (
	// A name sets six bits of one word, so a lookup costs one cache miss for each layer. With 16 bits
	// for each name, a layer mistakes 1 in 200.
	namesPerWord, bitsPerName = 4, 6
	firstLayerWords           = 512
	layerGrowth               = 4
	// The last layer takes all the memory that is left, and any number of names. So it sets fewer bits. It mistakes
	// 1 in 120 with 16 bits for each name, 1 in 6 with 4 bits, and half with 2.
	bitsInLastLayer = 3
	// A page of the scan holds the state's lane for about a millisecond.
	scanPageKeys = 4096
	// So many pages follow each change or save at most.
	scanPagesAtOnce = 48
	restAtDamage    = time.Second
)

type layer struct {
	words []uint64
	bits  int // for each name
}

func newNames() *names {
	first := layer{make([]uint64, firstLayerWords), bitsPerName}
	return &names{layers: []layer{first}, room: firstLayerWords * namesPerWord, unscanned: []byte{taskstore.TaskTag}}
}

// place mixes the hash again, since its top bits are the same throughout a partition.
func (l layer) place(hash uint64) (word *uint64, bits uint64) {
	const golden = 0x9e3779b97f4a7c15
	mixed := hash * golden
	for range l.bits {
		bits |= 1 << (mixed >> 58)
		mixed <<= 6
	}
	return &l.words[uint64(uint32(hash))*uint64(len(l.words))>>32], bits
}

func (n *names) mayHave(hash uint64) bool {
	for _, l := range n.layers {
		if word, bits := l.place(hash); *word&bits == bits {
			return true
		}
	}
	return false
}

func (n *names) add(hash uint64, mostBytes func() int) {
	if n.mayHave(hash) {
		return
	}
	if n.room--; n.room == -1 {
		n.grow(mostBytes() / 8)
	}
	word, bits := n.layers[len(n.layers)-1].place(hash)
	*word |= bits
}

// grow leaves room below 0 once there is to be no other layer.
func (n *names) grow(mostWords int) {
	left := mostWords
	for _, l := range n.layers {
		left -= len(l.words)
	}
	switch words := len(n.layers[len(n.layers)-1].words) * layerGrowth; {
	case words <= left/8:
		n.layers, n.room = append(n.layers, layer{make([]uint64, words), bitsPerName}), words*namesPerWord
	case left > 0:
		n.layers = append(n.layers, layer{make([]uint64, left), bitsInLastLayer})
	}
}

// AtHand reports whether Get can return a task without reading the store.
func (c *Cache) AtHand(key ledger.Key) bool { return c.Has(key) || c.neverStored(key) }

func (c *Cache) neverStored(key ledger.Key) bool {
	return c.names != nil && c.names.unscanned == nil && !c.names.mayHave(taskstore.RoutingHash(key.Name))
}

func (c *Cache) addName(hash uint64) {
	if c.names != nil {
		c.names.add(hash, c.owner.NameBytes)
	}
}

// scanNames reads up to so many pages, and stops early if it should rest. Each change and each save calls it, so a partition
// that nobody writes to reads no more.
func (c *Cache) scanNames(pages int) {
	n := c.names
	if n == nil || n.unscanned == nil || n.scanning || c.owner.Now() < n.restUntil {
		return
	}
	n.scanning = true
	var hashes []uint64
	var pacer *pace.Pacer
	var took time.Duration
	next := n.unscanned
	c.owner.ReadStore(func(store *storage.GroupState) {
		took = store.Timed(func() { hashes, next = readNames(store, next) })
		pacer = store.Pacer()
	}, func() {
		if c.names != n {
			return
		}
		for _, hash := range hashes {
			c.addName(hash)
		}
		n.unscanned, n.scanning = next, false
		rest := pacer.Book(pace.Names, 2*took) // To add the names takes about as long as to read them.
		if len(hashes) == 0 {
			rest = restAtDamage
		}
		if n.restUntil = c.owner.Now() + rest; pages > 1 {
			c.scanNames(pages - 1)
		}
	})
}

// readNames returns a nil next after the last task. It leaves damage to those who can mend it, and does not move on.
func readNames(store *storage.GroupState, from []byte) (hashes []uint64, next []byte) {
	defer func() {
		cause := recover()
		if err, _ := cause.(error); errors.Is(err, storage.ErrDamaged) {
			hashes, next = nil, from
		} else if cause != nil {
			panic(cause)
		}
	}()
	keys := 0
	store.ScanKeys(from, []byte{taskstore.TaskTag + 1}, func(key []byte) bool {
		hash := taskstore.RoutingHashOf(key)
		if len(hashes) == 0 || hashes[len(hashes)-1] != hash {
			hashes = append(hashes, hash)
		}
		keys++
		if keys >= scanPageKeys && hash < math.MaxUint64 {
			next = taskstore.FirstKeyOf(hash + 1) // The rest of this task's records are passed over.
		}
		return next == nil
	})
	return hashes, next
}
