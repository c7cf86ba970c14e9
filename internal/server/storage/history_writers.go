package storage

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

const (
	// writeBackEvery keeps a burst of dirty pages from lying ahead of the log's syncs.
	writeBackEvery = 512 << 10
	syncsAtOnce    = 4
)

// A historyWriter appends to a file, and keeps its parity: in about 200 KiB of memory, unless onDisk.
type historyWriter struct {
	id   historyID
	file vfs.File

	onDisk    bool
	storedSum uint64 // If so: of the parity's file.

	mu     sync.Mutex // Not held through a sync.
	parity parity
	size   int64
	synced int64
}

func createHistory(dir folder, id historyID) (*historyWriter, error) {
	file, err := dir.fs.Create(dir.join(id.name()), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writeBackEvery, NoSyncOnClose: true})
	return &historyWriter{id: id, file: file, parity: parity{width: usualWidth}}, nil
}

// Write may change data.
func (w *historyWriter) Write(data []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.size += int64(len(data)); !w.onDisk {
		w.parity.add(data)
	}
	n, err := w.file.Write(data)
	if err != nil {
		w.synced = -1 // The parity is ahead of the file, and must never be stored.
	}
	return n, err
}

var errWriterFailed = errors.New("an earlier write to a history file failed")

// sync stores the parity after the file, so that it is never ahead of what is durable.
func (w *historyWriter) sync(files *parityFS) error {
	w.mu.Lock()
	if w.synced < 0 {
		w.mu.Unlock()
		return errWriterFailed
	}
	if w.synced == w.size {
		w.mu.Unlock()
		return nil
	}
	p, size := w.parity.clone(), w.size
	w.synced = size
	w.mu.Unlock()
	if err := w.file.Sync(); err != nil {
		return err
	}
	if w.onDisk {
		return w.storeParityFromDisk(files, size)
	}
	return files.finishHistory(w.id.name(), p)
}

// historyWriters has the files that are not yet durable to their end.
type historyWriters struct {
	files    *parityFS
	unsynced atomic.Int64 // Bytes since the last flush was asked for, or began.

	mu     sync.Mutex                // Never held across I/O.
	open   map[uint32]*historyWriter // By space.
	held   int                       // How many of those have their parity in memory.
	sealed []*historyWriter

	syncing sync.Mutex
	failure error // Pebble tries a flush again, and a second sync could hide that the first lost pages.
}

func (ws *historyWriters) of(space uint32) *historyWriter {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return ws.open[space]
}

// replace ends a space's open file, if it has one. next may be nil, and must be empty.
func (ws *historyWriters) replace(space uint32, next *historyWriter) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if last := ws.open[space]; last != nil {
		if ws.sealed = append(ws.sealed, last); !last.onDisk {
			ws.held--
		}
	}
	if ws.open[space] = next; next == nil {
		delete(ws.open, space)
	} else if next.onDisk = ws.held == mostHeldParities; !next.onDisk {
		ws.held++
	}
}

// all returns the sealed ones first, and how many they are.
func (ws *historyWriters) all() (writers []*historyWriter, sealed int) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return slices.AppendSeq(slices.Clone(ws.sealed), maps.Values(ws.open)), len(ws.sealed)
}

// flushIsDue counts new bytes. Pointers alone would fill a memtable so slowly that a restart had gigabytes of log to
// fold. Each flush writes the parity of each open file again, so it waits for more if there are many.
func (ws *historyWriters) flushIsDue(written int) bool {
	const leastBytes, bytesPerFile = 64 << 20, 512 << 10
	unsynced := ws.unsynced.Add(int64(written))
	ws.mu.Lock()
	defer ws.mu.Unlock()
	due := unsynced >= max(leastBytes, bytesPerFile*int64(len(ws.open)))
	if due {
		ws.unsynced.Store(0)
	}
	return due
}

// sync makes all that was written durable, and closes the sealed files.
func (ws *historyWriters) sync() error {
	ws.syncing.Lock()
	defer ws.syncing.Unlock()
	ws.unsynced.Store(0)
	writers, sealed := ws.all()
	if ws.failure != nil || len(writers) == 0 {
		return ws.failure
	}
	var group errgroup.Group
	group.SetLimit(syncsAtOnce)
	for _, w := range writers {
		group.Go(func() error { return w.sync(ws.files) })
	}
	if ws.failure = errors.Join(group.Wait(), ws.files.dir.Sync()); ws.failure != nil {
		return ws.failure
	}
	ws.mu.Lock()
	ws.sealed = slices.Delete(ws.sealed, 0, sealed)
	ws.mu.Unlock()
	for _, w := range writers[:sealed] {
		ws.failure = errors.Join(ws.failure, w.file.Close())
	}
	return ws.failure
}

// isGrowing reports whether a file still has a writer. If so, the next flush stores its parity again.
func (ws *historyWriters) isGrowing(name string) bool {
	writers, _ := ws.all()
	i := slices.IndexFunc(writers, func(w *historyWriter) bool { return w.id.name() == name })
	if i < 0 {
		return false
	}
	w := writers[i]
	w.mu.Lock()
	defer w.mu.Unlock()
	w.synced = min(w.synced, 0)
	return true
}

// closeAll syncs nothing: no durable pointer names what the last flush left out.
func (ws *historyWriters) closeAll() {
	ws.syncing.Lock()
	defer ws.syncing.Unlock()
	writers, _ := ws.all()
	for _, w := range writers {
		_ = w.file.Close()
	}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	clear(ws.open)
	ws.sealed, ws.failure = nil, errClosing
}
