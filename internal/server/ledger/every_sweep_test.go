package ledger_test

import (
	"cmp"
	"flag"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"intentledger/internal/common/release"
)

var (
	everyCalls    = flag.Int("every.calls", 2, "how many calls the programs of the exhaustive check have")
	everyFailures = flag.Int("every.failures", 1, "how many of a step's attempts may fail")
	everyMenu     = flag.Bool("every.menu", false, "every test runs all menus, and not only that of sales")
	everyOther    = flag.Int("every.other", 1, "how many calls a retry may have that runs another program")
	everyParts    = flag.Int("every.parts", 1, "into how many parts the programs are dealt")
	everyPart     = flag.Int("every.part", 0, "the part to run")
	everyLevel    = flag.Uint("every.level", release.Level, "the cluster's level")
	everyReopen   = flag.Bool("every.reopen", false, "the task is stored and read back after each failed attempt")
	everyBook     = flag.Int("every.book", 0, "how many calls a step's book takes, if not as in production")
	everyShown    = flag.Int("every.shown", 2, "how many of the shortest runs of each outcome are printed")
)

// An outcome is the verdict on one run.
type outcome struct {
	class class
	how   string
}

type class string

const (
	wrongAndUnlisted class = "wrong"
	wrongButListed   class = "wrong but listed"
	safe             class = "safe" // It is refused or listed, although nothing is wrong.
	right            class = "right"
)

// A tally counts the outcomes that one goroutine has seen.
type tally struct {
	runs  map[outcome]int
	shown map[outcome][]string
}

// add words only some of the runs, since that costs more than a run does.
func (t *tally) add(o outcome, w *world) {
	if t.runs[o]++; o.class != right && (t.runs[o] < 20**everyShown || t.runs[o]%100 == 0) {
		t.shown[o] = append(t.shown[o], w.transcript())
	}
}

// sweep visits some cases on all cores, and fails if any run is wrong.
func sweep[Case any](t *testing.T, cases []Case, visit func(Case, *tally)) {
	sweepNumbers(t, len(cases), func(n int, found *tally) { visit(cases[n], found) })
}

// sweepNumbers is sweep for the cases from 0 up to a count.
func sweepNumbers(t *testing.T, cases int, visit func(int, *tally)) {
	defer debug.SetGCPercent(debug.SetGCPercent(1000)) // Little stays alive, so the default would collect all the time.
	var (
		next    atomic.Int64
		workers sync.WaitGroup
	)
	tallies := make([]tally, runtime.GOMAXPROCS(0))
	for i := range tallies {
		tallies[i] = tally{map[outcome]int{}, map[outcome][]string{}}
		workers.Go(func() {
			for n := next.Add(1) - 1; n < int64(cases); n = next.Add(1) - 1 {
				if partOf(n) == *everyPart {
					visit(int(n), &tallies[i])
				}
			}
		})
	}
	workers.Wait()
	for _, other := range tallies[1:] {
		for o, runs := range other.runs {
			tallies[0].runs[o] += runs
			tallies[0].shown[o] = append(tallies[0].shown[o], other.shown[o]...)
		}
	}
	tallies[0].report(t)
}

// partOf scatters the cases, so that each part is a fair sample.
func partOf(n int64) int { return int(uint64(n) * 0x9e3779b97f4a7c15 >> 33 % uint64(*everyParts)) }

func (t *tally) report(tb testing.TB) {
	classes, all := map[class]int{}, 0
	inOrder := func(a, b outcome) int { return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.how, b.how)) }
	for _, o := range slices.SortedFunc(maps.Keys(t.runs), inOrder) {
		classes[o.class], all = classes[o.class]+t.runs[o], all+t.runs[o]
		tb.Logf("%9d %s: %s", t.runs[o], o.class, o.how)
		shortestFirst := slices.SortedFunc(slices.Values(t.shown[o]), func(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) })
		for _, transcript := range shortestFirst[:min(*everyShown, len(shortestFirst))] {
			tb.Log("            ", transcript)
		}
	}
	tb.Logf("%d runs: %d wrong, %d wrong but listed, %d safe", all, classes[wrongAndUnlisted], classes[wrongButListed], classes[safe])
	if classes[wrongAndUnlisted]+classes[wrongButListed] > 0 || classes[right] == 0 {
		tb.Fail()
	}
}
