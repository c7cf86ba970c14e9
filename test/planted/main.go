// Command planted shows that the simulator catches bugs. It builds the simulator with all of bugs.go
// laid over the shipping code, wakes one bug at a time, and demands that some seed fails. With no bug
// awake, that seed must pass. The bugs of law.go must each fail
// test/model. Run it from within the module:
//
//	go run ./test/planted [-seeds N] [part of a name]
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"intentledger/test/overlay"
)

// A trial is some bugs, and the judge that must catch them.
type trial struct {
	bugs  []bug
	catch func(field, []bug) error
}

func trials(mostSeeds uint64) []trial {
	return []trial{
		{lawBugs, model.catch},
		{rareAccountBugs, accountTests.catch},
		{rareReadBugs, lateConfirmation.catch},
		{entryReadBugs, lateConfirmation.catch},
		{crowdedHoldBugs, crowdedHold.catch},
		{rareWitnessBugs, witnessScenes.catch},
		{fullDiskBugs, fullDiskScenes.catch},
		{bugs, seeds{1, mostSeeds}.catch},
		{accountBugs, seeds{firstSeedWithStays, mostSeeds}.catch},
		{plainBugs, seeds{firstSeedWithComplaints, mostSeeds}.catch},
		{standbyBugs, seeds{firstSeedWithStandby, mostSeeds}.catch},
		{witnessBugs, seeds{firstSeedWithWitnesses, mostSeeds}.catch},
		{relayBugs, seeds{firstSeedWithRelays, mostSeeds}.catch},
		{rareReadBugs, seeds{firstSeedWithLateAnswers, mostSeeds}.catch},
	}
}

func allBugs() []bug {
	var all []bug
	for _, t := range trials(0) {
		all = append(all, t.bugs...)
	}
	slices.SortFunc(all, func(a, b bug) int { return strings.Compare(a.name, b.name) })
	return slices.CompactFunc(all, func(a, b bug) bool { return a.name == b.name && slices.Equal(a.edits, b.edits) })
}

func main() {
	mostSeeds := flag.Uint64("seeds", 20000, "give up on a bug after this many seeds")
	flag.Parse()
	if err := run(*mostSeeds, flag.Arg(0)); err != nil {
		fmt.Fprintln(os.Stderr, "planted:", err)
		os.Exit(1)
	}
}

func run(mostSeeds uint64, filter string) error {
	wanted := named(allBugs(), filter)
	if len(wanted) == 0 {
		return fmt.Errorf("no bug's name contains %q", filter)
	}
	files, err := plant(wanted)
	if err != nil {
		return err
	}
	f := field{building: new(sync.Mutex)}
	if f.dir, err = os.MkdirTemp("", "planted"); err != nil {
		return err
	}
	defer os.RemoveAll(f.dir)
	if f.overlay, err = overlay.Save(f.dir, files); err != nil {
		return err
	}
	all := trials(mostSeeds)
	failures := make([]error, len(all))
	var running sync.WaitGroup
	for i, t := range all {
		if chosen := named(t.bugs, filter); len(chosen) > 0 {
			running.Go(func() { failures[i] = t.catch(f, chosen) })
		}
	}
	running.Wait()
	return errors.Join(failures...)
}

func named(all []bug, part string) []bug {
	return slices.DeleteFunc(slices.Clone(all), func(b bug) bool { return !strings.Contains(b.name, part) })
}

func (b bug) overlay() []overlay.Edit {
	edits := []overlay.Edit{overlay.WithoutCore}
	for _, e := range b.edits {
		edits = append(edits, overlay.Edit{File: "internal/server/" + e.file, Old: e.old, New: e.new})
	}
	return edits
}
