package storage

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// A finder looks keys up through an iterator, because Pebble's own Get ignores the Bloom filters of
// the last level, where most keys are. Opening an iterator's tables costs more than the lookup, so
// it keeps its iterators until the store changes: as many as there have been lookups at once.
type finder struct {
	reader pebble.Reader
	// A filter that is not in the cache is read whole, which costs fifty times as much as the block that it might spare.
	skipsLastFilters atomic.Bool

	mu      sync.Mutex // Never held across I/O.
	spares  []*pebble.Iterator
	changes uint64
}

func (f *finder) get(key []byte) (value []byte, err error) {
	it, changes := f.takeSpare()
	if it == nil {
		if it, err = f.reader.NewIter(&pebble.IterOptions{UseL6Filters: !f.skipsLastFilters.Load()}); err != nil {
			return nil, classify(err)
		}
	}
	if it.SeekPrefixGE(key) {
		if value, err = it.ValueAndErr(); err == nil {
			value = append([]byte{}, value...)
		}
	}
	if err == nil && it.Error() == nil && f.keep(it, changes) {
		return value, nil
	}
	return value, closeIterator(it, err)
}

// takeSpare returns nil if there is none, and how often the store has changed.
func (f *finder) takeSpare() (it *pebble.Iterator, changes uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if last := len(f.spares) - 1; last >= 0 {
		it, f.spares = f.spares[last], f.spares[:last]
	}
	return it, f.changes
}

// keep refuses an iterator that may not show the latest change.
func (f *finder) keep(it *pebble.Iterator, changes uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	current := f.changes == changes
	if current {
		f.spares = append(f.spares, it)
	}
	return current
}

// outdate must follow each change, before anyone is told of it.
func (f *finder) outdate() (err error) {
	f.mu.Lock()
	outdated := f.spares
	f.spares, f.changes = nil, f.changes+1
	f.mu.Unlock()
	for _, it := range outdated {
		err = closeIterator(it, err)
	}
	return err
}
