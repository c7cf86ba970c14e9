package backup

import (
	"slices"
	"testing"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/localcluster"
)

// caughtUpStandby has stopped following.
func caughtUpStandby(first *site) *site {
	second := standbyOf(first, oneNode, "--replicas", "1", "--partitions", "2")
	follow := second.standby("follow", first)
	second.awaitCopy()
	follow.kill()
	return second
}

func TestAClusterIsNotCalledSealedWhileAPartitionIsDown(t *testing.T) {
	t.Parallel()
	first := newSite(t, localcluster.Options{Nodes: 2, Partitions: 2})
	second, away := caughtUpStandby(first), first.Nodes[1]
	must(t, away.Kill())
	second.standby("promote", first, "--accept-data-loss", "--timeout", "10s").want(1, "may still grant", "1 of its 2 partitions", away.Addr+" is down")

	must(t, away.Start())
	second.standby("promote", first, "--accept-data-loss").want(0, "sealed for good")
	first.onAll((*localcluster.Node).Kill)
	must(t, away.Start())
	alone, err := first.api.At(away.Addr)
	must(t, err)
	until(t, "its partition has a leader", func() bool {
		status, _ := alone.Admin.Status(t.Context(), &v1.StatusRequest{})
		return slices.ContainsFunc(status.GetPartitions(), (*v1.PartitionStatus).GetServing)
	})
	for _, task := range names("trip", 8) {
		if begun, err := alone.Ledger.Begin(t.Context(), &v1.BeginRequest{Task: task, Step: "stay", AttemptId: "once"}); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Fatalf("the sealed cluster answers %v, %v", begun, err)
		}
	}
}

func TestAStandbyIsNotPromotedIfFromLeadsToAnotherCluster(t *testing.T) {
	t.Parallel()
	first := newSite(t, oneNode)
	planned, spare := caughtUpStandby(first), caughtUpStandby(first)
	spare.standby("promote", planned, "--accept-data-loss").want(1, "--from leads to", "Nothing was changed")
	planned.standby("switch", first, "--max-pause", "1m").want(0)
	spare.standby("promote", planned, "--accept-data-loss").want(1, "--from leads to", "Nothing was changed")
	spare.start("status").want(0, "It is a STANDBY")
}
