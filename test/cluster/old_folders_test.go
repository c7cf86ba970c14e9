package cluster

import (
	"os"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestOlderFoldersThatArePutBackWithNoRebootBringTheHold(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3)
	whileAllAreDown := func(change func(*localcluster.Node)) {
		for _, n := range c.Nodes {
			must(t, n.Kill())
		}
		for _, n := range c.Nodes {
			change(n)
			must(t, n.Start())
		}
		until(t, "every replica takes part", func() bool { return look(t, c.Nodes[0]).whole() })
	}
	whileAllAreDown(func(n *localcluster.Node) { must(t, os.CopyFS(n.Data+"-copy", os.DirFS(n.Data))) })
	l := startLoad(t, c.Addrs())
	l.awaitProgress()
	l.audit()

	whileAllAreDown(func(n *localcluster.Node) {
		must(t, os.RemoveAll(n.Data))
		must(t, os.Rename(n.Data+"-copy", n.Data))
	})
	for _, p := range look(t, c.Nodes[0]).GetPartitions() {
		if p.Hold != v1.HoldState_HOLD_STATE_HELD {
			t.Errorf("partition %d is %v", p.Partition, p.Hold)
		}
	}
	wantUnavailable(t, c.Nodes[0].Addr, "Begin", `{"task": "trip-0-0", "step": "hotel", "attemptId": "a"}`)
}
