// Command stalls tries to stall a real cluster of three nodes, one case at a time, and prints a line
// for each. Most cases have bystanders: 200 unrelated effects a second, from a process of their own.
// They must not notice the case.
//
//	go run ./bench/stalls                    every case
//	go run ./bench/stalls -times 10 doubts   one case, at ten times its size
//	go run ./bench/stalls -h                 the cases and the flags
//
// It exits with 1 if a case misses a limit. It needs Linux, and 10 cores unless -pin=false.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"time"

	"intentledger/internal/rigs/wayfarer/nodes"
)

const (
	nodeCount      = 3
	bystanderCores = 2
)

type options struct {
	binary, dir, profiles string
	times, cores          int
	basePort              int
	pin                   bool
	timeout               time.Duration
	nodeArgs              []string

	nodeCPUs      [][]int // Nil unless pinned.
	bystanderCPUs []int
}

func main() {
	err := run()
	if err != nil {
		fmt.Fprintln(os.Stderr, "stalls:", err)
		os.Exit(1)
	}
}

func run() error {
	if os.Getenv(bystanderEnv) != "" {
		return bystand()
	}
	o := parseFlags()
	chosen, err := choose(flag.Args())
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if o.dir, err = os.MkdirTemp(o.dir, "stalls"); err != nil {
		return err
	}
	defer os.RemoveAll(o.dir)
	if o.binary == "" {
		if o.binary, err = nodes.BuildBinary(ctx, o.dir); err != nil {
			return err
		}
	}
	if err := o.shareCores(); err != nil {
		return err
	}
	var missed []string
	for _, c := range chosen {
		out := runCase(ctx, o, c)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		fmt.Printf("%-14s %s\n", c.name, out)
		if len(out.misses) > 0 {
			missed = append(missed, c.name)
		}
	}
	if len(missed) > 0 {
		return errors.New("missed: " + strings.Join(missed, " "))
	}
	return nil
}

func parseFlags() *options {
	o := new(options)
	flag.StringVar(&o.binary, "bin", "", "the intentledger `program` to run (default: build this checkout's)")
	flag.StringVar(&o.dir, "dir", "", "the `folder` in which to keep the nodes' data for a while (default: the temporary one)")
	flag.StringVar(&o.profiles, "profiles", "", "keep each node's log, and its CPU profile of a case's first seconds, in this `folder`")
	flag.IntVar(&o.times, "times", 1, "multiply each case's size by this, up to the case's limit")
	flag.IntVar(&o.cores, "cores", 2, "cores for each node")
	flag.IntVar(&o.basePort, "base-port", 0, "the first of the nodes' ports (default: free ones)")
	flag.BoolVar(&o.pin, "pin", true, "give nodes and bystanders cores of their own; otherwise only set GOMAXPROCS, which suits a shared machine")
	flag.DurationVar(&o.timeout, "timeout", 0, "give up a case's preparation, and then its work, after this `time` (default: 90s, and 30s more for each further time)")
	flag.Func("node-arg", "one more `argument` for every node; may be repeated", func(arg string) error {
		o.nodeArgs = append(o.nodeArgs, arg)
		return nil
	})
	flag.Usage = func() {
		fmt.Fprint(os.Stderr, "usage: stalls [flags] [case...]\n\n")
		for _, c := range cases {
			fmt.Fprintf(os.Stderr, "  %-14s %s\n", c.name, fmt.Sprintf(c.about, c.size))
		}
		fmt.Fprintln(os.Stderr)
		flag.PrintDefaults()
	}
	flag.Parse()
	if o.times < 1 || o.cores < 1 {
		fmt.Fprintln(os.Stderr, "stalls: -times and -cores must be at least 1")
		os.Exit(2)
	}
	if o.timeout == 0 {
		o.timeout = time.Minute + time.Duration(o.times)*30*time.Second
	}
	return o
}

func choose(names []string) ([]benchCase, error) {
	if len(names) == 0 {
		return cases, nil
	}
	var chosen []benchCase
	for _, name := range names {
		i := slices.IndexFunc(cases, func(c benchCase) bool { return c.name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no case %q: -h lists them", name)
		}
		chosen = append(chosen, cases[i])
	}
	return chosen, nil
}

// shareCores leaves this process, which makes the load, the cores that nodes and bystanders do not get.
func (o *options) shareCores() (err error) {
	if !o.pin {
		return os.Setenv("GOMAXPROCS", strconv.Itoa(o.cores)) // Only children read it now.
	}
	if o.nodeCPUs, err = nodes.ReserveCPUs(nodeCount, o.cores); err != nil {
		return err
	}
	reserved, err := nodes.ReserveCPUs(1, bystanderCores)
	if err != nil {
		return err
	}
	o.bystanderCPUs = reserved[0]
	return nil
}
