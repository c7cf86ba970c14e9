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
	"sync"

	"golang.org/x/sync/errgroup"
)

// Most bugs fail one of the first seeds, and a hunt ends all the seeds that it has begun. So it has one core for those, and then all.
const firstSeeds = 100

// cores has a place for each hunt of one core.
var cores = make(chan struct{}, runtime.GOMAXPROCS(0))

// allCores is held by a hunt that takes them all. Each of those needs gigabytes.
var allCores sync.Mutex

// faultNeededBy spares a rare bug's hunt the seeds that cannot show it, which are two in three.
var faultNeededBy = map[string]string{
	"a node that goes on at a level that it does not know": "nodes change their release",
}

var failedSeed = regexp.MustCompile(`(?m)^seed (\d+) fails ([^:]+):`)

// A field is a folder with programs in which all the bugs are planted.
type field struct {
	dir, overlay string
	building     *sync.Mutex
}

// build runs a go command that writes one program, unless that is there, and returns the program's path.
func (f field) build(pkg string, command ...string) (string, error) {
	f.building.Lock()
	defer f.building.Unlock()
	program := filepath.Join(f.dir, filepath.Base(pkg))
	if _, err := os.Stat(program); err == nil {
		return program, nil
	}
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

// catch demands that for each bug some seed fails with it, and passes without it.
func (s seeds) catch(f field, chosen []bug) error {
	simulator, err := f.build("cmd/simulate", "build")
	if err != nil {
		return err
	}
	caughtAt := make([]uint64, len(chosen))
	var hunts, controls errgroup.Group
	for i, b := range chosen {
		hunts.Go(func() (err error) {
			caughtAt[i], err = s.report(simulator, b)
			return err
		})
	}
	if err := hunts.Wait(); err != nil {
		return err
	}
	slices.Sort(caughtAt)
	for _, seed := range slices.Compact(caughtAt) {
		controls.Go(func() error {
			_, check, err := seeds{seed, 1}.hunt(simulator, bug{})
			if check != "" {
				return fmt.Errorf("seed %d fails with no bug too, on %s", seed, check)
			}
			return err
		})
	}
	if err := controls.Wait(); err != nil {
		return err
	}
	fmt.Printf("All %d bugs were caught from seed %d on, and the seeds that caught them pass without them.\n", len(chosen), s.first)
	return nil
}

// report prints what becomes of a bug, and returns the seed that catches it.
func (s seeds) report(simulator string, b bug) (uint64, error) {
	seed, check, err := seeds{s.first, min(s.most, firstSeeds)}.hunt(simulator, b)
	if err == nil && check == "" && s.most > firstSeeds {
		seed, check, err = seeds{s.first + firstSeeds, s.most - firstSeeds}.hunt(simulator, b)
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
func (s seeds) hunt(simulator string, b bug) (seed uint64, check string, err error) {
	threads := 1
	if s.most <= firstSeeds {
		cores <- struct{}{}
		defer func() { <-cores }()
	} else {
		allCores.Lock()
		defer allCores.Unlock()
		threads = cap(cores)
	}
	out, err := b.wake(threads, simulator, "-lines", "0", "-only-with", faultNeededBy[b.name], "-seed", fmt.Sprint(s.first), "-seeds", fmt.Sprint(s.most))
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
