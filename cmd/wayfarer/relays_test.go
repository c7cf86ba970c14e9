package main

import (
	"context"
	"errors"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"intentledger/internal/tools/localcluster/clustertest"
)

func TestRelaysAreKilledAndFrozenUnderAFleet(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 3)
	killed, frozen := clustertest.StartRelay(t, cluster), clustertest.StartRelay(t, cluster)
	clustertest.Binary(t, "wayfarer")
	running, stop := context.WithCancel(t.Context())
	var faults sync.WaitGroup
	defer faults.Wait()
	defer stop()
	faults.Go(func() {
		for turn := time.Duration(0); running.Err() == nil; turn++ {
			time.Sleep(time.Second)
			killed.Kill()
			err := frozen.Signal(syscall.SIGSTOP)
			time.Sleep(turn % 3 * 250 * time.Millisecond) // Every third freeze outlasts the workers' limit on silence.
			if err := errors.Join(err, killed.Start(), frozen.Signal(syscall.SIGCONT)); err != nil {
				t.Error(err)
			}
		}
	})
	o := run(t, write(t, `{"duration_s": 5, "drain_s": 90, "effects_per_s": 200, "workers": 40, "lease_ms": 20000,
		"trips": [{"think_ms": [10, 100]}], "providers": [{"call_ms": [10, 100]}, {"kind": "idempotent", "fail_after": 0.05}]}`),
		"--addr", strings.Join(cluster.Addrs(), ","), "--relay", killed.Addr+","+frozen.Addr)
	if o.mustBeClean(t); o.HealthyAttemptsFenced > 0 {
		t.Error(o.output)
	}
}
