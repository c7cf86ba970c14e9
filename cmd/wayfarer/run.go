package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strings"

	"intentledger/internal/rigs/wayfarer"
	"intentledger/internal/rigs/wayfarer/report"
	"intentledger/internal/rigs/wayfarer/workload"
)

func runCommand(ctx context.Context, args []string) error {
	o, err := parseRun(args)
	if err != nil {
		return err
	}
	w, err := workload.Load(o.workload)
	if err != nil {
		return err
	}
	if w = w.Scaled(o.scale); o.seed != nil {
		w.Seed = *o.seed
	}

	// A path that cannot be written should not cost a run, nor a failed start an earlier report.
	if o.report != "" {
		probe, err := os.OpenFile(o.report, os.O_WRONLY|os.O_CREATE, 0o644)
		if err != nil {
			return err
		}
		probe.Close()
	}
	if o.history != "" {
		file, err := os.Create(o.history)
		if err != nil {
			return err
		}
		defer file.Close()
		o.Firm.History = file
	}
	if o.cpuProfile != "" {
		file, err := os.Create(o.cpuProfile)
		if err == nil {
			defer file.Close()
			err = pprof.StartCPUProfile(file)
		}
		if err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	o.OwnsCollector = os.Getenv("GOGC") == ""
	o.Progress = os.Stderr
	r, err := wayfarer.Run(ctx, w, o.Config)
	if err != nil {
		return err
	}
	r.Workload, r.Scale = filepath.Base(o.workload), o.scale
	fmt.Println()
	return present(r, o.report)
}

// present prints a report, saves it if path is set, and fails if the run did.
func present(r *report.Report, path string) error {
	r.Print(os.Stdout)
	if path != "" {
		text, err := json.MarshalIndent(r, "", " ")
		if err == nil {
			err = os.WriteFile(path, append(text, '\n'), 0o644)
		}
		if err != nil {
			return err
		}
	}
	if !r.Passed {
		return errors.New("FAILED: " + strings.Join(r.Failures, "\n"))
	}
	return nil
}

const demoHelp = `Usage: wayfarer demo

Runs the same seeded trips without the ledger and with it, on three local nodes of which one
is killed, and compares what the providers were made to book. It takes about 20 s.
`

func demoCommand(ctx context.Context, args []string) error {
	operands, err := parse(flag.NewFlagSet("demo", flag.ContinueOnError), demoHelp, args)
	if err != nil {
		return err
	}
	if len(operands) > 0 {
		return usagef("unexpected argument %q", operands[0])
	}
	return wayfarer.Demo(ctx, os.Stdout)
}
