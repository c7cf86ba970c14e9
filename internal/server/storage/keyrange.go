package storage

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
)

// KeyRange is the keys in [Lo, Hi). A nil Hi is no bound.
type KeyRange struct{ Lo, Hi []byte }

// OneKey returns the range that holds only key.
func OneKey(key []byte) KeyRange {
	return KeyRange{bytes.Clone(key), slices.Concat(key, []byte{0})}
}

// Empty reports whether the range holds no key.
func (r KeyRange) Empty() bool { return !r.endsAfter(r.Lo) }

// Contains reports whether key is in the range.
func (r KeyRange) Contains(key []byte) bool { return bytes.Compare(r.Lo, key) <= 0 && r.endsAfter(key) }

// Overlaps reports whether some key is in both ranges.
func (r KeyRange) Overlaps(other KeyRange) bool { return !r.Intersect(other).Empty() }

// Intersect returns the keys that are in both ranges. It shares their bytes.
func (r KeyRange) Intersect(other KeyRange) KeyRange {
	if bytes.Compare(other.Lo, r.Lo) > 0 {
		r.Lo = other.Lo
	}
	if other.Hi != nil && r.endsAfter(other.Hi) {
		r.Hi = other.Hi
	}
	return r
}

func (r KeyRange) String() string {
	if r.Hi == nil {
		return fmt.Sprintf("[%q, end)", r.Lo)
	}
	return fmt.Sprintf("[%q, %q)", r.Lo, r.Hi)
}

func (r KeyRange) endsAfter(key []byte) bool { return r.Hi == nil || bytes.Compare(key, r.Hi) < 0 }

func (r KeyRange) clone() KeyRange { return KeyRange{bytes.Clone(r.Lo), bytes.Clone(r.Hi)} }

// rangeSet is sorted, and its ranges are neither empty nor touch each other. It is immutable.
type rangeSet []KeyRange

// union returns the keys that are in any of the ranges.
func union(ranges []KeyRange) rangeSet {
	ranges = slices.DeleteFunc(slices.Clone(ranges), KeyRange.Empty)
	slices.SortFunc(ranges, func(a, b KeyRange) int { return bytes.Compare(a.Lo, b.Lo) })
	var set rangeSet
	for _, r := range ranges {
		last := len(set) - 1
		switch {
		case last < 0 || set[last].Hi != nil && bytes.Compare(set[last].Hi, r.Lo) < 0:
			set = append(set, r)
		case set[last].Hi != nil && r.endsAfter(set[last].Hi):
			set[last].Hi = r.Hi
		}
	}
	return set
}

// overlapping returns those of the ranges that share a key with r.
func (s rangeSet) overlapping(r KeyRange) rangeSet {
	if len(s) == 0 || r.Empty() {
		return nil
	}
	s = s[sort.Search(len(s), func(i int) bool { return s[i].endsAfter(r.Lo) }):]
	return s[:sort.Search(len(s), func(i int) bool { return !r.endsAfter(s[i].Lo) })]
}

// around cuts s into the ranges that lie before all of other, those among it, and those after all of it.
func (s rangeSet) around(other rangeSet) (before, near, after rangeSet) {
	if len(other) == 0 {
		return nil, nil, s
	}
	from := sort.Search(len(s), func(i int) bool { return s[i].endsAfter(other[0].Lo) })
	to := sort.Search(len(s), func(i int) bool { return !other[len(other)-1].endsAfter(s[i].Lo) })
	return s[:from], s[from:to], s[to:]
}

// without returns the keys of s that are not in other.
func (s rangeSet) without(other rangeSet) rangeSet {
	var left rangeSet
	for _, r := range s {
		coveredToTheEnd := false
		for _, cut := range other.overlapping(r) {
			if bytes.Compare(r.Lo, cut.Lo) < 0 {
				left = append(left, KeyRange{r.Lo, cut.Lo})
			}
			r.Lo, coveredToTheEnd = cut.Hi, cut.Hi == nil
		}
		if !coveredToTheEnd && !r.Empty() {
			left = append(left, r)
		}
	}
	return left
}

// has reports whether r is exactly one of the ranges.
func (s rangeSet) has(r KeyRange) bool {
	found := s.overlapping(r)
	return len(found) == 1 && bytes.Equal(found[0].Lo, r.Lo) && bytes.Equal(found[0].Hi, r.Hi)
}

// Subtract returns the keys that are in some range of from and in none of cut, as sorted ranges
// that do not touch each other.
func Subtract(from, cut []KeyRange) []KeyRange { return union(from).without(union(cut)) }
