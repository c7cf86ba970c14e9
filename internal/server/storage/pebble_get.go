package storage

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// A finder looks keys up through an iterator, because Pebble's own Get ignores the Bloom filters of
// the last level, where most keys are. Opening the iterator's tables costs more than the lookup, so
// it keeps one until the store changes.
type finder struct {
	reader pebble.Reader

	mu      sync.Mutex // Never held across I/O.
	spare   *pebble.Iterator
	changes uint64
}

func (f *finder) get(key []byte) (value []byte, err error) {
	f.mu.Lock()
	it, changes := f.spare, f.changes
	f.spare = nil
	f.mu.Unlock()
	if it == nil {
		if it, err = f.reader.NewIter(&pebble.IterOptions{UseL6Filters: true}); err != nil {
			return nil, classify(err)
		}
	}
	if it.SeekPrefixGE(key) {
		if value, err = it.ValueAndErr(); err == nil {
			value = append([]byte{}, value...)
		}
	}
	f.mu.Lock()
	keep := err == nil && it.Error() == nil && f.spare == nil && f.changes == changes
	if keep {
		f.spare = it
	}
	f.mu.Unlock()
	if keep {
		return value, nil
	}
	return value, closeIterator(it, err)
}

// outdate must follow each change, before anyone is told of it.
func (f *finder) outdate() error {
	f.mu.Lock()
	it := f.spare
	f.spare, f.changes = nil, f.changes+1
	f.mu.Unlock()
	if it == nil {
		return nil
	}
	return closeIterator(it, nil)
}
