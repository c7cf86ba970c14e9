package client_test

import (
	"testing"
	"time"

	"intentledger/client"
)

func TestAWorkerMovesItsHomeToTheLeadingSiteAndDropsItOnAnothersWord(t *testing.T) {
	t.Parallel()
	var nodes []*fakeNode
	nodes = fakeCluster(t, forwarding(&nodes), "r0", "r0", "r0")
	routes := nodes[0].routes.Load()
	routes.Members[0].Site, routes.Members[1].Site, routes.Members[2].Site = "far", "lead", "lead"
	routes.Routes[0].Replicas = routes.Routes[1].Replicas
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes[:1]), Silence: time.Hour})
	equal(t, "the first home", servedAt(t, c, taskIn(nodes, 1)), 0)
	eventually(t, "the leading site is connected", func() bool { return client.Links(c) == 2 })
	equal(t, "the next home", servedAt(t, c, taskIn(nodes, 2)), 1)

	nodes[0].reports.Store(&nodes[1].addr)
	eventually(t, "a node that still answers is left", func() bool { return servedAt(t, c, taskIn(nodes, 2)) != 1 })
}
