// Command planted shows that the simulator catches bugs. It builds the simulator with each of
// bugs.go laid over the shipping code, and demands that some seed fails. The unplanted build
// must then pass every seed up to the last that was needed. Run it from within the module:
//
//	go run ./test/planted [-seeds N] [part of a name]
package main

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"

	"intentledger/test/overlay"
)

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
	scratch, err := os.MkdirTemp("", "planted")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)

	var tried, missed int
	var last uint64
	for _, b := range bugs {
		if !strings.Contains(b.name, filter) {
			continue
		}
		tried++
		seed, check, err := b.hunt(scratch, seeds)
		switch {
		case err != nil:
			return fmt.Errorf("%s: %w", b.name, err)
		case check == "":
			missed++
			fmt.Printf("MISSED  %-58s in %d seeds\n", b.name, seeds)
		default:
			last = max(last, seed)
			fmt.Printf("caught  %-58s seed %4d  %s\n", b.name, seed, check)
		}
	}
	switch {
	case tried == 0:
		return fmt.Errorf("no bug's name contains %q", filter)
	case missed > 0:
		return fmt.Errorf("%d of %d bugs were not caught", missed, tried)
	}
	seed, check, err := bug{}.hunt(scratch, last)
	if err != nil {
		return err
	}
	if check != "" {
		return fmt.Errorf("the unplanted build fails seed %d too, on %s", seed, check)
	}
	fmt.Printf("All %d bugs were caught, and the unplanted build passes seeds 1 to %d.\n", tried, last)
	return nil
}

func (b bug) overlay() []overlay.Edit {
	var edits []overlay.Edit
	for _, e := range b.edits {
		edits = append(edits, overlay.Edit{File: "internal/server/" + e.file, Old: e.old, New: e.new})
	}
	return edits
}

// hunt returns the first seed that fails and the check that it breaks, or no check if none does.
func (b bug) hunt(scratch string, seeds uint64) (seed uint64, check string, err error) {
	binary, err := overlay.Build("simulate", scratch, b.overlay())
	if err != nil {
		return 0, "", err
	}
	out, err := exec.Command(binary, "-seeds", fmt.Sprint(seeds)).CombinedOutput()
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
