package sim

import (
	"flag"
	"io"
	"strings"
	"testing"
	"time"
)

// A third of the seeds close their tasks early, which leaves 500 whose tasks run to the end.
var seeds = flag.Uint64("seeds", 750, "how many seeds TestSeeds runs")

// A sweep in which these never happen proves little.
var rareBranches = []string{
	"agent: a zombie's commit refused",
	"agent: delivered twice",
	"agent: resolved another step's claim",
	"answer: BUSY", "answer: CONFLICT", "answer: DRIFT", "answer: KEPT", "answer: OVER_BUDGET", "answer: UNRESOLVED",
	"check: answer linearized", "check: expiry justified", "check: replica's state compared",
	"claim: CANCELLING to COMPENSATED", "claim: CANCELLING to FOUND", "claim: FOUND to COMMITTED",
	"claim: IN_DOUBT to VOID", "claim: VOID to STRAY",
	"disk: crash in the middle of a job", "disk: rolled back", "disk: wiped",
	"client: read at a deposed leader", "group: members changed",
	"log: deleted payloads are erased", "log: giving up a replica", "log: installed a snapshot",
	"log: the disk lacks entries that it once acknowledged; forcing an election",
	"node: damage found, disk opened again", "disk: several damaged at once",
	"disk: a run of records lost", "log: mended the state", "log: renewed the state",
	"log: fetched the lost entries", "log: dropped lost entries that no replica needs",
	"node: rebuilt after losing data", "node: stopped by a disk error",
	"node: a former member's disk discarded", "person: settled a claim",
	"answer: UNDONE", "agent: reopened a step", "check: an effect's one successor", "claim: CLAIMED to VOID", "claim: STRAY to DUPLICATE",
	"check: a waiting claim's age", "check: time in doubt carried over", "check: a shorter bound refused", "worker: did not repeat a call",
	"answer: CLOSED", "closed: keeping", "closed: cancelling", "closed: an effect cancelled", "closed: an effect kept", "closed: tombstone",
	"answer: UNMET", "answer: UNFOUNDED", "tour: audited", "tour: a group granted", "tour: a group refused",
	"tour: made with SUCCESSION_REPLACE", "tour: made with SUCCESSION_SWAP", "tour: made with SUCCESSION_AMEND",
	"tour: REPORT_CONFIRMED", "tour: REPORT_ENDED", "tour: REPORT_UNDO_FAILED", "tour: a report before the commit",
	"tour: a swap waited for its confirmation", "tour: cancelled after its swap", "tour: a chain cancelled",
	"tour: cancelled on the loss of its base", "tour: a charge kept on a new base", "tour: an unfounded charge listed",
	"tour: a dispute settled", "tour: a failed amendment listed",
}

func TestSeeds(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for r := range Sweep(1, *seeds, Options{}) {
		if r.Failure != nil {
			t.Fatal(Explain(r.Seed, Options{}, 40))
		}
		for what, n := range r.Counts {
			counts[what] += n
		}
	}
	for _, what := range rareBranches {
		if counts[what] == 0 {
			t.Errorf("this never happened: %s", what)
		}
	}
	for _, f := range allFaults {
		if counts["fault: "+f.name] == 0 {
			t.Errorf("this fault never struck: %s", f.name)
		}
	}
}

func TestLongRuns(t *testing.T) {
	t.Parallel()
	o := Options{Length: time.Minute}
	for r := range Sweep(1, 8, o) {
		if r.Failure != nil {
			t.Fatal(Explain(r.Seed, o, 40))
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	seen := map[uint64]bool{}
	for first := range Sweep(1, *seeds/10, Options{}) {
		again := Run(first.Seed, Options{Trace: io.Discard})
		if again.Fingerprint != first.Fingerprint || again.Elapsed != first.Elapsed {
			t.Errorf("seed %d ran for %v, and then differently for %v", first.Seed, first.Elapsed, again.Elapsed)
		}
		if seen[first.Fingerprint] {
			t.Errorf("seed %d has the fingerprint of another", first.Seed)
		}
		seen[first.Fingerprint] = true
	}
	var traces [2]strings.Builder
	for i := range traces {
		Run(7, Options{Trace: &traces[i], Envelopes: true})
	}
	if traces[0].Len() == 0 || traces[0].String() != traces[1].String() {
		t.Error("two traces of one seed differ")
	}
}

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		if r := Run(seed, Options{}); r.Failure != nil {
			b.Fatalf("seed %d: %v", seed, r.Failure)
		}
	}
}

func TestASweepForOneFaultPassesOverNoSeedInWhichItStrikes(t *testing.T) {
	t.Parallel()
	const name, count = "nodes change their release", 12
	chosen := map[uint64]bool{}
	for r := range Sweep(1, count, Options{OnlyWith: name}) {
		chosen[r.Seed] = true
	}
	for r := range Sweep(1, count, Options{}) {
		if r.Counts["fault: "+name] > 0 && !chosen[r.Seed] {
			t.Errorf("it passes over seed %d", r.Seed)
		}
	}
	if len(chosen) == 0 || len(chosen) == count {
		t.Errorf("it ran %d seeds of %d", len(chosen), count)
	}
}
