package storage

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
)

// ErrBadPage means that a page is corrupt, or is not the one that an import needs next. The import
// is unchanged. If the page came from another export, only a new import can succeed.
var ErrBadPage = errors.New("bad snapshot page")

// A page is in the fields of record.go:
//
//	run, index, term, cursor bytes, { key bytes, value bytes }..., next bytes, CRC-32C in 4 bytes
//
// A cursor is empty at the start, and otherwise a byte and then the first key to send. The pages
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
	if end < 0 || crc32.Checksum(data[:end], castagnoli) != le.Uint32(data[end:]) {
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
	snapshot Snapshot
	version  *version
	run      uint64
}

// Export freezes the group as of its last Write or Install. The view holds disk space until it,
// or the Disk, is closed.
func (g *GroupState) Export() *Export {
	snapshot, err := g.state.kv.Snapshot()
	g.must(err)
	// The lane may be in the middle of a Write, so the mark must come from the snapshot too.
	e := &Export{snapshot: snapshot, version: &version{}, run: g.state.run}
	b, err := snapshot.Get(groupKey(g.id))
	if b != nil {
		e.version, err = parseVersion(b)
	}
	if err == nil {
		e.version.holes, err = readHoles(snapshot, g.id)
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
	data = appendBytes(appendNumbers(nil, e.run, m.Index, m.Term), cursor)
	start := len(data)
	err = e.Scan(cursor[min(1, len(cursor)):], nil, func(key, value []byte) bool {
		if len(data) > start && len(data)+len(key)+len(value) > maxBytes {
			next = append([]byte{1}, key...)
			return false
		}
		data = appendBytes(appendBytes(data, key), value)
		return true
	})
	if err != nil {
		return nil, nil, fmt.Errorf("read a snapshot page: %w", err)
	}
	data = appendBytes(data, next)
	return le.AppendUint32(data, crc32.Checksum(data, castagnoli)), next, nil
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
}

// Import begins to receive a state. What a crash leaves of it is removed at Open.
func (g *GroupState) Import() *Import { return &Import{group: g, space: g.state.newSpace()} }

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
	b := &Batch{space: im.space}
	for i := 0; i < len(p.records); i += 2 {
		b.PutLasting(p.records[i], p.records[i+1:i+2])
	}
	changes := im.group.state.kv.NewBatch()
	b.addTo(changes, spacePrefix, im.space)
	if err := changes.Commit(); err != nil {
		return fmt.Errorf("store a snapshot page of group %d: %w", im.group.id, err)
	}
	im.begun, im.origin, im.next = true, p.origin, bytes.Clone(p.next)
	return nil
}

// Install replaces the group's state, atomically and durably. If pages were added, they must be
// all those of an export at m's point, or the error wraps ErrBadPage. With none, the new state is
// empty. LANE.
func (im *Import) Install(m Mark) error {
	if im.ended || im.begun && (len(im.next) > 0 || im.origin.point != m.Point) {
		return fmt.Errorf("%w: the import does not hold a whole state at index %d", ErrBadPage, m.Index)
	}
	im.ended = true
	return im.group.replace(storedVersion(im.space, m))
}

// Abandon removes what was added. After Install it does nothing. LANE.
func (im *Import) Abandon() error {
	if im.ended {
		return nil
	}
	im.ended = true
	return im.group.state.clear(im.space)
}
