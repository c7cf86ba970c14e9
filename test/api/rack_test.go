package api

import (
	"slices"
	"strings"
	"testing"

	"intentledger/internal/tools/localcluster/clustertest"
)

func TestStatusWarnsOfANodeThatReturnsInAnotherRack(t *testing.T) {
	s, c := newShell(t), clustertest.Start(t, 3)
	asked, moved := c.Nodes[0], c.Nodes[2]
	if _, status, _ := s.try("status --addr %s", asked.Addr); strings.Contains(status, "was started in the rack") {
		t.Fatalf("no node has moved yet:\n%s", status)
	}
	moved.Argv[slices.Index(moved.Argv, "--rack")+1] = asked.Rack
	if moved.Kill() != nil || moved.Start() != nil {
		t.Fatal("the node did not restart")
	}
	s.awaitStatus(asked.Addr, 0, `"n2" was started in the rack "r0", but holds its replicas as a node of "r2"`)
}
