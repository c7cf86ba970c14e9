package client

import (
	"context"
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

func TestASeedOutlastsAMove(t *testing.T) {
	closed, stop := context.WithCancel(t.Context())
	stop()
	c := &cluster{open: closed, nodes: map[string]*node{}}
	c.live.Store(new([]*link))
	c.addSeed("127.0.0.1:1")
	c.addSeed("127.0.0.1:2")
	east, west := c.seeds[0], c.seeds[1]
	c.install(east, &v1.GetRoutesResponse{Cluster: "east"})
	c.install(west, &v1.GetRoutesResponse{Cluster: "west", Predecessors: []string{"east"}})
	c.sweep()
	if why, _ := c.reasonToDial(east, c.table.Load(), nil); c.nodes[east.addr] != east || why == noReason {
		t.Error("the first address is not dialled while the cluster is down")
	}
	if c.install(east, &v1.GetRoutesResponse{Cluster: "third"}) || c.mixed.Load() != nil {
		t.Error("a third cluster at that address is not ignored")
	}
	if !c.install(east, &v1.GetRoutesResponse{Cluster: "again", Predecessors: []string{"east", "west"}}) || c.seeds[0] != east {
		t.Error("the ledger is not followed back to it")
	}
}
