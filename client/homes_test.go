package client_test

import (
	"slices"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

func TestInACrowdAWorkerMovesItsHomeFromItsSeedToAnotherMember(t *testing.T) {
	t.Parallel()
	nodes := thirty(t)
	nodes[0].routes.Load().Crowded = true
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes[:1]), Silence: time.Minute})
	equal(t, "the first home", servedAt(t, c, taskIn(nodes, 3)), 0)
	eventually(t, "a second node is connected", func() bool { return client.Links(c) == 2 && len(connected(nodes)) == 2 })
	equal(t, "the next home", servedAt(t, c, taskIn(nodes, 3)), connected(nodes)[1])
}

func TestADialKeepsTheRoutesIfTheNodeHasTheSameVersion(t *testing.T) {
	t.Parallel()
	nodes := thirty(t)
	routes := nodes[0].routes.Load()
	routes.Version = 7
	nodes[3].routes.Store(&v1.GetRoutesResponse{Cluster: routes.Cluster, Version: 7})
	nodes[6].routes.Store(&v1.GetRoutesResponse{Cluster: "another", Version: 7})
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes[:1]), Silence: time.Minute})
	for range 20 {
		servedAt(t, c, taskIn(nodes, 6))
	}
	eventually(t, "the leader is reached directly", func() bool { return servedAt(t, c, taskIn(nodes, 3)) == 3 })
	equal(t, "another cluster's node is used", slices.Contains(connected(nodes), 6), false)
}
