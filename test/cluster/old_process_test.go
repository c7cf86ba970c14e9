package cluster

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"intentledger/internal/common/netaddr"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

// startSuccessor starts a node under a frozen one's name and peer address, on a folder of its own.
func startSuccessor(t *testing.T, frozen *localcluster.Node, copiesDisk bool) *localcluster.Node {
	n := &localcluster.Node{
		Name: frozen.Name, Addr: fmt.Sprint("127.0.0.1:", clustertest.FreePorts(t, 2)),
		Data: frozen.Data + "-successor", LogFile: frozen.Data + "-successor.log", Argv: slices.Clone(frozen.Argv),
	}
	n.Argv[slices.Index(n.Argv, "--data")+1] = n.Data
	n.Argv[slices.Index(n.Argv, "--listen")+1] = n.Addr
	if copiesDisk {
		must(t, os.CopyFS(n.Data, os.DirFS(frozen.Data)))
	}
	must(t, n.Start())
	t.Cleanup(func() { must(t, n.Kill()) })
	return n
}

func peerPort(t *testing.T, n *localcluster.Node) string {
	port, err := netaddr.Peer(n.Addr)
	must(t, err)
	return port
}

func TestAFrozenNodeThatWakesBesideItsSuccessorLosesNothing(t *testing.T) {
	t.Parallel()
	for name, copiesDisk := range map[string]bool{"an empty successor": false, "a successor on a copy of its disk": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			board := newSwitchboard(t)
			c := clustertest.StartWith(t, localcluster.Options{Nodes: 3, Partitions: 3, PeerAddr: board.peerAddr})
			old, misled, other := c.Nodes[0], c.Nodes[1], c.Nodes[2]
			l := startLoad(t, []string{other.Addr})
			l.awaitProgress()
			must(t, old.Pause())
			successor := startSuccessor(t, old, copiesDisk)
			board.move(0, peerPort(t, successor))
			until(t, "the successor is rebuilt", func() bool { return look(t, successor).whole() })

			// One peer now reaches only the old process, and has only its own disk to tell it so.
			board.route(map[[2]int]string{{1, 0}: peerPort(t, old), {1, 2}: "", {2, 1}: ""})
			must(t, misled.Kill())
			must(t, misled.Start())
			must(t, old.Resume())
			until(t, "the peer listens", func() bool { return look(t, misled).StatusResponse != nil })
			for i := range 4 {
				wantUnavailable(t, misled.Addr, "Begin", fmt.Sprintf(`{"task": "apart-%d", "step": "s", "attemptId": "a", "leaseMs": 60000}`, i))
			}

			for range 10 {
				board.move(0, peerPort(t, old))
				time.Sleep(300 * time.Millisecond)
				board.move(0, peerPort(t, successor))
				time.Sleep(300 * time.Millisecond)
			}
			must(t, old.Kill())
			l.awaitProgress()
			until(t, "every replica takes part again", func() bool { return look(t, successor).whole() })
			must(t, misled.Kill())
			l.awaitProgress()
			l.audit()
		})
	}
}
