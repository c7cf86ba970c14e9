package model

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"testing"

	"intentledger/internal/server/wire"
)

var (
	firstSeed = flag.Uint64("first", 0, "the first trip's seed")
	seeds     = flag.Uint64("seeds", seedsInCI, "how many trips to run")
	requests  = flag.Int("requests", 50, "how many requests a trip has")
)

const seedsInCI = 2000

// A setting is what a search's trips have in common.
type setting struct {
	level uint32
	whole bool // It takes in what is known to disagree: see journal/bugs/VF7.
}

// Level 6 is that of a cluster which is being upgraded.
func TestTheLedgerAnswersAsTheModelPredicts(t *testing.T) {
	for _, level := range []uint32{wire.StatedLevel - 1, wire.StatedLevel} {
		t.Run(fmt.Sprint("level", level), func(t *testing.T) { compare(t, setting{level: level}) })
	}
}

func compare(t *testing.T, with setting) {
	workers := uint64(min(runtime.GOMAXPROCS(0), 8))
	tally := map[string]int{}
	failures := map[string][]*failure{} // By kind.
	var mutex sync.Mutex
	var group sync.WaitGroup
	for worker := range workers {
		group.Go(func() {
			for i := worker; i < *seeds; i += workers {
				branches := map[string]int{}
				failed := runTrip(with, *firstSeed+i, branches)
				mutex.Lock()
				for branch := range branches {
					tally[branch]++
				}
				if failed != nil {
					failures[failed.kind] = append(failures[failed.kind], failed)
				}
				mutex.Unlock()
			}
		})
	}
	group.Wait()

	commonestFirst := func(a, b []*failure) int { return len(b) - len(a) }
	for _, alike := range slices.SortedFunc(maps.Values(failures), commonestFirst) {
		f := slices.MinFunc(alike, func(a, b *failure) int { return len(a.trace) - len(b.trace) })
		var seeds []uint64
		for _, other := range alike[:min(len(alike), 10)] {
			seeds = append(seeds, other.seed)
		}
		f = f.shrunk()
		t.Errorf("%d trips, such as %v: %s. Seed %d shrinks to:\n%s%s", len(alike), seeds, f.kind, f.seed, f.transcript(), f.detail)
	}
	if t.Failed() {
		return
	}
	for _, branch := range slices.Sorted(maps.Keys(tally)) {
		t.Logf("in %5d trips: %s", tally[branch], branch)
	}
	for _, branch := range rareBranches {
		if tally[branch] == 0 && *seeds >= seedsInCI {
			t.Errorf("no trip reached %q", branch)
		}
	}
}
