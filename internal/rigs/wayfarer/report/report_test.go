package report_test

import (
	"encoding/json"
	"encoding/xml"
	"slices"
	"strings"
	"testing"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"

	"intentledger/internal/rigs/wayfarer/report"
)

// measured has a calm second of warm-up, a calm second, and a stall that spans an event.
func measured() *report.Report {
	m := report.NewMeter(1, time.Second)
	add := func(first bool, n int, wait, from, to time.Duration) {
		m.Attempt(0, first, from, slices.Repeat([]report.Sample{{Ledger: report.Wait{For: wait, From: from, To: to}}}, n))
	}
	add(true, 1000, time.Millisecond, 0, 0)
	add(true, 97, time.Millisecond, time.Second, time.Second)
	m.Watch(&report.Event{Do: "kill", AtS: 2}, 2*time.Second)
	add(true, 1, 2*time.Millisecond, 1500*time.Millisecond, 1502*time.Millisecond)
	add(true, 2, report.Forever, 1999*time.Millisecond, 3*time.Second)
	add(false, 5, time.Second, 2*time.Second, 3*time.Second)
	r := &report.Report{Workload: "<b>&.json", Series: []report.Second{{AtS: 1}, {AtS: 2}, {AtS: 3, Orphans: 7}, {AtS: 4}}}
	m.Fill(r, []string{"trip"}, []string{"task"})
	return r
}

func TestWaits(t *testing.T) {
	r := measured()
	if want := (report.Waits{P50: 1, P99: report.Infinite, P999: report.Infinite, Max: report.Infinite, Count: 100}); r.LedgerWait != want {
		t.Errorf("new work: %+v", r.LedgerWait)
	}
	if e := r.Events[0]; r.RetryLedgerWait.Count != 5 || e.LedgerWaitNext.Count != 2 || e.LedgerWaitPrior.Count != 1098 {
		t.Errorf("retries %+v, event %+v", r.RetryLedgerWait, e)
	}
	if _, err := json.Marshal(r); err != nil {
		t.Error(err)
	}
	if h, err := hdr.Decode([]byte(r.Histograms["ledger_wait"])); err != nil || h.TotalCount() != 100 {
		t.Errorf("the stored histogram: %v", err)
	}
}

func TestPlotKeepsNamesAsText(t *testing.T) {
	svg, err := measured().Plot()
	if err != nil {
		t.Fatal(err)
	}
	var picture struct {
		Text []string   `xml:"text"`
		Path []struct{} `xml:"path"`
	}
	if err := xml.Unmarshal(svg, &picture); err != nil {
		t.Fatal(err)
	}
	if !strings.HasPrefix(picture.Text[0], "<b>&.json") || !slices.Contains(picture.Text, "kill") || len(picture.Path) != 4 {
		t.Errorf("%+v", picture)
	}
}

func TestTheReportSaysWhereTheTailLiesAndWhetherTheGeneratorWasLate(t *testing.T) {
	for late, punctual := range map[time.Duration]bool{9 * time.Millisecond: true, 11 * time.Millisecond: false} {
		m := report.NewMeter(1, 0)
		add := func(n int, wait, from time.Duration) {
			m.Attempt(0, true, from, slices.Repeat([]report.Sample{{Ledger: report.Wait{For: wait, From: from, To: from + wait}}}, n))
		}
		add(900, time.Millisecond, 0)
		for range 1000 {
			m.Arrival(0, 0)
		}
		m.Watch(&report.Event{Do: "kill", AtS: 1}, time.Second)
		add(5, time.Second, time.Second)
		add(15, time.Second, 2*time.Second)
		m.Arrival(2*time.Second, late) // Too rare for the whole run's p99, but not for the event's.
		r := &report.Report{DurationS: 3, Series: []report.Second{{AtS: 1}, {AtS: 2}, {AtS: 3}}}
		m.Fill(r, []string{"trip"}, []string{"task"})

		want := []report.SlowSecond{{AtS: 3, Share: 0.75}, {AtS: 2, Share: 0.25}}
		if !slices.Equal(r.Slowest, want) || !slices.Equal(r.Events[0].SlowestNext, want) {
			t.Errorf("the slowest seconds are %v, and %v after the event", r.Slowest, r.Events[0].SlowestNext)
		}
		var text strings.Builder
		r.Print(&text)
		if r.Generator.Punctual != punctual || strings.Contains(text.String(), "says little") == punctual {
			t.Errorf("with a lateness of %v:\n%s", late, &text)
		}
	}
}
