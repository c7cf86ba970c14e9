package cluster

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/netaddr"
	"intentledger/internal/server/storage"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

// startWithWitnesses takes a folder in memory for the second disk, which reboot leaves alone.
func startWithWitnesses(t *testing.T) (c *localcluster.Cluster, witnesses string) {
	witnesses, err := os.MkdirTemp("/dev/shm", "witnesses")
	must(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(witnesses) })
	return clustertest.StartWith(t, localcluster.Options{Nodes: 3, Partitions: 2, ExtraArgs: []string{"--witness", witnesses}}), witnesses
}

func cutPower(t *testing.T, nodes ...*localcluster.Node) {
	for _, n := range nodes {
		must(t, n.Kill())
		peerAddr, err := netaddr.Peer(n.Addr)
		must(t, err)
		must(t, storage.ForgetWitness(peerAddr))
	}
}

// snapshot returns what puts a folder back as a disk's snapshot does: the files that are still there keep their birth times.
func snapshot(t *testing.T, dir string) (rollBack func()) {
	eachFile := func(visit func(path string) error) {
		must(t, filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
			if err != nil || e.IsDir() {
				return err
			}
			return visit(path)
		}))
	}
	files := map[string][]byte{}
	eachFile(func(path string) (err error) { files[path], err = os.ReadFile(path); return err })
	return func() {
		eachFile(func(path string) error {
			if _, existed := files[path]; existed {
				return nil
			}
			return os.Remove(path)
		})
		for path, content := range files {
			must(t, os.WriteFile(path, content, 0o600))
		}
	}
}

func TestTwoNodesWithWitnessesServeAfterAPowerCutWithoutTheThird(t *testing.T) {
	t.Parallel()
	c, _ := startWithWitnesses(t)
	l := startLoad(t, c.Addrs())
	l.awaitProgress()
	cutPower(t, c.Nodes...)
	must(t, c.Nodes[0].Start())
	must(t, c.Nodes[1].Start())
	until(t, "two nodes serve", func() bool { return look(t, c.Nodes[0]).GetServing() })
	l.awaitProgress()
	l.audit()
}

func TestARebootedNodeWaitsUnlessItsWitnessProvesItsDisk(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(t *testing.T, n *localcluster.Node, witnesses string, rollBack func()){
		"its disk was rolled back": func(_ *testing.T, _ *localcluster.Node, _ string, rollBack func()) { rollBack() },
		"it is started without its witness": func(_ *testing.T, n *localcluster.Node, _ string, _ func()) {
			at := slices.Index(n.Argv, "--witness")
			n.Argv = slices.Delete(slices.Clone(n.Argv), at, at+2)
		},
		"its witness is new": func(t *testing.T, n *localcluster.Node, witnesses string, _ func()) {
			n.Argv = append(slices.Clone(n.Argv), "--witness", witnesses+"/new")
			must(t, os.Mkdir(witnesses+"/new", 0o700))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, witnesses := startWithWitnesses(t)
			away, rebooted, ignorant := c.Nodes[0], c.Nodes[1], c.Nodes[2]
			until(t, "every replica takes part", func() bool { return look(t, away).whole() })
			cutPower(t, rebooted, ignorant)
			rollBack := snapshot(t, rebooted.Data)
			must(t, rebooted.Start())
			l := startLoad(t, c.Addrs())
			l.awaitProgress()

			cutPower(t, away, rebooted)
			harm(t, rebooted, witnesses, rollBack)
			must(t, rebooted.Start())
			must(t, ignorant.Start())
			until(t, "it waits for the node that is away", func() bool {
				return slices.ContainsFunc(look(t, ignorant).GetPartitions(), func(p *v1.PartitionStatus) bool {
					return slices.ContainsFunc(p.Replicas, func(r *v1.ReplicaStatus) bool { return strings.Contains(r.WaitsFor, away.Name) })
				})
			})
			wantUnavailable(t, ignorant.Addr, "Begin", `{"task": "probe", "step": "hotel", "attemptId": "a"}`)

			must(t, away.Start())
			l.awaitProgress()
			l.audit()
		})
	}
}
