package storage

import "io"

// Parts are all that the log and the state know of the outside. Open supplies real ones, and
// package memdisk simulated ones.
type Parts struct {
	Dir     Dir
	KV      KV
	Witness *Witness
	Lasting LastingWitness // May be nil.
	Random  func() uint64  // Users must not be able to predict it.
}

// Dir is the log's folder. A change to its names is durable only after Sync.
type Dir interface {
	List() ([]string, error)
	// Open creates the file if it is absent.
	Open(name string) (File, error)
	Rename(from, to string) error
	Remove(name string) error
	Sync() error
}

// File is a segment. A crash may keep any part of what was written since the last Sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Sync() error
}

// KV is an ordered store. A crash loses a suffix of the batches committed since the last Flush.
// Errors that stem from corruption wrap ErrDamaged.
type KV interface {
	Reader
	// ScanKeys is an ascending Scan that need not read the values.
	ScanKeys(lo, hi []byte, visit func(key []byte) bool) error
	NewBatch() KVBatch
	Snapshot() (Snapshot, error)
	Flush() error
	Close() error
	// UseHistoryFiles is State.UseHistoryFiles.
	UseHistoryFiles() error

	// Lost returns the keys that may be missing or stale because of damage that opening has cut
	// out. Every opening reports them, until ForgetLost.
	Lost() ([]KeyRange, error)
	ForgetLost() error
	// Damage lists what this opening found.
	Damage() []error
	// Scrub is State.Scrub.
	Scrub(cursor []byte, budget int64) (ScrubStep, error)
}

// Reader reads a KV. Each call sees it as it was at one instant.
type Reader interface {
	// Get returns a copy of the value, which is nil only if the key is absent.
	Get(key []byte) ([]byte, error)
	// Scan visits the keys in [lo, hi) until visit returns false.
	Scan(lo, hi []byte, backward bool, visit func(key, value []byte) bool) error
}

// Snapshot is a frozen view of a KV.
type Snapshot interface {
	Reader
	io.Closer
}

// KVBatch is a set of changes that is committed atomically, once. It copies its arguments.
type KVBatch interface {
	Put(key, value []byte)
	Delete(key []byte)
	DeleteRange(lo, hi []byte)
	Commit() error
}
