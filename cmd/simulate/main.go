// Command simulate runs seeds of the deterministic simulator. docs/simulator.md is its manual.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"intentledger/internal/rigs/sim"
	"intentledger/internal/server/memory"
)

const usage = `simulate runs clusters under faults in virtual time, and checks every promise.

  simulate -seeds 100000          seeds 1 to 100,000, on every core
  simulate -seed 4711 -trace      one seed, with all that happens in it
  simulate -seeds 500 -length 2m  longer runs

It exits with 1 if a seed fails.

`

func main() {
	var o sim.Options
	first := flag.Uint64("seed", 1, "the first seed")
	count := flag.Uint64("seeds", 1, "how many seeds to run")
	flag.DurationVar(&o.Length, "length", 0, "virtual time under faults (default 2s to 16s, by seed)")
	trace := flag.Bool("trace", false, "print the faults, requests, replies and commits of one seed")
	flag.BoolVar(&o.Envelopes, "envelopes", false, "add the traffic between nodes to the trace")
	flag.StringVar(&o.OnlyWith, "only-with", "", "pass over the seeds that have not enabled the fault of this `NAME`")
	most := flag.Int("failures", 1, "stop after this many seeds have failed")
	lines := flag.Int("lines", 40, "replay the first seed that fails, and print so many lines of its trace; 0 for no replay")
	flag.Usage = func() {
		fmt.Fprint(flag.CommandLine.Output(), usage)
		flag.PrintDefaults()
	}
	flag.Parse()
	if flag.NArg() > 0 || *count == 0 || *most < 1 || o.Length < 0 || *trace && *count > 1 {
		fmt.Fprintln(os.Stderr, "simulate: it takes no arguments; -seeds, -failures and -length must be positive; -trace is for one seed")
		os.Exit(2)
	}
	// A run keeps little alive, so the default would collect hundreds of times a second.
	debug.SetGCPercent(2000)
	const heapBytes = 2 << 30
	memory.AdviseHugePages(heapBytes)
	debug.SetMemoryLimit(heapBytes)

	clean := false
	if *trace {
		out := bufio.NewWriter(os.Stdout)
		o.Trace = out
		clean = sim.Run(*first, o).Failure == nil
		out.Flush()
	} else {
		clean = sweep(*first, *count, *most, *lines, o)
	}
	if !clean {
		os.Exit(1)
	}
}

func sweep(first, count uint64, mostFailures, lines int, o sim.Options) (clean bool) {
	began := time.Now()
	times, seeds := map[string]int{}, map[string]int{}
	var ran, failed int
	var virtual time.Duration
	for r := range sim.Sweep(first, count, o) {
		ran++
		virtual += r.Elapsed
		for what, n := range r.Counts {
			times[what] += n
			seeds[what]++
		}
		if r.Failure == nil {
			continue
		}
		if failed++; failed == 1 && lines > 0 {
			fmt.Print(sim.Explain(r.Seed, o, lines))
		}
		summary, _, _ := strings.Cut(r.Failure.Error(), "\n")
		if fmt.Printf("seed %d fails %s\n", r.Seed, summary); failed == mostFailures {
			return false
		}
	}
	fmt.Printf("%12s %9s\n", "times", "seeds")
	for _, what := range slices.Sorted(maps.Keys(times)) {
		fmt.Printf("%12d %9d  %s\n", times[what], seeds[what], what)
	}
	fmt.Printf("%d seeds from %d on: %d clean, %d failed; %v simulated in %v\n",
		ran, first, ran-failed, failed, virtual.Round(time.Second), time.Since(began).Round(100*time.Millisecond))
	return ran > 0 && failed == 0
}
