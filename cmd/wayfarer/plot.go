package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"

	"intentledger/internal/rigs/wayfarer/report"
)

const plotHelp = `Usage: wayfarer plot REPORT.json [--out FILE.svg]

Draws new work's waits and the orphaned claims of a run, second by second, as SVG.
`

func plotCommand(_ context.Context, args []string) error {
	flags := flag.NewFlagSet("plot", flag.ContinueOnError)
	out := flags.String("out", "", "write to `FILE` instead of standard output")
	files, err := parse(flags, plotHelp, args)
	if err != nil {
		return err
	}
	if len(files) != 1 {
		return usagef("want one report file, got %q", files)
	}
	r, err := readReport(files[0])
	if err != nil {
		return err
	}
	svg, err := r.Plot()
	if err != nil {
		return fmt.Errorf("%s is not a report of wayfarer run: %w", files[0], err)
	}
	if *out != "" {
		return os.WriteFile(*out, svg, 0o644)
	}
	_, err = os.Stdout.Write(svg)
	return err
}

func readReport(path string) (*report.Report, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := new(report.Report)
	if err := json.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), r); err != nil {
		return nil, fmt.Errorf("%s is not a report of wayfarer run: %w", path, err)
	}
	return r, nil
}
