package tasks

import "intentledger/internal/server/prefetch"

// A table maps hashes to slots, by open addressing. A lookup mostly reads one cache line, whose address
// follows from the hash alone and so can be prefetched. Go's map reads three, one after the other.
//
// Each cell lies at or after its hash's home, with no empty cell between. Several may have one hash.
type table struct {
	cells []cell // Their number is a power of two, and at most half are used.
	used  int
}

type cell struct {
	hash uint32
	id   slotID // 0 in an empty cell
}

const firstCells = 64

func newTable() table { return table{cells: make([]cell, firstCells)} }

// wrap turns a hash into its home, and the place after the last cell into the first.
func (t *table) wrap(at uint32) uint32 { return at & uint32(len(t.cells)-1) }

func (t *table) prefetch(hash uint32) { prefetch.Value(&t.cells[t.wrap(hash)]) }

// find returns the first slot with a hash from a place on, or 0, and the place after it. A search begins at the hash itself.
func (t *table) find(hash, from uint32) (id slotID, next uint32) {
	for at := t.wrap(from); ; at = t.wrap(at + 1) {
		if c := t.cells[at]; c.id == 0 || c.hash == hash {
			return c.id, at + 1
		}
	}
}

func (t *table) add(c cell) {
	if t.used++; 2*t.used > len(t.cells) {
		t.grow()
	}
	t.place(c)
}

func (t *table) place(c cell) {
	at := t.wrap(c.hash)
	for t.cells[at].id != 0 {
		at = t.wrap(at + 1)
	}
	t.cells[at] = c
}

func (t *table) grow() {
	old := t.cells
	t.cells = make([]cell, 2*len(old))
	for _, c := range old {
		if c.id != 0 {
			t.place(c)
		}
	}
}

// remove takes a cell that is in the table. It moves later cells back, so that the gap hides none of them.
func (t *table) remove(c cell) {
	gap := t.wrap(c.hash)
	for t.cells[gap] != c {
		gap = t.wrap(gap + 1)
	}
	for at := t.wrap(gap + 1); t.cells[at].id != 0; at = t.wrap(at + 1) {
		fromHome, fromGap := t.wrap(at-t.cells[at].hash), t.wrap(at-gap)
		if fromHome >= fromGap {
			t.cells[gap], gap = t.cells[at], at
		}
	}
	t.cells[gap] = cell{}
	t.used--
}
