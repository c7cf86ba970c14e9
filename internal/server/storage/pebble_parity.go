package storage

import (
	"bufio"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	manifestPrefix = "MANIFEST-"
	markerPrefix   = "marker."
	flushCategory  = "pebble-memtable-flush"
	// Pebble writes a block at a time. Fewer system calls pay for the parity.
	writeBufferSize = 256 << 10
)

// parityFS keeps a parity beside each of Pebble's tables, blob files and manifests.
//
// It also syncs the folder where Pebble does not. Pebble creates a manifest, creates a marker that names it, removes
// the last marker, and only then syncs. A power cut could keep any of those three changes without the others.
type parityFS struct {
	vfs.FS
	dir folder

	// It is held while a parity is written or removed, so that none outlives its file: it may hold a
	// copy of data that was erased.
	mu       sync.Mutex
	finished map[string]int64 // The sizes of the files that can be scrubbed, by name.
}

func isManifest(name string) bool {
	return strings.HasPrefix(name, manifestPrefix) && filepath.Ext(name) == ""
}

func isTable(name string) bool { return strings.HasSuffix(name, tableSuffix) }

// isBlob is true only of Pebble's own.
func isBlob(path string) bool {
	return strings.HasSuffix(path, blobSuffix) && !isHistory(filepath.Base(path))
}

func (fs *parityFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	name := filepath.Base(path)
	file, err := fs.FS.Create(path, category)
	if err != nil || !isTable(name) && !isBlob(name) && !isManifest(name) {
		return file, err
	}
	f := &parityFile{File: file, buffer: bufio.NewWriterSize(file, writeBufferSize), fs: fs, name: name, parity: parity{width: usualWidth}}
	// Both are small, and the loss of either would put every key in doubt: a flush's table holds keys
	// from all over the store.
	if isManifest(name) || isTable(name) && category == flushCategory {
		f.parity.width = fullCopy
	}
	return f, nil
}

func (fs *parityFS) Remove(path string) error {
	name := filepath.Base(path)
	if strings.HasPrefix(name, markerPrefix) {
		if err := fs.dir.Sync(); err != nil {
			return err
		}
	}
	fs.mu.Lock()
	delete(fs.finished, name)
	err := fs.dir.removeIfThere(name + paritySuffix)
	fs.mu.Unlock()
	return errors.Join(err, fs.FS.Remove(path))
}

func (fs *parityFS) finish(name string, p *parity) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.finished[name] = p.size
	return fs.dir.writeParity(name, p)
}

// finishHistory is finish for a file that nothing can remove meanwhile, so that many can be synced at once.
func (fs *parityFS) finishHistory(name string, p *parity) error {
	if err := fs.dir.writeParity(name, p); err != nil {
		return err
	}
	fs.list(name, p.size)
	return nil
}

// list has a history file scrubbed.
func (fs *parityFS) list(name string, size int64) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.finished[name] = size
}

func (fs *parityFS) removeHistory(name string) error {
	if err := fs.Remove(fs.dir.join(name)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// bytes is the size of the state, without its parities.
func (fs *parityFS) bytes() (total int64) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, size := range fs.finished {
		total += size
	}
	return total
}

// ifStillThere does something about a file, unless Pebble has removed it meanwhile.
func (fs *parityFS) ifStillThere(name string, do func() error) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if _, there := fs.finished[name]; there {
		return do()
	}
	return nil
}

// parityFile is a file that is being written.
type parityFile struct {
	vfs.File
	buffer *bufio.Writer
	fs     *parityFS
	name   string
	parity parity
	synced bool // All that was written. Pebble closes a file unsynced only to abandon it.
	named  bool // It is a manifest whose name is durable.
}

func (f *parityFile) Write(p []byte) (int, error) {
	f.parity.add(p)
	f.synced = false
	return f.buffer.Write(p)
}

func (f *parityFile) Sync() error     { return f.sync(f.File.Sync) }
func (f *parityFile) SyncData() error { return f.sync(f.File.SyncData) }

// SyncTo must see all that was written, since it may report a full sync.
func (f *parityFile) SyncTo(length int64) (full bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

// sync keeps up with a manifest, which grows for as long as it is open. Its parity must never be
// ahead of what is durable, or mending would bring back an edit whose tables are gone.
func (f *parityFile) sync(how func() error) error {
	if err := f.buffer.Flush(); err != nil {
		return err
	}
	if err := how(); err != nil {
		return err
	}
	f.synced = true
	if !isManifest(f.name) {
		return nil
	}
	if !f.named {
		if err := f.fs.dir.Sync(); err != nil {
			return err
		}
		f.named = true
	}
	return f.fs.finish(f.name, &f.parity)
}

func (f *parityFile) Close() error {
	err := errors.Join(f.buffer.Flush(), f.File.Close())
	if err == nil && f.synced && !isManifest(f.name) {
		return f.fs.finish(f.name, &f.parity)
	}
	return err
}
