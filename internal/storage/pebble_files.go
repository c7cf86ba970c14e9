package storage

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble v2.1 panics, also on goroutines of its own, when a blob file that it needs is missing, has
// a bad footer, or has a bad block that a rewrite reads. A node would then crash at every start,
// and never be rebuilt. The checks here find such a file first.

const (
	blobSuffix  = ".blob"
	tableSuffix = ".sst"
)

// checkFiles opens a store read-only, so that no compaction starts, and looks for its blob files.
func checkFiles(f folder, o *pebble.Options) error {
	o = o.Clone()
	o.ReadOnly, o.DisableTableStats = true, true
	db, err := pebble.Open(f.path, o)
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		// Pebble would begin anew, and delete them.
		names, err := f.List()
		if slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, tableSuffix) }) {
			return damaged("its tables have no manifest")
		}
		return err
	} else if err != nil {
		return err
	}
	for b := range db.DebugCurrentVersion().BlobFiles.All() {
		name := b.Physical.FileNum.String() + blobSuffix
		info, err := f.fs.Stat(f.join(name))
		if err == nil && uint64(info.Size()) != b.Physical.Size {
			err = damaged("%s has %d bytes, not %d", name, info.Size(), b.Physical.Size)
		}
		if err != nil {
			return errors.Join(err, db.Close())
		}
	}
	return db.Close()
}

// guardedFS keeps from Pebble the errors that it would answer with a panic.
type guardedFS struct {
	vfs.FS
	halt func(error)

	mu        sync.Mutex // Held while the file below is checked.
	rewriting string     // A blob file that Pebble is about to rewrite, until it is found intact.
}

// Open reads a blob file's footer before Pebble does.
func (fs *guardedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if !strings.HasSuffix(name, blobSuffix) {
		return fs.FS.Open(name, options...)
	}
	file, _, err := fs.openBlob(name, options...)
	return file, err
}

func (fs *guardedFS) openBlob(name string, options ...vfs.OpenOption) (vfs.File, *blob.FileReader, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, nil, disguise(name, err)
	}
	var reader *blob.FileReader
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		reader, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	if err != nil {
		return nil, nil, errors.Join(disguise(name, err), file.Close())
	}
	return file, reader, nil
}

// disguise turns corruption into an ErrDamaged in which Pebble cannot recognize it.
func disguise(name string, err error) error {
	if errors.Is(classify(err), ErrDamaged) {
		return damaged("%s: %s", name, err.Error())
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
	if strings.HasSuffix(name, blobSuffix) {
		fs.mu.Lock()
		defer fs.mu.Unlock()
		if fs.rewriting != "" {
			if err := fs.checkBlocks(fs.rewriting); err != nil {
				return nil, err
			}
			fs.rewriting = ""
		}
	}
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, blobSuffix) && !strings.HasSuffix(name, tableSuffix) {
		return file, err
	}
	return &pacedFile{File: file, restedAt: time.Now()}, nil
}

func (fs *guardedFS) checkBlocks(name string) error {
	file, reader, err := fs.openBlob(name)
	if err != nil {
		return err
	}
	defer file.Close()
	index, err := reader.ReadIndexBlock(context.Background(), block.NoReadEnv, nil)
	if err != nil {
		return disguise(name, err)
	}
	defer index.Release()
	// The index has a header of 4 bytes, and its second column holds the blocks' bounds.
	columns := colblk.DecodeBlock(index.BlockData(), 4)
	bounds := colblk.DecodeColumn(&columns, 1, columns.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for i := range columns.Rows() {
		at := block.Handle{Offset: bounds.At(i), Length: bounds.At(i+1) - bounds.At(i) - block.TrailerLen}
		values, err := reader.ReadValueBlock(context.Background(), block.NoReadEnv, nil, at)
		if err != nil {
			return disguise(name, err)
		}
		values.Release()
	}
	return nil
}

// OpenDir returns a directory whose failed sync halts the store.
func (fs *guardedFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return guardedDir{dir, fs.halt}, nil
}

type guardedDir struct {
	vfs.File
	halt func(error)
}

func (d guardedDir) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.halt(err)
	}
	return nil
}
