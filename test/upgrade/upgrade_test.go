package upgrade

import (
	"errors"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
	"intentledger/test/overlay"
)

var (
	refusedByLevel = regexp.MustCompile(`^unimplemented: .*needs cluster level \d+.* until every node is upgraded`)
	stoppedByLevel = regexp.MustCompile(`too old for its cluster: .* level \d+.* start a newer release`)
)

// CI runs this first, so that the compiler does not run beside clusters.
func TestTheNextReleaseBuilds(t *testing.T) {
	_, err := overlay.Build("intentledger", t.TempDir(), nextRelease)
	must(t, err)
}

func TestTheNextReleaseRollsThroughALoadedCluster(t *testing.T) {
	old := build{clustertest.Binary(t, "intentledger"), release.Version(), release.Level}
	path, err := overlay.Build("intentledger", t.TempDir(), nextRelease)
	must(t, err)
	next := build{path, nextVersion, nextLevel}

	cluster := clustertest.StartWith(t, localcluster.Options{Nodes: 3, Partitions: 6})
	var nodes []*node
	for _, n := range cluster.Nodes {
		nodes = append(nodes, newNode(t, n, old))
	}
	_, err = call(nodes[0], nodes[0].api.Ledger.SetProvider, &v1.SetProviderRequest{Name: provider})
	must(t, err)
	load := startLoad(t, cluster.Addrs())
	nodes[0].awaitWork()
	wantVersions(t, old.level, nodes)
	// The directory's leader hears which levels the members know. That is b, which stays up while a is
	// rolled back, since a restart would make it forget what a had said.
	var i int
	until(t, "the directory has a leader", func() bool {
		status := nodes[0].status()
		i = slices.IndexFunc(nodes, func(n *node) bool { return n.Name == nameOf(status, status.Directory.GetLeader()) })
		return i >= 0
	})
	b, c, a := nodes[i], nodes[(i+1)%3], nodes[(i+2)%3]

	t.Log("One new node commits what the old two would refuse.")
	a.restart(next)
	wantVersions(t, old.level, nodes)
	tips := b.payTips()
	a.wantFlagsRefused(tips)

	t.Log("It is killed, so old leaders follow a new one.")
	a.kill()
	b.awaitWork()
	b.wantTips(tips)

	t.Log("It is rolled back while the other two are upgraded. Every node has now run the next release.")
	a.start(next)
	a.awaitFullPart()
	b.restart(next)
	a.restart(old)
	c.restart(next)
	a.awaitFullPart()
	a.wantTips(tips)
	tips = append(tips, a.payTips()...)
	b.wantFlagsRefused(tips)
	wantVersions(t, old.level, nodes)

	t.Log("The old node is killed, so new leaders follow an old one. It is still a member, so the level stays.")
	a.kill()
	b.awaitWork()
	b.wantTips(tips)
	c.wantFlagsRefused(tips)
	c.wantFlagged(tips, false)

	t.Log("The last node is upgraded, and the new operation works.")
	a.start(next)
	a.awaitFullPart()
	for _, n := range nodes {
		until(t, "the level has risen at "+n.Name, func() bool { return n.status().Level == next.level })
	}
	wantVersions(t, next.level, nodes)
	for i, tip := range tips {
		must(t, nodes[i%len(nodes)].flag(tip))
	}
	a.wantFlagged(tips, true)

	t.Log("It is too late to roll back, after a clean stop or a crash.")
	a.wantRunning()
	must(t, a.Terminate())
	wantOldBuildStops(t, a, old)
	a.start(next)
	a.awaitFullPart()
	a.kill()
	wantOldBuildStops(t, a, old)

	t.Log("That harmed nothing: with another node gone, every majority needs this folder.")
	b.kill()
	a.start(next)
	a.awaitWork()
	a.wantTips(tips)
	a.wantFlagged(tips, true)
	b.start(next)
	b.awaitFullPart()

	t.Log("An old build with no data cannot join either.")
	nodes[0].Argv[0] = old.path // Grow copies the first node's command.
	joiner, err := cluster.Grow("r0")
	must(t, err)
	wantStopsAsTooOld(t, joiner, 0)
	if members := b.status().Nodes; len(members) != len(nodes) {
		t.Errorf("the members are %v", members)
	}

	load.audit(t)
	for _, n := range nodes {
		n.wantRunning()
	}
}

// wantOldBuildStops starts the old build on a folder that has seen the next level.
func wantOldBuildStops(t *testing.T, n *node, old build) {
	t.Helper()
	before := namesIn(t, n.Data)
	logged, err := os.ReadFile(n.LogFile)
	must(t, err)
	n.start(old)
	wantStopsAsTooOld(t, n.Node, len(logged))
	if after := namesIn(t, n.Data); !slices.Equal(before, after) {
		t.Errorf("the old build turned %v into %v", before, after)
	}
}

// wantStopsAsTooOld waits for a node to end by itself, and reads its log from an offset.
func wantStopsAsTooOld(t *testing.T, n *localcluster.Node, logOffset int) {
	t.Helper()
	until(t, n.Name+" stops by itself", func() bool { return !n.Running() })
	logged, err := os.ReadFile(n.LogFile)
	must(t, err)
	output := logged[logOffset:]
	var exit *exec.ExitError
	if !errors.As(n.Wait(), &exit) || exit.ExitCode() != 1 || !stoppedByLevel.Match(output) {
		t.Fatalf("%s ended with %v, want exit status 1 and %s in:\n%s", n.Name, n.Wait(), stoppedByLevel, output)
	}
}

func namesIn(t *testing.T, dir string) []string {
	entries, err := os.ReadDir(dir)
	must(t, err)
	var names []string
	for _, e := range entries {
		names = append(names, e.Name())
	}
	return names
}
