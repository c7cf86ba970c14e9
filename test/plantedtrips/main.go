// Command plantedtrips shows that wayfarer catches bugs in the rules for whole trips. It builds the
// nodes with each of bugs.go laid over the shipping code, and demands that the audit shows it. The
// unplanted build must pass the same run. Run it from the module's root:
//
//	go run ./test/plantedtrips [-scale X] [-parallel N] [part of a name]
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"intentledger/internal/rigs/wayfarer/report"
	"intentledger/test/overlay"
)

const workload = "workloads/whole-trips.json"

func main() {
	scale := flag.Float64("scale", 0.1, "multiplies the workload's rate")
	parallel := flag.Int("parallel", 3, "clusters to run side by side")
	flag.Parse()
	if err := run(*scale, max(*parallel, 1), flag.Arg(0)); err != nil {
		fmt.Fprintln(os.Stderr, "plantedtrips:", err)
		os.Exit(1)
	}
}

func run(scale float64, parallel int, filter string) error {
	chosen := slices.DeleteFunc(slices.Clone(bugs), func(b bug) bool { return !strings.Contains(b.name, filter) })
	if len(chosen) == 0 {
		return fmt.Errorf("no bug's name contains %q", filter)
	}
	var group errgroup.Group
	group.SetLimit(parallel)
	for _, b := range append(chosen, bug{name: "the unplanted build"}) {
		group.Go(func() error {
			r, err := b.play(scale)
			if err == nil {
				err = b.judge(r)
			}
			if err != nil {
				fmt.Printf("FAILED  %s: %v\n", b.name, err)
				return errors.New("not every run ended as it should")
			}
			return nil
		})
	}
	return group.Wait()
}

func (b bug) judge(r *report.Report) error {
	r.Audit[listedTrips] = r.ListedTrips
	unplanted := b.shows == ""
	switch {
	case unplanted && (!r.Passed || r.ListedTrips > 0):
		return fmt.Errorf("%d trips are listed, and the failures are %q", r.ListedTrips, r.Failures)
	case unplanted:
		fmt.Printf("clean   %-58s in %d paid trips\n", b.name, r.PaidTrips)
	case r.Audit[b.shows] == 0:
		return fmt.Errorf("%s is 0 in %v", b.shows, r.Audit)
	default:
		fmt.Printf("caught  %-58s %s %d in %d paid trips\n", b.name, b.shows, r.Audit[b.shows], r.PaidTrips)
	}
	return nil
}

// play runs the workload on nodes that have the bug.
func (b bug) play(scale float64) (*report.Report, error) {
	dir, err := os.MkdirTemp("", "plantedtrips")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	if _, err := overlay.Build("intentledger", dir, b.edits()); err != nil {
		return nil, err
	}
	wayfarer, err := overlay.Build("wayfarer", dir, nil) // It starts the intentledger beside it.
	if err != nil {
		return nil, err
	}
	file := filepath.Join(dir, "report.json")
	// A run that finds a bug exits with 1, so only a missing report is an error.
	out, exit := exec.Command(wayfarer, "run", workload, "--scale", fmt.Sprint(scale), "--node-cpus", "0", "--report", file).CombinedOutput()
	var r report.Report
	text, err := os.ReadFile(file)
	if err == nil {
		err = json.Unmarshal(text, &r)
	}
	if err != nil {
		return nil, fmt.Errorf("wayfarer did not get to a verdict: %w\n%s", errors.Join(exit, err), out)
	}
	return &r, nil
}
