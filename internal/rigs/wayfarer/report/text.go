package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

func figure(v float64) string {
	switch {
	case v >= Infinite:
		return "never"
	case v >= 100:
		return fmt.Sprintf("%.0f", v)
	}
	return fmt.Sprintf("%.1f", v)
}

func (w Waits) String() string {
	return fmt.Sprintf("p50 %s, p99 %s, max %s ms", figure(w.P50), figure(w.P99), figure(w.Max))
}

// Print writes the report for people.
func (r *Report) Print(out io.Writer) {
	for _, v := range r.Violations {
		fmt.Fprintf(out, "%s\n\n", v)
	}
	fmt.Fprintf(out, "%.0f effects/s, %.0f live attempts, %.2f provider requests per effect\n",
		r.EffectsPerS, r.LiveAttemptsMean, r.ProviderRequestsPerEffect)
	if r.NodeRSSMiBMax > 0 {
		fmt.Fprintf(out, "nodes: %.3f CPU s per 1,000 effects, at most %.0f MiB each\n", r.ServerCPUPer1000, r.NodeRSSMiBMax)
	}
	fmt.Fprintf(out, "generator: %v\n\n", &r.Generator)
	r.printWaits(out)
	r.printSlowest(out, "the slowest 1% of new work began in:", r.Slowest)
	for i, e := range r.Events {
		e.print(out)
		if i+1 == len(r.Events) || r.Events[i+1].AtS != e.AtS {
			r.printSlowest(out, fmt.Sprintf("  in the 30 s after, the generator's p99 lateness was %s ms, and the slowest 1%% began in:", figure(e.LatenessNext.P99)), e.SlowestNext)
		}
	}
	d := r.Drawn
	fmt.Fprintf(out, "\ndrawn: %d crashes, %d pauses, %d adopted, %d compensated, %d voided, %d fenced commits\n",
		d.Crashes, d.Pauses, d.Adopted, d.Compensated, d.Voided, d.FencedCommits)
	fmt.Fprintf(out, "also: %d healthy attempts fenced, %d parked steps, %d late effects\n", r.HealthyAttemptsFenced, r.ParkedSteps, r.LateEffects)
	if r.PaidTrips+d.Swapped+d.Amended+d.Ended > 0 {
		fmt.Fprintf(out, "trips: %d paid, %d openly listed; %d swapped, %d amended, %d unfounded, %d ended\n",
			r.PaidTrips, r.ListedTrips, d.Swapped, d.Amended, d.Unfounded, d.Ended)
	}
	if d.Holds+d.Refunds > 0 {
		fmt.Fprintf(out, "money: %d holds, %d captures, %d refunds\n", d.Holds, d.Captures, d.Refunds)
	}
	var items []string
	for _, name := range slices.Sorted(maps.Keys(r.Audit)) {
		items = append(items, fmt.Sprintf("%s %d", name, r.Audit[name]))
	}
	fmt.Fprintf(out, "audit of %d effects: %s\n", r.EffectsBooked, strings.Join(items, ", "))
	for _, note := range r.Notes {
		fmt.Fprintln(out, "note:", note)
	}
	if r.Passed {
		fmt.Fprintln(out, "PASSED: the audit is clean")
	}
}

func (r *Report) printWaits(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ms\tp50\tp99\tp99.9\tmax\tcount")
	row := func(name string, w Waits) {
		if w.Count > 0 {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%d\n", name, figure(w.P50), figure(w.P99), figure(w.P999), figure(w.Max), w.Count)
		}
	}
	row("ledger wait, new work", r.LedgerWait)
	for _, name := range slices.Sorted(maps.Keys(r.Shapes)) {
		row(fmt.Sprintf("  %q, gate %s", name, r.Shapes[name].Gate), r.Shapes[name].LedgerWait)
	}
	row("ledger wait, retries", r.RetryLedgerWait)
	row("provider wait", r.ProviderWait)
	row("reads", r.ReadWait)
	row("late effects stood", r.LateEffectsStood)
	row("generator's lateness", r.Generator.Lateness)
	_ = table.Flush()
}

// Label names the event for people.
func (e *Event) Label() string {
	if e.Nodes == nil {
		return e.Do
	}
	return fmt.Sprint(e.Do, " ", e.Nodes)
}

func (e *Event) print(out io.Writer) {
	fmt.Fprintf(out, "\n%.1f s, %s: p99 in the 30 s before and after: ledger %s, %s ms; provider %s, %s ms\n", e.AtS, e.Label(),
		figure(e.LedgerWaitPrior.P99), figure(e.LedgerWaitNext.P99), figure(e.ProviderWaitPrior.P99), figure(e.ProviderWaitNext.P99))
	fmt.Fprintf(out, "  the ledger's p99.9: %s, %s ms\n", figure(e.LedgerWaitPrior.P999), figure(e.LedgerWaitNext.P999))
	if e.Service != nil {
		fmt.Fprintf(out, "  every partition served within %s ms; the longest of %d probes took %s ms, and was sent %s s after the event\n",
			figure(e.ServingAgainMs), e.Probes, figure(e.LongestProbeMs), figure(e.LongestProbeS))
	}
	if e.Connections > 0 {
		fmt.Fprintf(out, "  %d connections were reset\n", e.Connections)
	}
	if e.Workers > 0 {
		fmt.Fprintf(out, "  %d workers died\n", e.Workers)
	}
	if e.Orphans > 0 {
		fmt.Fprintf(out, "  %d orphans, %d claims: 99%% resolved in %s s, all in %s s, steps done in %s s; %.2f checks per claim\n",
			e.Orphans, e.Claims, figure(e.ResolvedP99S), figure(e.ResolvedAllS), figure(e.StepsDoneS), e.ChecksPerClaim)
	}
}
