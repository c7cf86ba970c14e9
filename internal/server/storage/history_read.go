package storage

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func (h *histories) Get(key []byte) ([]byte, error) { return historyReader{h.pebbleKV, h}.Get(key) }

func (h *histories) Scan(lo, hi []byte, backward bool, visit func(key, value []byte) bool) error {
	return historyReader{h.pebbleKV, h}.Scan(lo, hi, backward, visit)
}

func (h *histories) Snapshot() (Snapshot, error) {
	h.viewing.Lock()
	defer h.viewing.Unlock()
	s, err := h.pebbleKV.Snapshot()
	if err != nil {
		return nil, err
	}
	return historySnapshot{historyReader{s, h}, func() error {
		h.viewing.Lock()
		defer h.viewing.Unlock()
		return s.Close()
	}}, nil
}

type historySnapshot struct {
	historyReader
	close func() error
}

func (s historySnapshot) Close() error { return s.close() }

// historyReader follows the pointers that it finds in Pebble.
type historyReader struct {
	raw Reader
	*histories
}

func (r historyReader) Get(key []byte) ([]byte, error) {
	defer r.readers.enter().Done()
	value, err := r.raw.Get(key)
	if at, ok := parsePointer(key, value); ok && err == nil {
		return r.follow(key, at, new([]byte))
	}
	return value, err
}

func (r historyReader) Scan(lo, hi []byte, backward bool, visit func(key, value []byte) bool) error {
	defer r.readers.enter().Done()
	var buffer []byte
	var failure error
	err := r.raw.Scan(lo, hi, backward, func(key, value []byte) bool {
		if at, ok := parsePointer(key, value); ok {
			value, failure = r.follow(key, at, &buffer)
		}
		return failure == nil && visit(key, value)
	})
	return cmp.Or(failure, err)
}

// follow returns a part of buffer.
func (h *histories) follow(key []byte, at pointer, buffer *[]byte) ([]byte, error) {
	f, listed := h.file(spaceOf(key), at.number)
	if !listed {
		return nil, h.suspect(anyFile, damaged("key %x points to history file %d, which the state lacks", key, at.number))
	}
	r, err := f.find(key[prefixSize:], at, func(offset, length int64) ([]byte, error) {
		return h.handles.read(f.historyID, offset, length, buffer)
	})
	return r.value, h.blame(f.historyID, err)
}

// blame must see the error of each read of a history file, so that no damage goes without a suspect.
func (h *histories) blame(id historyID, err error) error {
	if err = classify(err); errors.Is(err, ErrDamaged) {
		return h.suspect(id.name(), err)
	}
	return err
}

// find returns the record that a pointer names. Each result of read is used before the next call.
func (f historyFile) find(key []byte, at pointer, read func(offset, length int64) ([]byte, error)) (historyRecord, error) {
	from, to := at.offset, at.offset+at.length
	if f.edition > 0 {
		bounds, err := read(at.offset/windowSize*4, 8)
		if err != nil {
			return historyRecord{}, err
		}
		from, to = int64(le.Uint32(bounds)), int64(le.Uint32(bounds[4:]))
	}
	if from < to && to <= f.size {
		data, err := read(from, to-from)
		if err != nil {
			return historyRecord{}, err
		}
		for r := range soundRecords(data) {
			if r.offset == at.offset && bytes.Equal(r.key, key) {
				return r, nil
			}
		}
	}
	return historyRecord{}, damaged("%s lacks the record that was at offset %d", f.name(), at.offset)
}

func (h *histories) readPiece(f historyFile, offset int64, maxBytes int, buffer *[]byte) (piece, records []byte, err error) {
	piece, records, err = h.handles.readPiece(f, offset, maxBytes, buffer)
	return piece, records, h.blame(f.historyID, err)
}

// readPiece reads and checks about maxBytes of a file, from its start or that of a record. It returns at least one record.
// records is the end of piece, which may begin with the index.
func (hs *historyHandles) readPiece(f historyFile, offset int64, maxBytes int, buffer *[]byte) (piece, records []byte, err error) {
	for length := int64(max(maxBytes, 1)); ; length *= 2 {
		if piece, err = hs.read(f.historyID, offset, min(length, f.size-offset), buffer); err != nil {
			return nil, nil, err
		}
		start, ok := 0, true
		if offset == 0 {
			start, ok = f.indexSize(piece)
		}
		if ok {
			if end := start + soundBytes(piece[start:]); end > start {
				return piece[:end], piece[start:end], nil
			}
		}
		if length >= f.size-offset {
			return nil, nil, damaged("%s has a bad record at offset %d", f.name(), offset)
		}
	}
}

// readers lets a rewrite wait for the reads that began before it, without holding up later ones.
type readers struct {
	mu      sync.Mutex
	current *sync.WaitGroup
}

func (r *readers) enter() *sync.WaitGroup {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.current == nil {
		r.current = &sync.WaitGroup{}
	}
	r.current.Add(1)
	return r.current
}

// drain must not be called twice at once.
func (r *readers) drain() {
	r.mu.Lock()
	earlier := r.current
	r.current = nil
	r.mu.Unlock()
	if earlier != nil {
		earlier.Wait()
	}
}

// mostHandles are kept open. Opening another costs a read about 5 µs, since a history file has nothing to load.
const mostHandles = 2048

// historyHandles reads history files.
type historyHandles struct {
	dir  folder
	mu   sync.Mutex // Never held across a read.
	open map[historyID]*historyHandle
}

type historyHandle struct {
	vfs.File
	users int // The map is one.
}

// read returns a part of buffer, which it makes large enough.
func (hs *historyHandles) read(id historyID, offset, length int64, buffer *[]byte) ([]byte, error) {
	handle, err := hs.take(id)
	if err != nil {
		return nil, err
	}
	*buffer = slices.Grow((*buffer)[:0], int(length))[:length]
	if n, readErr := handle.ReadAt(*buffer, offset); int64(n) < length {
		err = readErr
	}
	hs.mu.Lock()
	defer hs.mu.Unlock()
	handle.release()
	return *buffer, err
}

func (hs *historyHandles) take(id historyID) (*historyHandle, error) {
	hs.mu.Lock()
	if handle := hs.open[id]; handle != nil {
		defer hs.mu.Unlock()
		handle.users++
		return handle, nil
	}
	hs.mu.Unlock()
	file, err := hs.dir.fs.Open(hs.dir.join(id.name()))
	if err != nil {
		return nil, err
	}
	hs.mu.Lock()
	defer hs.mu.Unlock()
	hs.drop(id)
	for other := range hs.open { // Any will do.
		if len(hs.open) < mostHandles {
			break
		}
		hs.drop(other)
	}
	hs.open[id] = &historyHandle{file, 2}
	return hs.open[id], nil
}

func (h *historyHandle) release() {
	if h.users--; h.users == 0 {
		_ = h.Close() // It was only read.
	}
}

func (hs *historyHandles) drop(id historyID) {
	if handle := hs.open[id]; handle != nil {
		delete(hs.open, id)
		handle.release()
	}
}

// forget lets go of a file that is to be removed, or its bytes would stay on the disk.
func (hs *historyHandles) forget(id historyID) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	hs.drop(id)
}

func (hs *historyHandles) closeAll() {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	for id := range hs.open {
		hs.drop(id)
	}
}
