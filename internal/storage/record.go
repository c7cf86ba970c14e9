package storage

import (
	"encoding/binary"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"
)

// A frame's records each begin with one of these kinds. Fields are uvarints, and "bytes" is a
// uvarint length and then that many bytes.
const (
	// log id, segment number. It opens a segment, and is followed by a recordOldest and, for every
	// group, a recordResume and a recordHardState. So no segment depends on an earlier one.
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
)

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

func appendEntry(b []byte, group uint32, e *raftpb.Entry) []byte {
	start := len(b)
	b = append(append(b, 0, 0, 0, 0, byte(e.GetType())), e.GetData()...)
	le.PutUint32(b[start:], entrySum(group, Point{e.GetIndex(), e.GetTerm()}, b[start+4:]))
	return b
}

// parseEntry returns nil unless b is the entry of that group and point.
func parseEntry(b []byte, group uint32, at Point) *raftpb.Entry {
	if len(b) < entryHeaderSize || le.Uint32(b) != entrySum(group, at, b[4:]) {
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
