package cluster

import (
	"testing"

	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestANodeWhosePeerPortHearsNothingIsReplaced(t *testing.T) {
	t.Parallel()
	board := newSwitchboard(t)
	c := clustertest.StartWith(t, localcluster.Options{
		Nodes: 6, Racks: 3, Partitions: 6, PeerAddr: board.peerAddr, ExtraArgs: []string{"--repair-after", "2s"},
	})
	deaf, second, witness := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	l := startLoad(t, c.Addrs()[2:])
	l.awaitProgress()

	cuts := map[[2]int]string{}
	for caller := range c.Nodes {
		cuts[[2]int{caller, 0}] = ""
	}
	board.route(cuts)
	until(t, "its replicas are rebuilt elsewhere", func() bool {
		v := look(t, witness)
		holds, _ := v.count(deaf)
		return holds == 0 && v.whole()
	})
	must(t, second.Kill())
	l.awaitProgress()
	l.audit()
}
