// Command planted shows that the simulator catches bugs. It builds the simulator with each of
// bugs.go laid over the shipping code, and demands that some seed fails. The unplanted build
// must then pass every seed up to the last that was needed. Run it from within the module:
//
//	go run ./test/planted [-seeds N] [part of a name]
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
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
	root, err := moduleRoot()
	if err != nil {
		return err
	}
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
		seed, check, err := b.hunt(root, scratch, seeds)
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
	seed, check, err := bug{}.hunt(root, scratch, last)
	if err != nil {
		return err
	}
	if check != "" {
		return fmt.Errorf("the unplanted build fails seed %d too, on %s", seed, check)
	}
	fmt.Printf("All %d bugs were caught, and the unplanted build passes seeds 1 to %d.\n", tried, last)
	return nil
}

func moduleRoot() (string, error) {
	out, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "intentledger").Output()
	if err != nil {
		return "", fmt.Errorf("find the module, which must hold the working directory: %w", err)
	}
	return strings.TrimSpace(string(out)), nil
}

// plant returns the changed files, by path.
func (b bug) plant(root string) (map[string]string, error) {
	files := map[string]string{}
	for _, e := range b.edits {
		path := filepath.Join(root, "internal", e.file)
		if files[path] == "" {
			source, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			files[path] = string(source)
		}
		if n := strings.Count(files[path], e.old); n != 1 {
			return nil, fmt.Errorf("internal/%s has %q %d times, not once; update test/planted/bugs.go", e.file, e.old, n)
		}
		files[path] = strings.Replace(files[path], e.old, e.new, 1)
	}
	return files, nil
}

// build returns a simulator that has the bug.
func (b bug) build(root, scratch string) (binary string, err error) {
	files, err := b.plant(root)
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for path, source := range files {
		replace[path] = filepath.Join(scratch, fmt.Sprint(len(replace), ".go"))
		if err := os.WriteFile(replace[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	overlay, binary := filepath.Join(scratch, "overlay.json"), filepath.Join(scratch, "simulate")
	data, err := json.Marshal(map[string]any{"Replace": replace})
	if err = errors.Join(err, os.WriteFile(overlay, data, 0o600)); err != nil {
		return "", err
	}
	if out, err := exec.Command("go", "build", "-overlay", overlay, "-o", binary, "intentledger/cmd/simulate").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build: %w\n%s", err, out)
	}
	return binary, nil
}

// hunt returns the first seed that fails and the check that it breaks, or no check if none does.
func (b bug) hunt(root, scratch string, seeds uint64) (seed uint64, check string, err error) {
	binary, err := b.build(root, scratch)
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
