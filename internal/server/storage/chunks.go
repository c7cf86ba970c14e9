package storage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

// ErrNotByTime means that the state cannot tell which of a group's chunks are new, or has no history files.
var ErrNotByTime = errors.New("the state does not have those changes in the order of time")

// A ChunkPage is some of a group's chunks and tombstones, in no order.
type ChunkPage struct {
	Records []byte // For EachChunk.
	Next    []byte // Nil if there was nothing more. The same cursor may find more later.
	Left    int64  // About how many bytes the later pages hold.
	ByTime  bool   // The records are in the order in which they were written. Such pages come last.
	// Foreign says that the cursor came from another replica, or another opening of this one. The page is then empty.
	Foreign bool
}

// ReadChunks returns a page of all that the log's entries after an index have added, and perhaps of more. With an
// index of 0 it returns every chunk. Together the pages show all that the store did at the first. They read
// the history files in order, so a store that is not in the system's cache costs no seek for each task. LANE.
func (g *GroupState) ReadChunks(after uint64, cursor []byte, maxBytes int) (page ChunkPage, err error) {
	h, v := g.state.files, g.version.Load()
	var files []historyFile
	var wholeAfter uint64
	var inline Reader = g.state.kv // A simulated one has every chunk so.
	if h != nil {
		if !h.enabled.Load() {
			return page, ErrNotByTime
		}
		defer h.readers.enter().Done()
		files, wholeAfter = h.filesOf(v.space)
		inline = h.pebbleKV
	}
	if after > 0 {
		if wholeAfter == 0 || wholeAfter > after {
			return page, ErrNotByTime
		}
		files = slices.DeleteFunc(files, func(f historyFile) bool { return f.reach <= after })
	}
	// A cursor begins with a hash that no other opening gives. So a client's mistake cannot pass for damage either.
	const sealSize = 8
	seal := func(place []byte) []byte {
		return append(le.AppendUint64(nil, xxhash.Sum64(append(appendNumbers(nil, g.state.run, uint64(v.space)), place...))), place...)
	}
	d := decoder{rest: cursor[min(sealSize+1, len(cursor)):]}
	var at fileCursor
	var reach uint64 // Of the write that the cursor is in.
	switch {
	case len(cursor) == 0 && after > 0:
	case len(cursor) > 0 && (len(cursor) <= sealSize || !slices.Equal(cursor, seal(cursor[sealSize:]))):
		return ChunkPage{Foreign: true}, nil
	case len(cursor) == 0 || cursor[sealSize] == atKeys:
		page, err = v.readInline(inline, d.rest, maxBytes)
		page.Next, page.Left = seal(page.Next), sizeOfFiles(files)
		return page, err
	default:
		at, reach = d.fileCursor(), d.number()
	}
	f, offset, ok := at.seek(files)
	if !ok {
		return page, nil
	}
	piece, records, err := h.readPiece(f, offset, maxBytes, new([]byte))
	if offset == 0 {
		reach = unknownReach
	}
	if page.Records, reach = writtenAfter(after, records, reach); err == nil && f.dead > 0 {
		page.Records, err = h.withoutDead(f, page.Records)
	}
	offset += int64(len(piece))
	if at = f.cursorAt(offset); f == files[len(files)-1] { // It may grow.
		at = fileCursor{f.number, f.edition, offset}
	}
	page.Next, page.Left, page.ByTime = seal(appendNumbers(at.appendTo([]byte{atFiles}), reach)), sizeOfFiles(files[slices.Index(files, f):])-offset, f.reach > 0
	return page, err
}

// writtenAfter leaves in records the chunks whose write may show an entry after an index. It takes the reach of the
// write that they begin in, and returns that of the last.
func writtenAfter(index uint64, records []byte, reach uint64) (chunks []byte, lastReach uint64) {
	chunks = records[:0]
	for r := range soundRecords(records) {
		if d := (decoder{rest: r.value}); r.beginsWrite() {
			reach = d.number()
		} else if index == 0 || reach > index {
			chunks = append(chunks, r.whole...)
		}
	}
	return chunks, reach
}

// readInline returns the tombstones, and the chunks of format 2. It passes over the pointers.
func (v *version) readInline(r Reader, from []byte, maxBytes int) (page ChunkPage, err error) {
	const bytesPerKey = 64 // So a page of pointers takes about as long as one of a file.
	page.Next = fileCursor{}.appendTo([]byte{atFiles})
	keys := 0
	err = v.scan(r, KeyRange{Lo: from}, false, func(key, value []byte) bool {
		if keys++; keys > 1 && len(page.Records)+keys*bytesPerKey > maxBytes {
			page.Next = append([]byte{atKeys}, key...)
			return false
		}
		if len(value) > 0 && value[0] != pointerTag && IsChunk(key) {
			page.Records = appendHistoryRecord(page.Records, 0, key, value)
		}
		return true
	})
	return page, err
}

// withoutDead changes records.
func (h *histories) withoutDead(f historyFile, records []byte) (live []byte, err error) {
	it, err := h.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	var key []byte
	live, views := records[:0], []*pebble.Iterator{it}
	for r := range soundRecords(records) {
		view := 0
		if key = appendKey(key[:0], spacePrefix, f.space, r.key); !isTombstone(r.value) && err == nil {
			view, err = firstThatPoints(views, key, pointer{f.number, r.offset, int64(len(r.whole))})
		}
		if view == 0 {
			live = append(live, r.whole...)
		}
	}
	return live, h.noticed(closeIterator(it, err))
}

// EachChunk visits the records of a ChunkPage. What it gives visit shares their bytes.
func EachChunk(records []byte, visit func(key, value []byte) error) (err error) {
	left := len(records)
	for r := range soundRecords(records) {
		if !IsChunk(r.key) {
			break
		}
		left, err = left-len(r.whole), cmp.Or(err, visit(r.key, r.value))
	}
	if left > 0 {
		return fmt.Errorf("a page of chunks has a bad record at byte %d", len(records)-left)
	}
	return err
}
