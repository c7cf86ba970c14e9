// Command planted shows that the simulator catches bugs. It builds the simulator with each of
// bugs.go laid over the shipping code, and demands that some seed fails. The unplanted build
// must then pass every seed up to the last that was needed. The bugs of law.go must each fail
// test/model. Run it from within the module:
//
//	go run ./test/planted [-seeds N] [part of a name]
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"intentledger/test/overlay"
)

// coresPerHunt is what one build keeps busy. Most bugs take far longer to build than to catch.
const coresPerHunt = 3

var failedSeed = regexp.MustCompile(`(?m)^seed (\d+) fails ([^:]+):`)

func main() {
	seeds := flag.Uint64("seeds", 20000, "give up on a bug after this many seeds")
	flag.Parse()
	if err := run(*seeds, flag.Arg(0)); err != nil {
		fmt.Fprintln(os.Stderr, "planted:", err)
		os.Exit(1)
	}
}

func run(seeds uint64, filter string) error {
	forSimulator, forStays, forModel := named(bugs, filter), named(accountBugs, filter), named(lawBugs, filter)
	rare, forStandby, ofReads := named(rareAccountBugs, filter), named(standbyBugs, filter), named(rareReadBugs, filter)
	ofHolds := named(crowdedHoldBugs, filter)
	if len(forSimulator)+len(forStays)+len(forModel)+len(rare)+len(forStandby)+len(ofReads)+len(ofHolds) == 0 {
		return fmt.Errorf("no bug's name contains %q", filter)
	}
	return errors.Join(model.catch(forModel), accountTests.catch(rare), lateConfirmation.catch(ofReads), catchBySimulator(forSimulator, 1, seeds),
		catchBySimulator(forStays, firstSeedWithStays, seeds), catchBySimulator(forStandby, firstSeedWithStandby, seeds),
		catchBySimulator(ofReads, firstSeedWithLateAnswers, seeds), crowdedHold.catch(ofHolds))
}

func named(all []bug, part string) []bug {
	return slices.DeleteFunc(slices.Clone(all), func(b bug) bool { return !strings.Contains(b.name, part) })
}

func catchBySimulator(chosen []bug, first, seeds uint64) error {
	if len(chosen) == 0 {
		return nil
	}
	caughtAt := make([]uint64, len(chosen))
	var hunts errgroup.Group
	hunts.SetLimit(max(runtime.GOMAXPROCS(0)/coresPerHunt, 1))
	for i, b := range chosen {
		hunts.Go(func() (err error) {
			caughtAt[i], err = b.report(first, seeds)
			return err
		})
	}
	if err := hunts.Wait(); err != nil {
		return err
	}
	last := slices.Max(caughtAt)
	seed, check, err := bug{}.hunt(first, last-first+1)
	if err != nil {
		return err
	}
	if check != "" {
		return fmt.Errorf("the unplanted build fails seed %d too, on %s", seed, check)
	}
	fmt.Printf("All %d bugs were caught, and the unplanted build passes seeds %d to %d.\n", len(chosen), first, last)
	return nil
}

// report prints what becomes of a bug, and returns the seed that catches it.
func (b bug) report(first, seeds uint64) (uint64, error) {
	seed, check, err := b.hunt(first, seeds)
	switch {
	case err != nil:
		fmt.Printf("BROKEN  %-58s %v\n", b.name, err)
		return 0, fmt.Errorf("%q could not be tried", b.name)
	case check == "":
		fmt.Printf("MISSED  %-58s in %d seeds\n", b.name, seeds)
		return 0, fmt.Errorf("%q was not caught", b.name)
	}
	fmt.Printf("caught  %-58s seed %4d  %s\n", b.name, seed, check)
	return seed, nil
}

func (b bug) overlay() []overlay.Edit {
	if len(b.edits) == 0 {
		return nil
	}
	edits := []overlay.Edit{overlay.WithoutCore}
	for _, e := range b.edits {
		edits = append(edits, overlay.Edit{File: "internal/server/" + e.file, Old: e.old, New: e.new})
	}
	return edits
}

// hunt returns the first seed that fails and the check that it breaks, or no check if none does.
func (b bug) hunt(first, seeds uint64) (seed uint64, check string, err error) {
	scratch, err := os.MkdirTemp("", "planted")
	if err != nil {
		return 0, "", err
	}
	defer os.RemoveAll(scratch)
	binary, err := overlay.Build("simulate", scratch, b.overlay())
	if err != nil {
		return 0, "", err
	}
	out, err := exec.Command(binary, "-seed", fmt.Sprint(first), "-seeds", fmt.Sprint(seeds)).CombinedOutput()
	if err == nil {
		return 0, "", nil
	}
	match := failedSeed.FindSubmatch(out)
	if match == nil {
		return 0, "", fmt.Errorf("the simulator did not get to a verdict: %w\n%s", err, out)
	}
	seed, err = strconv.ParseUint(string(match[1]), 10, 64)
	return seed, string(match[2]), err
}
