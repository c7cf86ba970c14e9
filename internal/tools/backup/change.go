package backup

import (
	"cmp"
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
)

// A change has the hash that orders it beside it.
type change struct {
	facts.Change
	hash uint64
}

func hashed(c facts.Change) change { return change{c, hashOf(c.Task)} }

// hashOf is the hash by which tasks are routed and stored.
func hashOf(task string) uint64 { return xxhash.Sum64String(task) }

func keyOf(c facts.Change) ledger.Key { return ledger.Key{Namespace: c.Namespace, Name: c.Task} }

func endOf(c facts.Change) uint64 { return c.Offset + uint64(len(c.Facts)) }

// continues reports whether next has the facts that come right after last's.
func continues(last, next facts.Change) bool {
	return keyOf(last) == keyOf(next) && endOf(last) == next.Offset && !taskstore.IsTombstone(last.Facts) && !taskstore.IsTombstone(next.Facts)
}

// compareChanges orders tasks as a node stores them. A task's tombstone comes first, so that a
// reader knows at once that the rest is void. Its facts follow by offset.
func compareChanges(a, b change) int {
	if a.hash != b.hash {
		return cmp.Compare(a.hash, b.hash)
	}
	if keyOf(a.Change) != keyOf(b.Change) {
		return taskstore.CompareTasks(keyOf(a.Change), keyOf(b.Change))
	}
	return cmp.Compare(rank(a.Change), rank(b.Change))
}

func rank(c facts.Change) uint64 {
	if taskstore.IsTombstone(c.Facts) {
		return 0
	}
	return 1 + c.Offset
}

// decode returns an entry's changes, which point into it.
func decode(data []byte) ([]facts.Change, error) {
	if len(data) == 0 {
		return nil, nil
	}
	if err := checkLevel(facts.LevelOf(data)); err != nil {
		return nil, err
	}
	var entry facts.Entry
	err := entry.Decode(data)
	for i := range entry.Changes {
		entry.Changes[i].Listing = facts.Unlisted // It is true only of that moment, and a backup joins changes.
	}
	return entry.Changes, err
}

func checkLevel(level uint32) error {
	if level > release.Level {
		return fmt.Errorf("the data is of level %d, and this intentledger reads up to level %d; use a later release", level, release.Level)
	}
	return nil
}

// A Range is the tasks whose names hash to First, to Last, or between.
type Range struct {
	First number `json:"first_hash"`
	Last  number `json:"last_hash"`
}

var allTasks = Range{0, math.MaxUint64}

func (r Range) holds(hash uint64) bool { return r.First <= number(hash) && number(hash) <= r.Last }

// overlap returns the tasks that are in both ranges, if there are any.
func (r Range) overlap(other Range) (Range, bool) {
	both := Range{max(r.First, other.First), min(r.Last, other.Last)}
	return both, both.First <= both.Last
}

// rangesOf returns the range of each route.
func rangesOf(routes []*v1.Route) []Range {
	ranges := make([]Range, len(routes))
	last := allTasks.Last
	for i := len(routes) - 1; i >= 0; i-- {
		ranges[i] = Range{number(routes[i].FirstHash), last}
		last = ranges[i].First - 1
	}
	return ranges
}
