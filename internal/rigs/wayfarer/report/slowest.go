package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

const (
	slowSecondsShown = 6
	// punctualMs is the generator's own p99 lateness past which a run says little about the ledger's tail.
	punctualMs = 10
)

// SlowSecond is a second in which some of the slowest 1% of new work's waits began.
type SlowSecond struct {
	AtS   int     `json:"at_s"` // when it ends
	Share float64 `json:"share"`
}

// explainTails finds where the slowest waits lie, and whether the generator may have caused them.
// It needs the histograms of the series.
func (r *Report) explainTails() {
	r.Slowest = r.slowest(r.WarmupS, r.DurationS, r.LedgerWait.P99)
	worst := r.Generator.Lateness.P99
	for _, e := range r.Events {
		window := WindowLength.Seconds()
		e.SlowestNext = r.slowest(e.AtS, e.AtS+window, e.LedgerWaitNext.P99)
		e.LatenessNext = r.lateness(e.AtS, e.AtS+window)
		worst = max(worst, e.LatenessNext.P99)
	}
	if r.Generator.Punctual = worst <= punctualMs; !r.Generator.Punctual {
		r.Notes = append(r.Notes, fmt.Sprintf(
			"the generator's own p99 lateness reached %s ms, which is over %d, so this run says little about the ledger's p99", figure(worst), punctualMs))
	}
}

func (r *Report) secondsBetween(from, to float64) []Second {
	return r.Series[min(int(from), len(r.Series)):min(int(to), len(r.Series))]
}

// slowest returns the seconds in which the most waits of over limitMs began, in that order.
func (r *Report) slowest(from, to, limitMs float64) []SlowSecond {
	slow, total := []SlowSecond{}, 0.0
	for _, s := range r.secondsBetween(from, to) {
		if n := float64(s.BegunWait.countOver(limitMs)); n > 0 {
			slow, total = append(slow, SlowSecond{s.AtS, n}), total+n
		}
	}
	slices.SortStableFunc(slow, func(a, b SlowSecond) int { return cmp.Compare(b.Share, a.Share) })
	for i := range slow {
		slow[i].Share /= total
	}
	return slow[:min(len(slow), slowSecondsShown)]
}

func (w Waits) countOver(limitMs float64) (n int64) {
	if w.Count == 0 {
		return 0
	}
	for _, bar := range w.source.Distribution() {
		if In(time.Millisecond, time.Duration(bar.To)*time.Microsecond) >= limitMs {
			n += bar.Count
		}
	}
	return n
}

func (r *Report) lateness(from, to float64) Waits {
	sum := newHistogram(2)
	for _, s := range r.secondsBetween(from, to) {
		if s.Lateness.Count > 0 {
			sum.Merge(s.Lateness.source.Histogram)
		}
	}
	return sum.waits()
}

func (r *Report) printSlowest(out io.Writer, heading string, slow []SlowSecond) {
	if len(slow) == 0 {
		return
	}
	fmt.Fprintln(out, heading)
	for _, one := range slow {
		s := r.Series[one.AtS-1]
		fmt.Fprintf(out, "    %3d-%d s: %2.0f%%; p99 %s, max %s ms; generator's p99 %s ms; nodes %.1f cores; steal %.1f%%\n", s.AtS-1, s.AtS,
			100*one.Share, figure(s.BegunWait.P99), figure(s.BegunWait.Max), figure(s.Lateness.P99), s.NodeCores, s.StealPercent)
	}
}

func (g *Generator) String() string {
	text := fmt.Sprintf("%.1f cores, %.0f MiB, %.1f%% of the machine's time stolen by its host", g.Cores, g.RSSMiBMax, g.StealPercent)
	if n := len(g.Collections); n > slowSecondsShown {
		return fmt.Sprintf("%s; %d collections", text, n)
	}
	var times []string
	for _, c := range g.Collections {
		times = append(times, fmt.Sprintf("; collected at %.1f-%.1f s", c.AtS, c.AtS+c.ForS))
	}
	return text + strings.Join(times, "")
}
