package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"
)

// Most bugs fail one of the first seeds, and a hunt ends all the seeds that it has begun. So it takes every core only after those.
const coresPerHunt, firstSeeds = 4, 200

var failedSeed = regexp.MustCompile(`(?m)^seed (\d+) fails ([^:]+):`)

// A field is a folder with programs in which all the bugs are planted.
type field struct{ dir, overlay string }

// build runs a go command that writes one program, and returns the program's path.
func (f field) build(pkg string, command ...string) (string, error) {
	program := filepath.Join(f.dir, filepath.Base(pkg))
	command = append(command, "-buildvcs=false", "-overlay", f.overlay, "-o", program, "intentledger/"+pkg)
	if out, err := exec.Command("go", command...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", pkg, err, out)
	}
	return program, nil
}

// wake runs a planted program with this bug awake. The zero bug leaves all asleep.
func (b bug) wake(cores int, program string, args ...string) ([]byte, error) {
	cmd := exec.Command(program, args...)
	cmd.Env = append(os.Environ(), chosenBug+"="+b.name, fmt.Sprint("GOMAXPROCS=", cores))
	return cmd.CombinedOutput()
}

// seeds are the simulator's, from a first one on.
type seeds struct{ first, most uint64 }

// catch demands that some seed fails with each bug, and that none up to the last of those fails without one.
func (s seeds) catch(f field, chosen []bug) error {
	simulator, err := f.build("cmd/simulate", "build")
	if err != nil {
		return err
	}
	caughtAt := make([]uint64, len(chosen))
	var hunts errgroup.Group
	hunts.SetLimit(max(runtime.GOMAXPROCS(0)/coresPerHunt, 1))
	for i, b := range chosen {
		hunts.Go(func() (err error) {
			caughtAt[i], err = s.report(simulator, b)
			return err
		})
	}
	if err := hunts.Wait(); err != nil {
		return err
	}
	last := slices.Max(caughtAt)
	seed, check, err := seeds{s.first, last - s.first + 1}.hunt(simulator, bug{}, runtime.GOMAXPROCS(0))
	if err != nil {
		return err
	}
	if check != "" {
		return fmt.Errorf("seed %d fails with no bug too, on %s", seed, check)
	}
	fmt.Printf("All %d bugs were caught, and seeds %d to %d pass without them.\n", len(chosen), s.first, last)
	return nil
}

// report prints what becomes of a bug, and returns the seed that catches it.
func (s seeds) report(simulator string, b bug) (uint64, error) {
	seed, check, err := seeds{s.first, min(s.most, firstSeeds)}.hunt(simulator, b, coresPerHunt)
	if err == nil && check == "" && s.most > firstSeeds {
		seed, check, err = seeds{s.first + firstSeeds, s.most - firstSeeds}.hunt(simulator, b, runtime.GOMAXPROCS(0))
	}
	switch {
	case err != nil:
		fmt.Printf("BROKEN  %-58s %v\n", b.name, err)
		return 0, fmt.Errorf("%q could not be tried", b.name)
	case check == "":
		fmt.Printf("MISSED  %-58s in %d seeds\n", b.name, s.most)
		return 0, fmt.Errorf("%q was not caught", b.name)
	}
	fmt.Printf("caught  %-58s seed %4d  %s\n", b.name, seed, check)
	return seed, nil
}

// hunt returns the first seed that fails and the check that it breaks, or no check if none does.
func (s seeds) hunt(simulator string, b bug, cores int) (seed uint64, check string, err error) {
	out, err := b.wake(cores, simulator, "-seed", fmt.Sprint(s.first), "-seeds", fmt.Sprint(s.most))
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

// A suite is a package's tests whose names begin with a prefix.
type suite struct{ folder, prefix string }

// catch demands that the suite passes with no bug, and fails with each.
func (s suite) catch(f field, chosen []bug) error {
	tests, err := f.build(s.folder, "test", "-c", "-vet=off")
	if err != nil {
		return err
	}
	switch fails, err := s.failsWith(tests, bug{}); {
	case err != nil:
		return err
	case fails:
		return fmt.Errorf("%s fails with no bug too", s.folder)
	}
	for _, b := range chosen {
		switch fails, err := s.failsWith(tests, b); {
		case err != nil:
			return fmt.Errorf("%q could not be tried: %w", b.name, err)
		case !fails:
			return fmt.Errorf("%q was not caught", b.name)
		}
		fmt.Printf("caught  %-69s by %s\n", b.name, s.folder)
	}
	return nil
}

func (s suite) failsWith(tests string, b bug) (bool, error) {
	out, err := b.wake(runtime.GOMAXPROCS(0), tests, "-test.timeout", "10m", "-test.failfast", "-test.run", "^"+s.prefix)
	if err != nil && !bytes.Contains(out, []byte("--- FAIL: "+s.prefix)) {
		return false, fmt.Errorf("%s did not get to a verdict: %w\n%s", s.folder, err, out)
	}
	return err != nil, nil
}
