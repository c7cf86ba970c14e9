package taskstore

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"intentledger/internal/server/ledger/history"
)

// A Mark is a hash of something in the archive that the usual path asks about, expecting to
// find nothing: a step's name, a bucket of slots, or the token of a live attempt's claim.
// Marks are stored, so that a filter of any size can be built without reading the archive.
type Mark uint32

const golden = 0x9e3779b97f4a7c15

// MarkOf shortens a hash.
func MarkOf(hash uint64) Mark { return Mark(hash * golden >> 32) }

// StepMark is that of a step's name.
func StepMark(name string) Mark { return MarkOf(xxhash.Sum64String(name)) }

// TokenMark is that of a claim.
func TokenMark(k Token) Mark { return MarkOf(binary.LittleEndian.Uint64(k[:])) }

// bits picks the mark's six bits in a word.
func (m Mark) bits() (set uint64) {
	for hash, i := uint64(m)*golden, 0; i < 6; hash, i = hash<<6, i+1 {
		set |= 1 << (hash >> 58)
	}
	return set
}

// A Filter is a Bloom filter that keeps each mark in one word, so that a test costs one cache
// miss. It is built with 24 bits for each mark, and is full at 12, where it wrongly says
// "maybe" about once in a hundred.
type Filter struct {
	words []uint64
	room  int // Marks until it is full.
}

func newFilter(marks int) Filter {
	marks = 2*marks + 64
	return Filter{words: make([]uint64, marks*12/64), room: marks}
}

func (f *Filter) word(m Mark) *uint64 { return &f.words[uint64(m)*uint64(len(f.words))>>32] }

// EncodeMarks returns the stored form: each mark once, as a word32.
func EncodeMarks(marks []Mark) []byte {
	slices.Sort(marks)
	var c history.Codec
	for _, m := range slices.Compact(marks) {
		c.Word32((*uint32)(&m))
	}
	return c.Buf
}

// Add takes marks as they are stored.
func (f *Filter) Add(marks []byte) {
	for ; len(marks) >= 4; marks = marks[4:] {
		m := Mark(binary.LittleEndian.Uint32(marks))
		*f.word(m) |= m.bits()
		f.room--
	}
}

// MayHave is false only if the mark was never added.
func (f *Filter) MayHave(m Mark) bool {
	bits := m.bits()
	return *f.word(m)&bits == bits
}

// Full is also true of the zero filter. A full one must be read anew.
func (f *Filter) Full() bool { return f.room <= 0 }

// Bytes is the memory that the filter takes.
func (f *Filter) Bytes() int { return 8 * len(f.words) }

// ReadFilter builds a filter of the marks that a task's summaries have added, up to the one with this end.
func ReadFilter(store Store, task Key, end history.Offset) Filter {
	var runs [][]byte
	size := 0
	store.Scan(task.FamilyKey(FamilyMarks), task.NumberedKey(FamilyMarks, uint64(end)+1), func(_, marks []byte) bool {
		runs, size = append(runs, bytes.Clone(marks)), size+len(marks)
		return true
	})
	f := newFilter(size / 4)
	for _, marks := range runs {
		f.Add(marks)
	}
	return f
}
