// Package taskstore lays tasks out in a partition's store: the keys of their records, the chunks of their histories, the
// filter of an archive, the list for upkeep, and the tokens that lead to a task. It knows nothing of what a fact means.
package taskstore

import (
	"errors"
	"strings"

	"intentledger/internal/server/ledger/history"
)

// Key names a task.
type Key struct{ Namespace, Name string }

// Clone returns a key that keeps no task or request in memory.
func (k Key) Clone() Key {
	return Key{Namespace: strings.Clone(k.Namespace), Name: strings.Clone(k.Name)}
}

// Store reads a partition's saved records, which are ordered by key. A failure panics
// inside it. No method is called from within visit.
type Store interface {
	// Get returns nil if the key is absent. The caller owns the result.
	Get(key []byte) []byte
	// Scan visits [lo, hi) in ascending order until visit returns false. The arguments of
	// visit are valid only during the call.
	Scan(lo, hi []byte, visit func(key, value []byte) bool)
	// ScanBack is Scan in descending order.
	ScanBack(lo, hi []byte, visit func(key, value []byte) bool)
}

// Writer collects records that reach the Store atomically. It copies its arguments.
type Writer interface {
	Put(key, value []byte)
	// PutLasting is Put for a value in parts whose bytes never change, and so need no copy yet.
	PutLasting(key []byte, parts [][]byte)
	Delete(key []byte)
	// Erase deletes the records in [lo, hi), but for those that this Writer puts. In time their
	// bytes leave the store's files too.
	Erase(lo, hi []byte)
}

// A KeyedStore can also go through its keys without reading their values.
type KeyedStore interface {
	Store
	ScanKeys(lo, hi []byte, visit func(key []byte) bool)
}

// CatchCorruption turns a panic with ErrCorrupt into an error.
func CatchCorruption(do func() error) (err error) {
	defer func() {
		cause := recover()
		if cause == nil {
			return
		}
		err, _ = cause.(error)
		if !errors.Is(err, history.ErrCorrupt) {
			panic(cause)
		}
	}()
	return do()
}
