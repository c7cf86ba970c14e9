package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"strconv"
	"strings"
	"time"

	"intentledger/internal/rigs/wayfarer/report"
)

const mergeHelp = `Usage: wayfarer merge REPORT.json... [--report FILE]

Joins the reports of the generators that shared a run (wayfarer run --shard). Counts are
added up, and percentiles come from the merged histograms. It exits with 0 only if every
shard is there and passed.
`

func mergeCommand(_ context.Context, args []string) error {
	flags := flag.NewFlagSet("merge", flag.ContinueOnError)
	out := flags.String("report", "", "write the merged report to `FILE`, as JSON")
	files, err := parse(flags, mergeHelp, args)
	if err != nil {
		return err
	}
	if len(files) == 0 {
		return usagef("want the report file of each shard")
	}
	shards := make([]*report.Report, len(files))
	for i, file := range files {
		if shards[i], err = readReport(file); err != nil {
			return err
		}
	}
	merged, err := report.Merge(shards)
	if err != nil {
		return err
	}
	return present(merged, *out)
}

func (o *runOptions) addShardFlags(f *flag.FlagSet) {
	f.Func("shard", "be generator `I/N` of one run, from 0/N; needs --addr and --start-at", func(text string) error {
		index, of, _ := strings.Cut(text, "/")
		i, err := strconv.Atoi(index)
		n, _ := strconv.Atoi(of)
		if o.Shard = (report.Shard{Index: i, Of: n}); err != nil || i < 0 || i >= n {
			return errors.New("want I/N with I from 0 to N-1, such as 0/4")
		}
		return nil
	})
	f.Func("start-at", "start the first trip at this `TIME`, as date -Iseconds prints it", func(text string) (err error) {
		if o.StartAt, err = time.Parse(time.RFC3339, text); err != nil {
			return fmt.Errorf("want a time such as %s", time.Now().Format(time.RFC3339))
		}
		return nil
	})
}
