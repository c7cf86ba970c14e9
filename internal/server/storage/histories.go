package storage

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// histories is the KV of a real folder. It keeps the chunks of tasks' histories in files of their own, by group and by
// time, and all else in Pebble. Chunks are most of the bytes, and all the payloads of a small task. So a compaction moves
// only pointers, an erasure rewrites only the files that held erased tasks, and a copy reads whole files in order.
//
// Three rules tie the files to Pebble:
//
//  1. A record is written before its pointer is committed, and synced, with its parity, before a flush stores that pointer.
//  2. A record is live as long as the store or an open snapshot points to it. Nothing else decides what a rewrite keeps.
//     The files of a detached groupView are not rewritten at all.
//  3. A file is removed only once the store durably lacks it, and no reader that began before that is left.
//
// Chunks that were written in format 2 stay in Pebble. journal/history-files.md has the measurements.
type histories struct {
	*pebbleKV
	enabled    atomic.Bool  // The folder has format 3.
	markFormat func() error // Durably gives it that format.
	fileSize   int64

	// changing is held from reading the catalog to committing the batch that changes it. A flush never needs it.
	changing     sync.Mutex
	tables       tableDebt
	spareRecords []byte

	spareBatch atomic.Pointer[historyBatch]

	mu         sync.RWMutex // Never held across I/O.
	spaces     map[uint32]*historySpace
	dirtyBytes atomic.Int64 // Of the files with dead records.

	writers historyWriters
	handles historyHandles
	readers readers
	viewing sync.Mutex // Held while a snapshot opens or closes, and while a rewrite looks at the open ones.
	views   sync.Map   // Each open groupView, by the snapshot that it began as.
	rewrites
}

// historySpace is the catalog of one space.
type historySpace struct {
	files map[uint32]historyFile
	next  uint32 // The number of the next file.
	// The files show every change that the group's log made after this entry. It is 0 if that is not known of any.
	wholeAfter uint64
}

func newHistories(p *pebbleKV, o Options) *histories {
	h := &histories{pebbleKV: p, fileSize: o.withDefaults().HistoryFileSize, spaces: map[uint32]*historySpace{}}
	h.writers = historyWriters{files: p.files, open: map[uint32]*historyWriter{}}
	h.handles = historyHandles{dir: p.dir, open: map[historyID]*historyHandle{}}
	p.guarded.beforeFlush = h.writers.sync
	p.isGrowing = h.writers.isGrowing
	p.reclaimer.makesNoBlobs = &h.enabled
	return h
}

func (h *histories) loadCatalog() error {
	var bad error
	err := h.pebbleKV.Scan([]byte{filePrefix}, []byte{filePrefix + 1}, false, func(key, value []byte) bool {
		d := decoder{rest: value}
		switch len(key) {
		case prefixSize:
			h.space(spaceOf(key)).wholeAfter = d.number()
		case prefixSize + 4:
			h.setFile(d.historyFile(spaceOf(key), fileNumberOf(key)))
		default:
			d.fail()
		}
		if d.bad {
			bad = beyondRepair("the history file under key %x is malformed", key)
		}
		return bad == nil
	})
	return errors.Join(err, bad, h.tables.load(h.pebbleKV))
}

func (h *histories) UseHistoryFiles() error {
	if h.enabled.Load() {
		return nil
	}
	owed, err := h.pebbleKV.Get([]byte(erasureKey))
	if err == nil && owed != nil { // Format 2 does not say where the deleted records lay.
		err = errors.Join(h.change(func(c *historyChange) error { c.oweTables(allKeys); return nil }), h.flushNow())
	}
	if err == nil {
		err = h.markFormat()
	}
	h.enabled.Store(err == nil)
	return err
}

// space makes one if need be. Its fields are written under both locks, and so may be read under either.
func (h *histories) space(number uint32) *historySpace {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.spaces[number] == nil {
		h.spaces[number] = &historySpace{files: map[uint32]historyFile{}}
	}
	return h.spaces[number]
}

func (h *histories) file(space, number uint32) (f historyFile, ok bool) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	if s := h.spaces[space]; s != nil {
		f, ok = s.files[number]
	}
	return f, ok
}

// setFile takes a file of no size for one that is gone.
func (h *histories) setFile(f historyFile) {
	s := h.space(f.space)
	h.mu.Lock()
	defer h.mu.Unlock()
	last := s.files[f.number]
	h.dirtyBytes.Add(f.size*min(f.dead, 1) - last.size*min(last.dead, 1))
	s.files[f.number], s.next = f, max(s.next, f.number+1)
	if f.size == 0 {
		delete(s.files, f.number)
	}
}

// filesOf lists a space's files, the oldest first.
func (h *histories) filesOf(space uint32) (files []historyFile, wholeAfter uint64) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	s := h.spaces[space]
	if s == nil {
		return nil, 0
	}
	return slices.SortedFunc(maps.Values(s.files), func(a, b historyFile) int { return cmp.Compare(a.number, b.number) }), s.wholeAfter
}

// usedSpaces lists those that the KV says anything of.
func (h *histories) usedSpaces() []uint32 {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(h.spaces)), func(n uint32) bool {
		return len(h.spaces[n].files) == 0 && h.spaces[n].wholeAfter == 0
	})
}

func (h *histories) allFiles() (all []historyFile) {
	for _, space := range h.usedSpaces() {
		files, _ := h.filesOf(space)
		all = append(all, files...)
	}
	return all
}

func (h *histories) Close() error {
	err := h.pebbleKV.Close()
	h.handles.closeAll()
	h.writers.closeAll()
	return err
}
