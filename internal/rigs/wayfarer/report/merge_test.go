package report_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"intentledger/internal/rigs/wayfarer/report"
)

func shard(index, effects int, wait time.Duration) *report.Report {
	m := report.NewMeter(1, 0)
	m.Attempt(0, true, 0, slices.Repeat([]report.Sample{{Ledger: report.Wait{For: wait}}}, effects))
	r := &report.Report{Shard: report.Shard{Index: index, Of: 2}, Passed: true, Series: []report.Second{{AtS: 1}}}
	m.Fill(r, []string{"trip"}, []string{"task"})
	return r
}

func TestMergedPercentilesWeighEveryEffectAlike(t *testing.T) {
	slow := shard(1, 5, 2*time.Millisecond)
	slow.Passed, slow.Failures, slow.Audit = false, []string{"a duplicate"}, map[string]int64{"duplicates": 1}
	all, err := report.Merge([]*report.Report{shard(0, 995, time.Millisecond), slow})
	if err != nil {
		t.Fatal(err)
	}
	want := report.Waits{P50: 1, P99: 1, P999: 2, Max: 2, Count: 1000}
	if all.LedgerWait != want || all.Shapes["trip"].LedgerWait != want || all.Series[0].LedgerWait.Count != 1000 {
		t.Errorf("%+v", all)
	}
	if all.Passed || len(all.Failures) != 1 || all.Audit["duplicates"] != 1 {
		t.Errorf("one shard's failure was lost: %+v", all)
	}
}

func TestMergeWantsEachShardOfOneRun(t *testing.T) {
	first, stranger := shard(0, 1, 0), shard(1, 1, 0)
	stranger.Seed++
	for want, reports := range map[string][]*report.Report{
		"missing": {first}, "twice": {first, first}, "different runs": {first, stranger}, "--shard": {{}},
	} {
		if _, err := report.Merge(reports); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}
