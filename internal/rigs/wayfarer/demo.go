package wayfarer

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"text/tabwriter"

	"intentledger/internal/rigs/audit"
	"intentledger/internal/rigs/wayfarer/firm"
	"intentledger/internal/rigs/wayfarer/nodes"
	"intentledger/internal/rigs/wayfarer/report"
	"intentledger/internal/rigs/wayfarer/workload"
)

//go:embed demo.json
var demoWorkload []byte

// side is one of the demo's two runs.
type side struct {
	*report.Report
	mu    sync.Mutex
	tasks map[string][]audit.Event
}

func playSide(ctx context.Context, w *workload.Workload, c Config) (s *side, err error) {
	s = &side{tasks: map[string][]audit.Event{}}
	c.Firm.Witness = func(task string, events []audit.Event) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.tasks[task] = events
	}
	c.Progress = io.Discard
	s.Report, err = Run(ctx, w, c)
	return s, err
}

// Demo runs the same trips without the ledger and with it, and compares them.
func Demo(ctx context.Context, out io.Writer) error {
	w, err := workload.Parse(demoWorkload)
	if err != nil {
		return err
	}
	binary, err := nodes.FindBinary()
	if err != nil {
		dir, err := os.MkdirTemp("", "wayfarer-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		fmt.Fprintln(out, "Building intentledger...")
		if binary, err = nodes.BuildBinary(ctx, dir); err != nil {
			return err
		}
	}

	fmt.Fprintf(out, "For %v, agents book trips, pay for them and change them. Some crash or freeze, and their retries may choose other hotels.\n\n", w.Duration)
	fmt.Fprintln(out, "1. Without the ledger: each call's idempotency key is a hash of its request...")
	without, err := playSide(ctx, w, Config{Firm: firm.Options{Unprotected: true}})
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "2. The same trips with the ledger, on 3 nodes, one of which is killed after %v...\n\n", w.Events[0].At)
	with, err := playSide(ctx, w, Config{Cluster: nodes.Options{Binary: binary, Nodes: 3, Racks: 3}})
	if err != nil {
		return err
	}
	compare(out, without.Report, with.Report)
	for _, v := range with.Violations {
		fmt.Fprintf(out, "\n%s\n", v)
	}
	// The demo shows answers, not speed, so it forgives a busy machine for starting trips late.
	if failures := with.Failures; len(failures) > 1 || len(failures) == 1 && with.Generator.KeptUp {
		return errors.New(strings.Join(failures, "\n"))
	}
	return tellStory(out, w, without.tasks, with.tasks)
}

func compare(out io.Writer, without, with *report.Report) {
	table := tabwriter.NewWriter(out, 0, 0, 4, ' ', 0)
	fmt.Fprintln(table, "By the providers' own records\twithout the ledger\twith it")
	row := func(name, format string, value func(*report.Report) int64) {
		fmt.Fprintf(table, "  %s\t"+format+"\t"+format+"\n", name, value(without), value(with))
	}
	row("agents that crashed or froze", "%d", func(r *report.Report) int64 { return r.Drawn.Crashes + r.Drawn.Pauses })
	row("trips paid for", "%d", func(r *report.Report) int64 { return r.PaidTrips })
	row("duplicates", "%d", func(r *report.Report) int64 { return r.Audit[audit.Duplicates.String()] })
	row("money lost to duplicates", "$%d", func(r *report.Report) int64 { return r.MoneyLost })
	row("bookings that no agent knows of", "%d", func(r *report.Report) int64 { return r.Audit[audit.Strays.String()] })
	row("trips charged the wrong total", "%d", func(r *report.Report) int64 { return r.Audit[audit.WrongMoney.String()] })
	_ = table.Flush()
	if kill := with.Events[0]; kill.ServingAgainMs < report.Infinite {
		fmt.Fprintf(out, "\nEvery partition served again %.0f ms after the node was killed.\n", kill.ServingAgainMs)
	}
}
