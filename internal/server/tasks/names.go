package tasks

import (
	"errors"
	"math"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/storage"
)

// names is a Bloom filter of every task that has facts, by its routing hash. Most tasks that are not in memory
// are new. If the filter lacks one, it can begin at once, with no read of the store and no trip to a lane.
//
// The filter says nothing until it is whole. It takes each task that changes, and a background scan adds those that
// the store had when the cache was loaded. Tasks never leave the store, and whatever else changes the store
// is followed by a Load. So an old task is never taken for new. A new one that passes for old only costs a read.
type names struct {
	layers [][]uint64 // Each is larger than the last. New names go into the last.
	room   int        // for names in that one

	unscanned []byte // where the scan goes on, or nil once the filter is whole
	scanning  bool
}

const (
	// A name sets six bits of one word, so a lookup costs one cache miss for each layer. With 16 bits
	// for each name, a layer mistakes 1 in 200.
	namesPerWord, bitsPerName = 4, 6
	firstLayerWords           = 512
	layerGrowth               = 4
	// A filter that may not grow is overfilled this many times, and then mistakes about a third. After that it is given up.
	mostOverfill = 4
	// A page of the scan holds the state's lane for about a millisecond.
	scanPageKeys = 4096
)

func newNames() *names {
	return &names{layers: [][]uint64{make([]uint64, firstLayerWords)}, room: firstLayerWords * namesPerWord, unscanned: []byte{ledger.TaskTag}}
}

// place mixes the hash again, since its top bits are the same throughout a partition.
func place(layer []uint64, hash uint64) (word *uint64, bits uint64) {
	const golden = 0x9e3779b97f4a7c15
	mixed := hash * golden
	for range bitsPerName {
		bits |= 1 << (mixed >> 58)
		mixed <<= 6
	}
	return &layer[hash&uint64(len(layer)-1)], bits
}

func (n *names) mayHave(hash uint64) bool {
	for _, layer := range n.layers {
		if word, bits := place(layer, hash); *word&bits == bits {
			return true
		}
	}
	return false
}

// add returns false if the filter is too full to be of use.
func (n *names) add(hash uint64, mostLayerBytes func() int) bool {
	if n.mayHave(hash) {
		return true
	}
	last := n.layers[len(n.layers)-1]
	if words := len(last) * layerGrowth; n.room <= 0 && 8*words <= mostLayerBytes() {
		last = make([]uint64, words)
		n.layers, n.room = append(n.layers, last), words*namesPerWord
	}
	word, bits := place(last, hash)
	*word |= bits
	n.room--
	return -n.room < (mostOverfill-1)*len(last)*namesPerWord
}

// AtHand reports whether Get can return a task without reading the store.
func (c *Cache) AtHand(key ledger.Key) bool { return c.Has(key) || c.neverStored(key) }

func (c *Cache) neverStored(key ledger.Key) bool {
	return c.names != nil && c.names.unscanned == nil && !c.names.mayHave(ledger.RoutingHash(key.Name))
}

func (c *Cache) addName(hash uint64) {
	if c.names != nil && !c.names.add(hash, c.owner.NameBytes) {
		c.names = nil
	}
}

// scanNames reads the next page. Each save calls it, so a partition that nobody writes to reads no more than one.
func (c *Cache) scanNames() {
	n := c.names
	if n == nil || n.unscanned == nil || n.scanning {
		return
	}
	n.scanning = true
	var hashes []uint64
	next := n.unscanned
	c.owner.ReadStore(func(store *storage.GroupState) { hashes, next = readNames(store, next) }, func() {
		if c.names != n {
			return
		}
		for _, hash := range hashes {
			c.addName(hash)
		}
		n.unscanned, n.scanning = next, false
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
	store.ScanKeys(from, []byte{ledger.TaskTag + 1}, func(key []byte) bool {
		hash := ledger.RoutingHashOf(key)
		if len(hashes) == 0 || hashes[len(hashes)-1] != hash {
			hashes = append(hashes, hash)
		}
		keys++
		if keys >= scanPageKeys && hash < math.MaxUint64 {
			next = ledger.FirstKeyOf(hash + 1) // The rest of this task's records are passed over.
		}
		return next == nil
	})
	return hashes, next
}
