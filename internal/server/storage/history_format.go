package storage

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"
	"math"
	"strings"
)

// A history file holds the chunks that one group wrote, in the order of time. Each is a record, in the
// fields of record.go:
//
//	+------------+--------+-----------+-------------+
//	| CRC-32C, 4 | offset | key bytes | value bytes |
//	+------------+--------+-----------+-------------+
//
// Each write begins with a record that has no key. Its value is the last entry of the group's log that the write may show.
//
// Pebble holds a pointer under the chunk's key: pointerTag, the file's number, the record's offset and its length.
//
// Erasure writes a new edition of a file, without the dead records. The others keep their first offset as their name,
// so no pointer changes. Such an edition begins with an index, which has a place for each 4 KiB of first offsets:
//
//	+---------------------------------------+---------------------+------------+---------+
//	| where that window's records begin, 4  | ... the file's size | CRC-32C, 4 | records |
//	+---------------------------------------+---------------------+------------+---------+
const (
	historyPrefix = "history-"
	windowSize    = 4 << 10

	// No history begins with either byte. A tombstone stays in Pebble, so that it keeps no file alive.
	pointerTag   = 0xfe
	TombstoneTag = 0xff
)

// IsChunk reports whether a record's key is that of a part of a task's history:
//
//	'T' | hash: 8 bytes | namespace bytes | name bytes | 'h' | offset: 8 bytes
//
// Such a record must be deleted before it is written again. Otherwise erasure would not know of its first copy.
func IsChunk(key []byte) bool {
	const nameAt, tailSize = 1 + 8, 1 + 8
	if len(key) < nameAt+tailSize || key[0] != 'T' || key[len(key)-tailSize] != 'h' {
		return false
	}
	d := decoder{rest: key[nameAt:]}
	d.bytes()
	d.bytes()
	return len(d.rest) == tailSize
}

// ChunkOffset returns where in its history the chunk under a key begins.
func ChunkOffset(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// isStoredChunk is IsChunk for a key of the KV.
func isStoredChunk(key []byte) bool {
	return len(key) > prefixSize && key[0] == spacePrefix && IsChunk(key[prefixSize:])
}

func spaceOf(key []byte) uint32 { return binary.BigEndian.Uint32(key[1:]) }

func isTombstone(value []byte) bool { return len(value) > 0 && value[0] == TombstoneTag }

// A pointer names a record among the files of its key's space.
type pointer struct {
	number         uint32
	offset, length int64
}

func (p pointer) appendTo(b []byte) []byte {
	return appendNumbers(append(b, pointerTag), uint64(p.number), uint64(p.offset), uint64(p.length))
}

// parsePointer takes what Pebble holds under a key. It is false if that is the value itself.
func parsePointer(key, value []byte) (pointer, bool) {
	if len(value) == 0 || value[0] != pointerTag || !isStoredChunk(key) {
		return pointer{}, false
	}
	d := decoder{rest: value[1:]}
	return pointer{uint32(d.number()), int64(d.number()), int64(d.number())}, true
}

// A historyRecord shares the bytes that it was parsed from.
type historyRecord struct {
	offset     int64  // In the file's first edition.
	key, value []byte // The key lacks its space.
	whole      []byte
}

func (r historyRecord) beginsWrite() bool { return len(r.key) == 0 }

func appendHistoryRecord(b []byte, offset int64, key, value []byte) []byte {
	start := len(b)
	b = appendBytes(appendBytes(appendNumbers(append(b, 0, 0, 0, 0), uint64(offset)), key), value)
	le.PutUint32(b[start:], crc32.Checksum(b[start+4:], castagnoli))
	return b
}

// parseHistoryRecord reads the record that b begins with. It is false if that is damaged or cut short.
func parseHistoryRecord(b []byte) (historyRecord, bool) {
	if len(b) < 4 {
		return historyRecord{}, false
	}
	d := decoder{rest: b[4:]}
	r := historyRecord{offset: int64(d.number()), key: d.bytes(), value: d.bytes()}
	r.whole = b[:len(b)-len(d.rest)]
	return r, !d.bad && crc32.Checksum(r.whole[4:], castagnoli) == le.Uint32(b)
}

// soundRecords yields records up to the first that is damaged or cut short.
func soundRecords(b []byte) iter.Seq[historyRecord] {
	return func(yield func(historyRecord) bool) {
		for rest := b; ; {
			r, ok := parseHistoryRecord(rest)
			if !ok || !yield(r) {
				return
			}
			rest = rest[len(r.whole):]
		}
	}
}

// soundBytes is the length of all that soundRecords yields.
func soundBytes(b []byte) (n int) {
	for r := range soundRecords(b) {
		n += len(r.whole)
	}
	return n
}

// historyIndex returns the index of an edition with these records, which are in order.
func historyIndex(records []historyRecord) []byte {
	windows := int(records[len(records)-1].offset/windowSize) + 1
	index := make([]byte, 0, 4*(windows+2))
	at := cap(index)
	for _, r := range records {
		for int64(len(index)/4) <= r.offset/windowSize {
			index = le.AppendUint32(index, uint32(at))
		}
		at += len(r.whole)
	}
	index = le.AppendUint32(index, uint32(at))
	return le.AppendUint32(index, crc32.Checksum(index, castagnoli))
}

// historyID names an edition of a file.
type historyID struct{ space, number, edition uint32 }

// name ends as those of Pebble's files of large values do, whose place these take.
func (id historyID) name() string {
	return fmt.Sprintf("%s%d-%d-%d%s", historyPrefix, id.space, id.number, id.edition, blobSuffix)
}

func isHistory(name string) bool {
	return strings.HasPrefix(name, historyPrefix) && strings.HasSuffix(name, blobSuffix)
}

func parseHistoryName(name string) (id historyID, ok bool) {
	_, err := fmt.Sscanf(name, historyPrefix+"%d-%d-%d", &id.space, &id.number, &id.edition)
	return id, err == nil && id.name() == name
}

// indexSize takes the start of the file. It is false if the index is damaged or cut short.
func (id historyID) indexSize(b []byte) (int, bool) {
	if id.edition == 0 {
		return 0, true
	}
	if len(b) < 4 {
		return 0, false
	}
	size := int(le.Uint32(b))
	return size, size >= 8 && size <= len(b) && crc32.Checksum(b[:size-4], castagnoli) == le.Uint32(b[size-4:])
}

// verify checks a file's first bytes by their own checksums. What a crash left after them is of no use.
func (id historyID) verify(data []byte, size int64) error {
	if int64(len(data)) < size {
		return damaged("%s has %d of its %d bytes", id.name(), len(data), size)
	}
	at, ok := id.indexSize(data[:size])
	if !ok {
		return damaged("%s has a bad index", id.name())
	}
	if at += soundBytes(data[at:size]); int64(at) < size {
		return damaged("%s has a bad record at offset %d", id.name(), at)
	}
	return nil
}

// unknownReach is that of records which may show any entry of their group's log.
const unknownReach = math.MaxUint64

// historyFile is what the KV says of a file. It changes in the same batch as the pointers to it.
type historyFile struct {
	historyID
	size  int64
	dead  int64  // About how many of its bytes no pointer names. If it is 0, there are none.
	reach uint64 // No record shows a later entry of the group's log.
}

func historyKey(space, number uint32) []byte {
	return binary.BigEndian.AppendUint32(appendKey(nil, filePrefix, space, nil), number)
}

func fileNumberOf(key []byte) uint32 { return binary.BigEndian.Uint32(key[prefixSize:]) }

func (f historyFile) encode() []byte {
	return appendNumbers(nil, uint64(f.edition), uint64(f.size), uint64(f.dead), f.reach)
}

func (d *decoder) historyFile(space, number uint32) historyFile {
	return historyFile{historyID{space, number, uint32(d.number())}, int64(d.number()), int64(d.number()), d.number()}
}
