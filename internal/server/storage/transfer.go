package storage

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
)

// ErrBadPage means that a page is corrupt, or is not the one that an import needs next. The import
// is unchanged. If the page came from another export, only a new import can succeed.
var ErrBadPage = errors.New("bad snapshot page")

// A page is in the fields of record.go:
//
//	run, index, term, cursor bytes, { key bytes, value bytes }..., next bytes, CRC-32C in 4 bytes
//
// A cursor is empty at the start. history_transfer.go has the others. The checksum is inverted if the sender has
// history files, so that a release which would take their pointers for chunks refuses the page. The pages
// of an import must chain by their cursors and share an origin, because replicas at the same index
// may have laid out their records differently.
type origin struct {
	run   uint64
	point Point
}

type page struct {
	origin       origin
	cursor, next []byte
	records      [][]byte // Key, value, key, value...
}

func parsePage(data []byte) (page, error) {
	end := len(data) - 4
	if end < 0 {
		return page{}, fmt.Errorf("%w: too short", ErrBadPage)
	}
	if sum, want := crc32.Checksum(data[:end], castagnoli), le.Uint32(data[end:]); sum != want && ^sum != want {
		return page{}, fmt.Errorf("%w: wrong checksum", ErrBadPage)
	}
	d := decoder{rest: data[:end]}
	p := page{origin: origin{d.number(), d.point()}, cursor: d.bytes()}
	for p.next = d.bytes(); len(d.rest) > 0; p.next = d.bytes() {
		p.records = append(p.records, p.next, d.bytes())
	}
	if d.bad {
		return page{}, fmt.Errorf("%w: malformed", ErrBadPage)
	}
	return p, nil
}

// Export is a frozen view of a group's state.
type Export struct {
	group    uint32
	snapshot Snapshot
	version  *version
	run      uint64

	listed bool
	files  *frozenFiles // Once listed. Nil if the group has none.
}

// Export freezes the group as of its last Write or Install. The view holds disk space until it,
// or the Disk, is closed.
func (g *GroupState) Export() *Export {
	e := g.export(readHoles)
	if s, ok := e.snapshot.(historySnapshot); ok {
		e.snapshot = g.state.detachable(s, e.version.space)
	}
	return e
}

// ExportOnLane is Export without the reading of every hole. LANE.
func (g *GroupState) ExportOnLane() *Export {
	return g.export(func(Reader, uint32) (rangeSet, error) { return g.Holes(), nil })
}

func (g *GroupState) export(holes func(Reader, uint32) (rangeSet, error)) *Export {
	snapshot, err := g.state.kv.Snapshot()
	g.must(err)
	// The lane may be in the middle of a Write, so the mark must come from the snapshot too.
	e := &Export{snapshot: snapshot, version: &version{space: g.space()}, run: g.state.run, group: g.id}
	b, err := snapshot.Get(groupKey(g.id))
	if b != nil {
		e.version, err = parseVersion(b)
	}
	if err == nil {
		e.version.holes, err = holes(snapshot, g.id)
	}
	if err != nil {
		g.must(errors.Join(err, e.Close()))
	}
	return e
}

// Mark returns how far the frozen state had come.
func (e *Export) Mark() Mark { return e.version.mark }

// Holes returns the holes that the frozen state had, in order. They must not be changed.
func (e *Export) Holes() []KeyRange { return e.version.holes }

// Readable returns the keys in the ranges that were in no hole.
func (e *Export) Readable(ranges []KeyRange) []KeyRange {
	return union(ranges).without(e.version.holes)
}

// Get is GroupState.Get on the frozen state. LANE.
func (e *Export) Get(key []byte) ([]byte, error) {
	if !e.version.stored {
		return nil, nil
	}
	return e.version.get(e.snapshot, key)
}

// Scan is GroupState.Scan on the frozen state. LANE.
func (e *Export) Scan(lo, hi []byte, visit func(key, value []byte) bool) error {
	if !e.version.stored {
		return nil
	}
	return e.version.scan(e.snapshot, KeyRange{lo, hi}, false, visit)
}

// Page returns the records from cursor on: about maxBytes of them, and at least one if any is
// left. The first cursor is empty, and so is next after the last page. A page that reaches a
// hole fails with ErrHole. LANE.
func (e *Export) Page(cursor []byte, maxBytes int) (data, next []byte, err error) {
	m := e.version.mark
	data = appendBytes(appendNumbers(make([]byte, 0, min(maxBytes, 1<<20)+1024), e.run, m.Index, m.Term), cursor)
	if s, ok := e.snapshot.(historySnapshot); ok && !e.listed && e.version.stored {
		e.files, err = s.catalogOf(e.version.space)
		e.listed = err == nil
	}
	switch d := (decoder{rest: cursor[min(1, len(cursor)):]}); {
	case err != nil:
	case e.files == nil:
		data, next, err = e.appendKeys(data, e.snapshot, d.rest, maxBytes)
	case len(cursor) == 0:
		next = []byte{atPreface}
	case cursor[0] == atPreface:
		data, next = e.files.appendPreface(data), []byte{atKeys}
	case cursor[0] == atKeys:
		if data, next, err = e.appendKeys(data, e.files.raw, d.rest, min(maxBytes, mostKeyPageBytes)); next == nil {
			next = fileCursor{}.appendTo([]byte{atFiles})
		}
	default:
		data, next, err = e.files.appendPiece(data, d.fileCursor(), maxBytes)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("read a snapshot page: %w", err)
	}
	data = appendBytes(data, next)
	sum := crc32.Checksum(data, castagnoli)
	if e.files != nil {
		sum = ^sum
	}
	return le.AppendUint32(data, sum), next, nil
}

// Left returns about how many bytes the pages from a cursor on hold, or 0 if that is not known. LANE.
func (e *Export) Left(cursor []byte) int64 {
	if e.files == nil || len(cursor) == 0 {
		return 0
	}
	files := e.files.files
	if d := (decoder{rest: cursor[1:]}); cursor[0] == atFiles {
		f, offset, ok := d.fileCursor().seek(files)
		if !ok {
			return 0
		}
		return sizeOfFiles(files[slices.Index(files, f):]) - offset
	}
	return sizeOfFiles(files)
}

// mostKeyPageBytes of pointers are about 4,000 keys, which hold the receiver's lane for 2 ms.
const mostKeyPageBytes = 256 << 10

func (e *Export) appendKeys(data []byte, from Reader, first []byte, maxBytes int) (_, next []byte, err error) {
	if !e.version.stored {
		return data, nil, nil
	}
	start := len(data)
	err = e.version.scan(from, KeyRange{Lo: first}, false, func(key, value []byte) bool {
		if len(data) > start && len(data)+len(key)+len(value) > maxBytes {
			next = append([]byte{atKeys}, key...)
			return false
		}
		data = appendBytes(appendBytes(data, key), value)
		return true
	})
	return data, next, err
}

// Close releases the view. LANE.
func (e *Export) Close() error { return e.snapshot.Close() }

// Import is a group's next state, which is invisible until it is installed.
type Import struct {
	group *GroupState
	space uint32

	begun  bool
	origin origin
	next   []byte // Empty once the last page is in.
	ended  bool   // Installed or abandoned.
	files  fileImport
}

// Import begins to receive a state. What a crash leaves of it is removed at Open.
func (g *GroupState) Import() *Import {
	space := g.state.newSpace()
	return &Import{group: g, space: space, files: fileImport{histories: g.state.files, into: space}}
}

// Add stores the next page of an Export. An error that wraps ErrBadPage is not fatal. LANE.
func (im *Import) Add(data []byte) error {
	p, err := parsePage(data)
	switch {
	case err != nil:
		return err
	case im.begun && p.origin != im.origin:
		return fmt.Errorf("%w: it is from another export", ErrBadPage)
	case im.ended || im.begun && len(im.next) == 0 || !bytes.Equal(p.cursor, im.next):
		return fmt.Errorf("%w: it is not the next one", ErrBadPage)
	}
	if err := im.store(p); err != nil {
		return fmt.Errorf("store a snapshot page of group %d: %w", im.group.id, err)
	}
	im.begun, im.origin, im.next = true, p.origin, bytes.Clone(p.next)
	return nil
}

func (im *Import) store(p page) error {
	state := im.group.state
	switch {
	case len(p.records) == 0:
		return nil
	case len(p.cursor) == 0 || p.cursor[0] == atKeys:
		return im.storeKeys(p.records)
	case p.cursor[0] == atPreface:
		return im.files.addPreface(p.records[1])
	}
	hasDead, err := im.files.addPiece(p.records[0], p.records[1])
	if err != nil || !hasDead {
		return err
	}
	b := state.kv.NewBatch()
	state.Erasure.owe(b)
	return b.Commit()
}

func (im *Import) storeKeys(records [][]byte) error {
	changes := im.group.state.kv.NewBatch()
	if files, ok := changes.(*historyBatch); ok {
		files.imports, files.reach = true, 0 // Any chunk is from before the sender's files.
	}
	var key []byte
	for i := 0; i < len(records); i += 2 {
		key = appendKey(key[:0], spacePrefix, im.space, records[i])
		changes.Put(key, records[i+1])
	}
	return changes.Commit()
}

// Install replaces the group's state, atomically and durably. If pages were added, they must be
// all those of an export at m's point, or the error wraps ErrBadPage. With none, the new state is
// empty. LANE.
func (im *Import) Install(m Mark) error {
	if im.ended || im.begun && (len(im.next) > 0 || im.origin.point != m.Point) {
		return fmt.Errorf("%w: the import does not hold a whole state at index %d", ErrBadPage, m.Index)
	}
	im.ended = true
	if err := im.files.discard(); err != nil {
		return err
	}
	return im.group.replace(storedVersion(im.space, m))
}

// Abandon removes what was added. After Install it does nothing. LANE.
func (im *Import) Abandon() error {
	if im.ended {
		return nil
	}
	im.ended = true
	return errors.Join(im.files.discard(), im.group.state.clear(im.space))
}
