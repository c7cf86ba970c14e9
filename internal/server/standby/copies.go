package standby

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
)

// Copies says how much a partition has of each of the first cluster's that shares tasks with it.
// They are in the order of their hashes. One is listed once it has been copied whole.
type Copies []*v1.SourceCopy

// With returns a new list that has come as far as reached, unless the copy had not come as far as afterIndex.
// Two commands may copy at once, so no position goes back. The time does, if a clock was ahead.
func (c Copies) With(reached *v1.SourceCopy, afterIndex uint64) (_ Copies, fits bool) {
	i, found := slices.BinarySearchFunc(c, reached.FirstHash, func(s *v1.SourceCopy, hash uint64) int { return cmp.Compare(s.FirstHash, hash) })
	c, next := slices.Clone(c), reached.CloneVT()
	if !found {
		return slices.Insert(c, i, next), afterIndex == 0
	}
	had := c[i]
	if next.WholeBeforeMs == 0 || had.Position.GetIndex() > next.Position.GetIndex() {
		next.WholeBeforeMs, next.Served, next.Held = had.WholeBeforeMs, had.Served, had.Held
	}
	if had.Position.GetIndex() > next.Position.GetIndex() {
		next.Position = had.Position
	}
	if Floors(had.Floors).Highest() > Floors(next.Floors).Highest() {
		next.Floors = had.Floors
	}
	next.SealedFor = max(next.SealedFor, had.SealedFor)
	c[i] = next
	return c, afterIndex <= had.Position.GetIndex()
}

// WholeBeforeMs is the time before which a partition has every write, or 0 if it has yet to be copied whole.
func (c Copies) WholeBeforeMs(routes []*v1.Route, partition uint32) int64 {
	next, last, unixMs := routes[partition-1].FirstHash, uint64(math.MaxUint64), int64(math.MaxInt64)
	if int(partition) < len(routes) {
		last = routes[partition].FirstHash - 1
	}
	for _, s := range c {
		if s.FirstHash > next {
			break
		}
		if next, unixMs = s.LastHash+1, min(unixMs, s.WholeBeforeMs); s.LastHash >= last {
			return unixMs
		}
	}
	return 0
}

// Held reports whether some source was held itself when it was last copied.
func (c Copies) Held() bool { return slices.ContainsFunc(c, (*v1.SourceCopy).GetHeld) }

// SealedFor reports whether each has been copied up to its seal for a switch.
func (c Copies) SealedFor(number uint64) bool {
	return number != 0 && !slices.ContainsFunc(c, func(s *v1.SourceCopy) bool { return s.SealedFor != number })
}

// Served returns their records of the time served.
func (c Copies) Served() (records [][]byte) {
	for _, s := range c {
		records = append(records, s.Served)
	}
	return records
}

// Floors is empty if none of the first cluster's partitions was ever held.
func (c Copies) Floors() (all Floors) {
	for _, s := range c {
		all = append(all, &v1.RangeFloor{FirstHash: s.FirstHash, Floor: Floors(s.Floors).at(s.FirstHash)})
		for _, f := range s.Floors {
			if s.FirstHash < f.FirstHash && f.FirstHash <= s.LastHash {
				all = append(all, f)
			}
		}
	}
	if all.Highest() == 0 {
		return nil
	}
	return all
}

// Floors are those that a partition's tasks had in an earlier cluster, in the order of their hashes.
type Floors []*v1.RangeFloor

// Of returns a task's.
func (f Floors) Of(task string) uint64 { return f.at(xxhash.Sum64String(task)) }

func (f Floors) at(hash uint64) uint64 {
	if after := sort.Search(len(f), func(i int) bool { return f[i].FirstHash > hash }); after > 0 {
		return f[after-1].Floor
	}
	return 0
}

// Highest is 0 for none.
func (f Floors) Highest() (floor uint64) {
	for _, one := range f {
		floor = max(floor, one.Floor)
	}
	return floor
}
