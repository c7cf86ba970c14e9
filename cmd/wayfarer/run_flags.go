package main

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"intentledger/client"
	"intentledger/internal/rigs/wayfarer"
)

const runHelp = `Usage: wayfarer run WORKLOAD.json [flags]

Runs a workload (workloads/FORMAT.md) and audits it. It exits with 0 only if the audit is
clean, no node died unasked, and the generator kept to its arrival times.

It starts its own nodes, from the intentledger beside it or on PATH. With --addr it uses a
running cluster and leaves node events to you; INTENTLEDGER_CA and INTENTLEDGER_KEY give
TLS and an operator's key.

  wayfarer run workloads/smoke.json
  wayfarer run workloads/throughput.json --scale 5 --report out.json
  wayfarer run workloads/smoke.json --random-faults 1s --seed 7
`

type runOptions struct {
	wayfarer.Config
	workload, report, history, cpuProfile string
	scale                                 float64
	seed                                  *uint64
}

// ownNodeFlags make no sense with --addr.
var ownNodeFlags = []string{"nodes", "racks", "node-cpus", "base-port", "partitions", "tls", "dir", "keep", "node-arg", "random-faults", "erase"}

func parseRun(args []string) (*runOptions, error) {
	o := new(runOptions)
	f := flag.NewFlagSet("run", flag.ContinueOnError)
	f.Float64Var(&o.scale, "scale", 1, "multiplies the workload's rate, closed trips, capacities and orphans")
	f.Func("seed", "use seed `N` instead of the workload's", func(text string) error {
		seed, err := strconv.ParseUint(text, 10, 64)
		o.seed = &seed
		return err
	})
	f.StringVar(&o.report, "report", "", "write the report to `FILE`, as JSON")
	f.StringVar(&o.history, "history", "", "write all that clients sent and saw, and providers did, to `FILE`, as lines of JSON")
	f.StringVar(&o.cpuProfile, "cpu-profile", "", "write the generator's own CPU profile to `FILE`")
	f.Func("addr", "use the running cluster at `ADDR,...`", func(text string) error {
		o.Addrs = strings.Split(text, ",")
		return nil
	})
	f.Func("relay", "deal the workers to the relays at `ADDR,...`; the audit and the probes go straight to the nodes", func(text string) error {
		o.Firm.Relays = strings.Split(text, ",")
		return nil
	})
	o.Processes = wayfarer.AsManyAsNeeded
	f.Func("processes", "spread the workers over `N` processes (default: as many as their connections need)", func(text string) (err error) {
		if o.Processes, err = strconv.Atoi(text); err != nil || o.Processes < 1 {
			return errors.New("want a whole number above 0")
		}
		return nil
	})
	o.addShardFlags(f)

	f.BoolVar(&o.Firm.Unprotected, "unprotected", false, "run the same agents with no ledger, only request hashes as idempotency keys")
	oneOf(f, &o.Firm.GateTask, "gate", "the `GATE` of tasks that several agents share: step (default) or task", map[string]bool{"step": false, "task": true})
	oneOf(f, &o.Transport, "transport", "the SDK's `TRANSPORT`: stream (default), or unary calls in proto or json",
		map[string]client.Transport{"stream": client.Stream, "proto": client.UnaryProto, "json": client.UnaryJSON})
	f.Func("late-call-bound", "the lookup providers' bound: a `DURATION` such as 7s, or none\n(default: lease_ms + the highest call_ms, delay_ms and lag_ms)", o.setBound)
	f.BoolVar(&o.Firm.StormControlOff, "no-storm-control", false, "have every chore handed out at once")
	f.BoolVar(&o.Firm.HideCapacity, "hide-capacity", false, "do not tell the ledger the providers' capacity")
	f.BoolVar(&o.Firm.Erase, "erase", false, "at the end, give the namespace a retention period, and audit which tasks shrink")

	c := &o.Cluster
	f.IntVar(&c.Nodes, "nodes", 3, "nodes to start")
	f.IntVar(&c.Racks, "racks", 3, "racks; node i is in rack i mod this")
	f.IntVar(&o.NodeCPUs, "node-cpus", 2, "cores to pin each node to, which the generator stays off; 0 pins nothing")
	f.IntVar(&c.BasePort, "base-port", 0, "node i listens on this + 2i and the next port (default: free ports)")
	f.IntVar(&c.Partitions, "partitions", 0, "partitions (default: the ledger's)")
	f.BoolVar(&c.TLS, "tls", false, "make the nodes demand TLS and keys")
	f.StringVar(&c.Dir, "dir", "", "keep the nodes' data under `DIR` (default: the temporary folder)")
	f.BoolVar(&o.Keep, "keep", false, "leave the nodes' data and logs there afterwards")
	f.Func("node-arg", "give each node this `ARG` too, with its index for {i}; may be repeated", func(arg string) error {
		c.Args = append(c.Args, arg)
		return nil
	})
	f.DurationVar(&o.RandomFaults, "random-faults", 0, "kill, pause, cut off, wipe and roll back nodes by the seed, with this mean `GAP`, such as 5s")

	operands, err := parse(f, runHelp, args)
	if err != nil {
		return nil, err
	}
	if len(operands) != 1 {
		return nil, usagef("want one workload file, got %q", operands)
	}
	o.workload = operands[0]
	f.Visit(func(set *flag.Flag) {
		if o.Addrs != nil && slices.Contains(ownNodeFlags, set.Name) {
			err = usagef("--%s is for nodes that the run starts, so it cannot go with --addr", set.Name)
		}
	})
	if err != nil {
		return nil, err
	}
	if o.Firm.Erase {
		if o.Processes > 1 || o.Firm.Unprotected {
			return nil, usagef("--erase needs a ledger, and one process that reads every task first")
		}
		o.Processes = 1
	}
	return o, o.checkRanges()
}

func oneOf[T any](f *flag.FlagSet, into *T, name, usage string, values map[string]T) {
	f.Func(name, usage, func(text string) (err error) {
		var ok bool
		if *into, ok = values[text]; !ok {
			err = fmt.Errorf("want one of %q", slices.Sorted(maps.Keys(values)))
		}
		return err
	})
}

func (o *runOptions) setBound(text string) error {
	bound, err := time.ParseDuration(text)
	if text != "none" && (err != nil || bound <= 0) {
		return errors.New("want a duration above 0, such as 7s, or none")
	}
	o.Firm.LateCallBound = &bound
	return nil
}

func (o *runOptions) checkRanges() error {
	switch c := o.Cluster; {
	case !(o.scale > 0) || math.IsInf(o.scale, 0):
		return usagef("--scale is %v: want a number above 0", o.scale)
	case o.Shard.Of > 0 && (o.Addrs == nil || o.StartAt.IsZero()):
		return usagef("--shard needs --addr and --start-at, the same for every generator")
	case o.Processes > 1 && (o.Shard.Of > 0 || o.history != ""):
		return usagef("--shard and --history are for one process, so they cannot go with --processes %d", o.Processes)
	case c.Nodes < 1 || c.Racks < 1:
		return usagef("--nodes is %d and --racks is %d: want at least 1 of each", c.Nodes, c.Racks)
	case o.NodeCPUs < 0 || c.Partitions < 0 || o.RandomFaults < 0:
		return usagef("--node-cpus is %d, --partitions %d and --random-faults %v: none may be negative", o.NodeCPUs, c.Partitions, o.RandomFaults)
	}
	return nil
}
