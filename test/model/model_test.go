package model

import (
	"flag"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
)

var (
	firstSeed = flag.Uint64("first", 0, "the first trip's seed")
	seeds     = flag.Uint64("seeds", seedsInCI, "how many trips to run")
	requests  = flag.Int("requests", 50, "how many requests a trip has")
)

const seedsInCI = 2000

// A failure is a trip that ended in a disagreement.
type failure struct {
	disagreement
	seed uint64
	trip *trip
}

func runTrip(seed uint64, tally map[string]int) (failed *failure) {
	t := &trip{
		model: newRecord(tally), rng: rand.New(rand.NewPCG(seed, 0)),
		leader: newReplica(nil), reloaded: newReplica(tiny), follower: newReplica(nil),
	}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case disagreement:
			failed = &failure{cause, seed, t}
		default:
			panic(cause)
		}
	}()
	(&traffic{trip: t}).run(*requests)
	return nil
}

func TestTheLedgerAnswersAsTheModelPredicts(t *testing.T) {
	workers := uint64(min(runtime.GOMAXPROCS(0), 8))
	tally := map[string]int{}
	failures := map[string][]*failure{} // By kind.
	var mutex sync.Mutex
	var group sync.WaitGroup
	for worker := range workers {
		group.Go(func() {
			for i := worker; i < *seeds; i += workers {
				branches := map[string]int{}
				failed := runTrip(*firstSeed+i, branches)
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
		f := slices.MinFunc(alike, func(a, b *failure) int { return len(a.trip.trace) - len(b.trip.trace) })
		t.Errorf("%d trips: %s. The shortest has seed %d:\n%s%s", len(alike), f.kind, f.seed, f.trip.transcript(), f.detail)
	}
	for _, branch := range slices.Sorted(maps.Keys(tally)) {
		t.Logf("in %5d trips: %s", tally[branch], branch)
	}
	for _, branch := range rareBranches {
		if tally[branch] == 0 && *seeds >= seedsInCI && len(failures) == 0 {
			t.Errorf("no trip reached %q", branch)
		}
	}
}
