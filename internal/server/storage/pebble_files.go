package storage

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble v2.1 panics, also on goroutines of its own, when a blob file that it needs is missing, has
// a bad footer, or has a bad block that a rewrite reads. A node would then crash at every start,
// and never be repaired. The checks here find such a file first.

const (
	blobSuffix      = ".blob"
	tableSuffix     = ".sst"
	optionsPrefix   = "OPTIONS-"
	pebbleLogSuffix = ".log"

	compactionWrites vfs.DiskWriteCategory = "pebble-compaction"
)

// guardedFS keeps from Pebble the errors that it would answer with a panic.
type guardedFS struct {
	vfs.FS
	pacer   *pacer
	failed  context.Context // The store's.
	halted  <-chan struct{}
	halt    func(error)
	suspect func(name string, damage error) error
	// beforeFlush makes durable what the flushed keys point to. It may be nil.
	beforeFlush      func() error
	flushIsNew       atomic.Bool // It has created no file yet.
	opening, closing atomic.Bool

	mu        sync.Mutex // Held while the file below is checked.
	rewriting string     // A blob file that Pebble is about to rewrite, until it is found intact.
}

// Open reads a blob file's footer before Pebble does.
func (fs *guardedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	switch {
	case strings.HasPrefix(filepath.Base(path), optionsPrefix):
		// It has no checksum, and only repeats the options that are compiled in. Pebble reads it to
		// compare them, and then writes a new one.
		return vfs.NewMemFile(nil), nil
	case strings.HasSuffix(path, pebbleLogSuffix):
		// Pebble's write-ahead log is off, so this holds only an end mark. A bad sector in it must stop nothing.
		return vfs.NewMemFile(nil), nil
	case isBlob(path):
		file, _, err := openBlob(fs.FS, path, options...)
		return file, fs.disguise(path, err)
	}
	return fs.FS.Open(path, options...)
}

func openBlob(fs vfs.FS, path string, options ...vfs.OpenOption) (vfs.File, *blob.FileReader, error) {
	file, err := fs.Open(path, options...)
	if err != nil {
		return nil, nil, err
	}
	var reader *blob.FileReader
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		reader, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	if err != nil {
		_ = file.Close() // It was only read.
		return nil, nil, err
	}
	return file, reader, nil
}

// disguise turns corruption into an ErrDamaged in which Pebble cannot recognize it.
func (fs *guardedFS) disguise(path string, err error) error {
	if errors.Is(classify(err), ErrDamaged) {
		return fs.suspect(filepath.Base(path), damaged("%s: %s", path, err.Error()))
	}
	return err
}

func (fs *guardedFS) setRewriting(name string) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.rewriting = name
}

// Create is where a rewrite's input is checked: the rewrite creates its output before it reads,
// and holds none of Pebble's locks by then.
func (fs *guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if isTable(name) || isBlob(name) {
		select {
		case <-fs.halted:
			select {} // Nobody can close the store now, and Pebble would answer an error by trying again at once, for ever.
		default:
		}
	}
	// Pebble's Open starts a compaction that is due, and then waits for it, which can take minutes. It is started again afterwards.
	if category == compactionWrites && isTable(name) && fs.opening.Load() {
		return nil, pebble.ErrCancelledCompaction
	}
	if category == flushCategory && fs.beforeFlush != nil && fs.flushIsNew.Load() {
		if err := fs.beforeFlush(); err != nil {
			return nil, err
		}
		fs.flushIsNew.Store(false)
	}
	if isBlob(name) {
		fs.mu.Lock()
		defer fs.mu.Unlock()
		if fs.rewriting != "" {
			// A check that fails is slow, and repeating it would keep a damaged store open for longer than Close waits.
			if err := fs.failed.Err(); err != nil {
				return nil, err
			}
			if err := fs.checkBlocks(fs.rewriting); err != nil {
				return nil, err
			}
			fs.rewriting = ""
		}
	}
	file, err := fs.FS.Create(name, category)
	if err != nil || !isBlob(name) && !isTable(name) {
		return file, err
	}
	if isBlob(name) { // Pebble panics if it cannot finish one.
		file = haltingFile{file, fs.halt}
	} else if category == compactionWrites {
		file = compactedTable{file, fs}
	}
	return fs.pacer.paced(file, category == flushCategory), nil
}

func (fs *guardedFS) checkBlocks(path string) error {
	file, reader, err := openBlob(fs.FS, path)
	if err != nil {
		return fs.disguise(path, err)
	}
	defer file.Close()
	return fs.disguise(path, verifyBlobBlocks(reader))
}

// OpenDir returns a directory whose failed sync halts the store.
func (fs *guardedFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return haltingFile{dir, fs.halt}, nil
}

// compactedTable refuses writes once the store has failed, or is closing. That is the only way to end a compaction,
// which could otherwise keep the store open for minutes.
type compactedTable struct {
	vfs.File
	fs *guardedFS
}

func (f compactedTable) Write(p []byte) (int, error) {
	if err := f.fs.failed.Err(); err != nil {
		return 0, err
	}
	if f.fs.closing.Load() {
		return 0, errClosing
	}
	return f.File.Write(p)
}

// haltingFile halts the store instead of returning the error of a write.
type haltingFile struct {
	vfs.File
	halt func(error)
}

func (f haltingFile) must(err error) error {
	if err != nil {
		f.halt(err)
	}
	return nil
}

func (f haltingFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	return n, f.must(err)
}

func (f haltingFile) SyncTo(length int64) (bool, error) {
	full, err := f.File.SyncTo(length)
	return full, f.must(err)
}

func (f haltingFile) Sync() error     { return f.must(f.File.Sync()) }
func (f haltingFile) SyncData() error { return f.must(f.File.SyncData()) }
func (f haltingFile) Close() error    { return f.must(f.File.Close()) }
