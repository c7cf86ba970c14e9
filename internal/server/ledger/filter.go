package ledger

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A mark is a hash of something in the archive that the usual path asks about, expecting to
// find nothing: a step's name, a bucket of slots, or the token of a live attempt's claim.
// Marks are stored, so that a filter of any size can be built without reading the archive.
type mark uint32

const golden = 0x9e3779b97f4a7c15

func markOf(hash uint64) mark   { return mark(hash * golden >> 32) }
func stepMark(name string) mark { return markOf(xxhash.Sum64String(name)) }
func tokenMark(k token) mark    { return markOf(binary.LittleEndian.Uint64(k[:])) }

// bits picks the mark's six bits in a word.
func (m mark) bits() (set uint64) {
	for hash, i := uint64(m)*golden, 0; i < 6; hash, i = hash<<6, i+1 {
		set |= 1 << (hash >> 58)
	}
	return set
}

// A filter is a Bloom filter that keeps each mark in one word, so that a test costs one cache
// miss. It is built with 24 bits for each mark, and is full at 12, where it wrongly says
// "maybe" about once in a hundred.
type filter struct {
	words []uint64
	room  int // Marks until it is full.
}

func newFilter(marks int) filter {
	marks = 2*marks + 64
	return filter{words: make([]uint64, marks*12/64), room: marks}
}

func (f *filter) word(m mark) *uint64 { return &f.words[uint64(m)*uint64(len(f.words))>>32] }

// encodeMarks returns the stored form: each mark once, as a word32.
func encodeMarks(marks []mark) []byte {
	slices.Sort(marks)
	var c codec
	for _, m := range slices.Compact(marks) {
		c.Word32((*uint32)(&m))
	}
	return c.Buf
}

// add takes marks as they are stored.
func (f *filter) add(marks []byte) {
	for ; len(marks) >= 4; marks = marks[4:] {
		m := mark(binary.LittleEndian.Uint32(marks))
		*f.word(m) |= m.bits()
		f.room--
	}
}

// mayHave is false only if the archive has nothing with that mark. The filter is built when
// it is first needed, and again when it is full.
func (t *taskState) mayHave(m mark) bool {
	a := t.archive
	if a == nil || a.end == 0 {
		return false
	}
	if a.filter.room <= 0 {
		t.buildFilter()
	}
	bits := m.bits()
	return *a.filter.word(m)&bits == bits
}

func (t *taskState) buildFilter() {
	a := t.archive
	var runs [][]byte
	size := 0
	t.env.Store.Scan(t.familyKey(familyMarks), t.numberedKey(familyMarks, uint64(a.end)+1), func(_, marks []byte) bool {
		runs, size = append(runs, bytes.Clone(marks)), size+len(marks)
		return true
	})
	a.filter = newFilter(size / 4)
	for _, marks := range runs {
		a.filter.add(marks)
	}
}
