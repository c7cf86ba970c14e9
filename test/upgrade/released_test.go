package upgrade

import (
	"flag"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

var lastRelease = flag.String("last-release", "", "the folder with the last release's intentledger and wayfarer, which .ci/released builds")

func lastAndThis(t *testing.T) (last, this build) {
	if *lastRelease == "" {
		t.Skip("it needs the last release: run .ci/released")
	}
	return build{filepath.Join(*lastRelease, "intentledger"), "0.9.0", 7}, build{clustertest.Binary(t, "intentledger"), release.Version(), release.Level}
}

func startNodes(t *testing.T, b build, o localcluster.Options) (nodes []*node, addrs []string) {
	o.Binary = b.path
	cluster := clustertest.StartWith(t, o)
	for _, n := range cluster.Nodes {
		nodes = append(nodes, newNode(t, n, b))
	}
	return nodes, cluster.Addrs()
}

// The load is that release's too, as an upgrade meets it: its Go SDK, and its own audit of the providers' books.
func TestThisReleaseRollsThroughALoadedClusterOfTheLast(t *testing.T) {
	old, this := lastAndThis(t)
	nodes, addrs := startNodes(t, old, localcluster.Options{Nodes: 3, Partitions: 6})
	a, b, c := nodes[0], nodes[1], nodes[2]

	endLoad := keepLoaded(t, addrs)
	a.awaitWork()
	wantVersions(t, old.level, nodes)

	t.Log("Two nodes are upgraded, and one goes back: the old release reads all that the new one wrote.")
	a.restart(this)
	b.restart(this)
	a.setBounds(1000)
	a.restart(old)
	wantVersions(t, old.level, nodes)

	t.Log("All are upgraded, and the level rises under load.")
	a.restart(this)
	c.restart(this)
	for _, n := range nodes {
		until(t, "the level has risen at "+n.Name, func() bool { return n.status().Level == this.level })
	}
	wantVersions(t, this.level, nodes)
	a.setBounds(3000)
	a.awaitWork()

	t.Log("It is too late to go back.")
	b.kill()
	wantOldBuildStops(t, b, old)
	b.start(this)
	b.awaitFullPart()

	endLoad(func() {})
	for _, n := range nodes {
		n.wantRunning()
	}
}

// keepLoaded runs the last release's wayfarer, whose load lasts a fixed time. On a slow machine the roll
// takes longer, so it is run again until end is called. Each run goes to its end, and its audit must be clean.
func keepLoaded(t *testing.T, addrs []string) (end func(duringLastRun func())) {
	var (
		runs  sync.WaitGroup
		ended atomic.Bool
	)
	runs.Go(func() {
		for !ended.Load() {
			wayfarer := exec.CommandContext(t.Context(), filepath.Join(*lastRelease, "wayfarer"),
				"run", "testdata/released.json", "--addr", strings.Join(addrs, ","))
			wayfarer.Env = []string{}
			report, err := wayfarer.CombinedOutput()
			t.Logf("%.12000s", report)
			if err != nil {
				t.Errorf("the audit failed: %v", err)
				return
			}
		}
	})
	t.Cleanup(runs.Wait)
	return func(duringLastRun func()) {
		ended.Store(true)
		duringLastRun()
		runs.Wait()
	}
}

// setBounds changes a setting that goes through every partition's log.
func (n *node) setBounds(fromMs uint32) {
	n.t.Helper()
	for _, boundMs := range []uint32{fromMs, fromMs + 1} {
		_, err := call(n, n.api.Ledger.SetProvider, &v1.SetProviderRequest{Name: provider, LateCallBoundMs: &boundMs})
		must(n.t, err)
	}
}
