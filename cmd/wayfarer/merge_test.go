package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"intentledger/internal/tools/localcluster/clustertest"
)

func TestShardsShareOneRun(t *testing.T) {
	t.Parallel()
	addrs := strings.Join(clustertest.Start(t, 3).Addrs(), ",")
	clustertest.Binary(t, "wayfarer")
	start, shards := time.Now().Add(8*time.Second).Format(time.RFC3339), make([]*outcome, 2)
	dir, done := t.TempDir(), make(chan struct{}, len(shards))
	for i := range shards {
		shards[i] = &outcome{file: filepath.Join(dir, fmt.Sprint(i))}
		go func() {
			defer func() { done <- struct{}{} }()
			shards[i].output, _ = command(t, "run", "testdata/shared.json", "--addr", addrs,
				"--shard", fmt.Sprint(i, "/2"), "--start-at", start, "--report", shards[i].file)
		}()
	}
	for range shards {
		<-done
	}
	all := &outcome{file: filepath.Join(dir, "all")}
	all.output, _ = command(t, "merge", shards[0].file, shards[1].file, "--report", all.file)
	for _, o := range append(shards, all) {
		r, err := readReport(o.file)
		if err != nil {
			t.Fatal(err, o.output)
		}
		o.Report = *r
	}
	a, b := shards[0], shards[1]
	a.mustBeClean(t)
	b.mustBeClean(t)
	if all.EffectsBooked != a.EffectsBooked+b.EffectsBooked || all.LedgerWait.Count != a.LedgerWait.Count+b.LedgerWait.Count ||
		all.Events[1].Orphans != 5 || all.Events[0].Service == nil || all.Events[0].ServingAgainMs == 0 ||
		all.Events[0].Probes == 0 || b.Events[0].Service != nil {
		t.Error(all.output)
	}
	if output, exit := command(t, "merge", a.file); exit != 1 || !strings.Contains(output, "shard 1/2 is missing") {
		t.Errorf("exit %d: %s", exit, output)
	}
}
