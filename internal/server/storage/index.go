package storage

import (
	"slices"
	"sort"
)

// location is where an entry's bytes lie. It holds no pointer, so the collector skips the index.
type location struct{ segment, offset, size uint32 }

// vacant reports that damage took the entry's bytes. The segment is then no later than the one
// that held them, so that the log is not compacted past the entry before it is applied.
func (a location) vacant() bool { return a.size == 0 }

func (a location) before(b location) bool {
	return a.segment < b.segment || a.segment == b.segment && a.offset < b.offset
}

// index knows the term and the location of each of a group's entries.
type index struct {
	base      Point      // The entry before the first.
	locations []location // Ascending, since an append replaces all that follows it.
	terms     []Point    // The entries whose term differs from the one before.
	vacancies bool       // Some location may be vacant.
}

func (x *index) lastIndex() uint64 { return x.base.Index + uint64(len(x.locations)) }

func (x *index) location(i uint64) location { return x.locations[i-x.base.Index-1] }

// termsThrough counts the changes of term at or before entry i.
func (x *index) termsThrough(i uint64) int {
	if n := len(x.terms); n == 0 || x.terms[n-1].Index <= i {
		return n
	}
	return sort.Search(len(x.terms), func(n int) bool { return x.terms[n].Index > i })
}

// point returns the position of entry i, which is the base or one of the entries.
func (x *index) point(i uint64) Point {
	if n := x.termsThrough(i); n > 0 {
		return Point{i, x.terms[n-1].Term}
	}
	return Point{i, x.base.Term}
}

func (x *index) add(term uint64, at location) {
	if last := x.point(x.lastIndex()); term != last.Term {
		x.terms = append(x.terms, Point{last.Index + 1, term})
	}
	x.locations = append(x.locations, at)
	x.vacancies = x.vacancies || at.vacant()
}

// spans reports whether p is the position of the base or of an entry.
func (x *index) spans(p Point) bool {
	return p.Index >= x.base.Index && p.Index <= x.lastIndex() && x.point(p.Index) == p
}

// cutAfter removes the entries that follow entry i.
func (x *index) cutAfter(i uint64) {
	x.locations = x.locations[:i-x.base.Index]
	x.terms = x.terms[:x.termsThrough(i)]
}

// cutFirst removes the first n entries.
func (x *index) cutFirst(n int) {
	x.base = x.point(x.base.Index + uint64(n))
	x.terms = x.terms[x.termsThrough(x.base.Index):]
	if x.locations = x.locations[n:]; len(x.locations) < n {
		x.locations = slices.Clone(x.locations) // A group that went quiet frees its array.
	}
}

// countThrough counts the entries in that segment and earlier ones.
func (x *index) countThrough(segment uint32) int {
	return sort.Search(len(x.locations), func(n int) bool { return x.locations[n].segment > segment })
}
