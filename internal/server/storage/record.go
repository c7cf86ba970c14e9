package storage

import (
	"encoding/binary"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"
)

// A frame's records each begin with one of these kinds. Fields are uvarints, and "bytes" is a
// uvarint length and then that many bytes.
const (
	// log id, segment number. It opens a segment, and is followed by a recordResume for every group.
	// The same frame has a summary, so no segment depends on an earlier one. In format 1 it has
	// only a recordOldest and each group's recordHardState.
	recordSegment = iota + 1
	// segment number: the log no longer includes those before it.
	recordOldest
	// group, index, term: where the group's log ended when this segment began.
	recordResume
	// group, term, vote, commit, standing bytes.
	recordHardState
	// group, index, term, count, and for each entry: term, entry bytes. They replace all that
	// followed that index.
	recordEntries
	// group, index, term.
	recordReset
	// group.
	recordDrop

	// Format 1 has none of the following.

	// As recordEntries, but they are peers' copies of missing entries, and replace nothing.
	recordSupply
	// segment number, as in recordOldest. It is followed by a recordShape and a recordHardState for
	// every group that exists.
	recordSummary
	// group, index and term of its base, last index, count, and for each change of term: index, term.
	recordShape
	// segment number, its mayBeTornAt: it is known to be damaged.
	recordDamaged
	// 0, bytes that mean nothing.
	recordFiller
)

// record is any kind of record, parsed. Its bytes are parts of the frame.
type record struct {
	kind    uint64
	subject uint64 // The first field.

	point              Point
	number             uint64 // A segment's number, an offset, or the last entry's index.
	term, vote, commit uint64
	standing           []byte
	terms              []Point
	entries            []storedEntry
}

// storedEntry is an entry within a record. Its checksum is not yet checked.
type storedEntry struct {
	Point
	bytes   []byte
	fromEnd int // How far before the frame's end its bytes begin.
}

// next parses a record into r, whose slices it reuses. It returns false at the end, and for a
// malformed record, of which r then has the entries that could be parsed.
func (d *decoder) next(r *record) bool {
	r.terms, r.entries = r.terms[:0], r.entries[:0]
	if len(d.rest) == 0 {
		return false
	}
	r.kind, r.subject = d.number(), d.number()
	switch r.kind {
	case recordOldest, recordDrop, recordSummary:
	case recordSegment, recordDamaged:
		r.number = d.number()
	case recordResume, recordReset:
		r.point = d.point()
	case recordHardState:
		r.term, r.vote, r.commit, r.standing = d.number(), d.number(), d.number(), d.bytes()
	case recordEntries, recordSupply:
		r.point = d.point()
		for i, count := uint64(1), d.number(); i <= count && !d.bad; i++ {
			term, entry := d.number(), d.bytes()
			r.entries = append(r.entries, storedEntry{Point{r.point.Index + i, term}, entry, len(entry) + len(d.rest)})
		}
	case recordShape:
		r.point, r.number = d.point(), d.number()
		for count := d.number(); count > 0 && !d.bad; count-- {
			r.terms = append(r.terms, d.point())
		}
	case recordFiller:
		d.bytes()
	default:
		d.fail()
	}
	return !d.bad
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func appendBytes(b, field []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(field))), field...)
}

// decoder reads fields. After a malformed one it returns zeros, and bad is set.
type decoder struct {
	rest []byte
	bad  bool
}

func (d *decoder) fail() { d.rest, d.bad = nil, true }

func (d *decoder) number() uint64 {
	n, size := binary.Uvarint(d.rest)
	if size <= 0 {
		d.fail()
		return 0
	}
	d.rest = d.rest[size:]
	return n
}

func (d *decoder) point() Point { return Point{Index: d.number(), Term: d.number()} }

// bytes returns a part of the input, not a copy.
func (d *decoder) bytes() []byte {
	n := d.number()
	if n > uint64(len(d.rest)) {
		d.fail()
		return nil
	}
	field := d.rest[:n:n]
	d.rest = d.rest[n:]
	return field
}

// An entry has a checksum of its own, so that it can be read back without the rest of its frame:
//
//	+------------+----------+------+
//	| CRC-32C, 4 | type, 1  | data |
//	+------------+----------+------+
//
// The CRC is seeded with the entry's identity, so another entry in its place does not pass.
const entryHeaderSize = 5

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func entrySum(group uint32, at Point, typeAndData []byte) uint32 {
	const odd = 0x9e3779b97f4a7c15
	seed := ((uint64(group)*odd+at.Term)*odd + at.Index) * odd
	return crc32.Update(uint32(seed>>32), castagnoli, typeAndData)
}

// A stagedEntry has room in a frame, from an offset on.
type stagedEntry struct {
	*raftpb.Entry
	group  uint32
	offset int
}

func (e stagedEntry) putInto(frame []byte) {
	b := frame[e.offset:][:entryHeaderSize+len(e.GetData())]
	b[4] = byte(e.GetType())
	copy(b[entryHeaderSize:], e.GetData())
	le.PutUint32(b, entrySum(e.group, Point{e.GetIndex(), e.GetTerm()}, b[4:]))
}

func isEntry(b []byte, group uint32, at Point) bool {
	return len(b) >= entryHeaderSize && le.Uint32(b) == entrySum(group, at, b[4:])
}

// parseEntry returns nil unless b is the entry of that group and point.
func parseEntry(b []byte, group uint32, at Point) *raftpb.Entry {
	if !isEntry(b, group, at) {
		return nil
	}
	e := &raftpb.Entry{Index: &at.Index, Term: &at.Term}
	if kind := raftpb.EntryType(b[4]); kind != raftpb.EntryNormal {
		e.Type = &kind
	}
	if len(b) > entryHeaderSize {
		e.Data = b[entryHeaderSize:]
	}
	return e
}
