package backup

import (
	"fmt"
	"slices"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/localcluster"
)

// partlyHeld starts six nodes, each with some partitions' only replicas, and holds those of three of them.
// It returns a task of each held partition, and one of the others. The provider's name hashes to one that is not held.
func partlyHeld(t *testing.T) (s *site, held []string, other string) {
	s = newSite(t, localcluster.Options{Nodes: 6, Partitions: 6, Replicas: 1})
	s.awaitWhole()
	status, routes := read(t, s.api.Admin.Status, &v1.StatusRequest{}), read(t, s.api.Stream.GetRoutes, &v1.GetRoutesRequest{}).Routes
	spared := []uint64{status.Directory.Leader, routes[v1.FindRoute(routes, "hotel")].Replicas[0]}
	for _, member := range slices.DeleteFunc(status.Nodes, func(n *v1.NodeStatus) bool { return slices.Contains(spared, n.Member.Id) })[:3] {
		node := s.Nodes[slices.IndexFunc(s.Nodes, func(n *localcluster.Node) bool { return n.Name == member.Member.Name })]
		node.Argv = append(node.Argv, "--restored")
		s.rebootOn(node, "")
	}
	s.awaitWhole()
	left := read(t, s.api.Admin.ReleaseHold, &v1.ReleaseHoldRequest{}).Partitions
	all := slices.Clone(left)
	for _, task := range names("trip", 200) {
		partition := routes[v1.FindRoute(routes, task)].Partition
		if i := slices.Index(left, partition); i >= 0 {
			held, left = append(held, task), slices.Delete(left, i, i+1)
		} else if !slices.Contains(all, partition) {
			other = task
		}
	}
	if len(held) < 2 || other == "" {
		t.Fatalf("the held partitions are %v", all)
	}
	return s, held, other
}

func TestEachLineIsJudgedByItsOwnPartitionsHold(t *testing.T) {
	t.Parallel()
	s, held, other := partlyHeld(t)
	statement := "id,status,amount,currency,purpose,task,step,kind,request\n"
	for _, task := range append(held, other) {
		statement += fmt.Sprintf("ch_%s,pending,300,usd,charge,%[1]s,pay,payment,visa\n", task)
	}
	s.reconcile(statement, "--apply", "--receipts", "bare").want(1, fmt.Sprint("Put right: ", len(held), "."), "it is not final yet")
	if left := read(t, s.api.Admin.ReleaseHold, &v1.ReleaseHoldRequest{}).Unplaced; len(left) > 0 {
		t.Errorf("the line of a partition that forgot nothing holds the others: %v", left)
	}
}

func TestEveryHeldPartitionKnowsOfTheLinesThatAreLeft(t *testing.T) {
	t.Parallel()
	s, held, _ := partlyHeld(t)
	s.reconcile("id,amount\nch_1,300\n", "--apply").want(1)
	listed := read(t, s.api.Admin.ReleaseHold, &v1.ReleaseHoldRequest{})
	if len(listed.Unplaced) != 1 || len(listed.Partitions) != len(held) {
		t.Fatalf("the holds are %v", listed)
	}

	down := s.Nodes[1+slices.IndexFunc(s.Nodes[1:], func(n *localcluster.Node) bool { return slices.Contains(n.Argv, "--restored") })]
	must(t, down.Kill())
	s.start("release-hold", "--accept-data-loss", "--timeout", "1m", "--stopped", down.Name).want(1, "lacks 1 lines", "--accept-unplaced")
}

// Each of three nodes has one partition's only replica. All three disks are put back, and one node returns late.
func TestABackupHoldsEachPartitionThatLostWritesWhicheverIsDown(t *testing.T) {
	t.Parallel()
	s, dir := newSite(t, localcluster.Options{Nodes: 3, Partitions: 3, Replicas: 1}), t.TempDir()
	s.awaitWhole()
	late := s.withoutTheDirectory()
	s.onAll((*localcluster.Node).Terminate)
	copies := map[*localcluster.Node]string{}
	for _, node := range s.Nodes {
		copies[node] = asSnapshot(t, copyOf(t, node.Data))
	}
	s.onAll((*localcluster.Node).Start)
	s.awaitWhole()
	s.bookEach(names("trip", 60), "hotel", 10)
	s.backUp(dir)
	for _, node := range s.Nodes {
		s.rebootOn(node, copies[node])
	}
	s.awaitWhole()
	must(t, late.Terminate())

	wantHeld := func(down int) {
		t.Helper()
		if holds := read(t, s.api.Admin.ReleaseHold, &v1.ReleaseHoldRequest{SkipDown: down > 0}); len(holds.Partitions) != 3-down {
			t.Errorf("with %d partitions down, the holds are %v", down, holds)
		}
	}
	s.start("backup", "--to", dir, "--timeout", "5s").want(1, "has lost writes", "could not")
	wantHeld(1)
	must(t, late.Start())
	s.awaitWhole()
	s.start("backup", "--to", dir).want(1, "It is now held")
	wantHeld(0)
}

func TestARetentionPeriodIsLengthenedWhileAPartitionIsDown(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 3, Partitions: 3, Replicas: 1})
	s.awaitWhole()
	s.start("retention set", "1h", "--yes").want(0)
	must(t, s.withoutTheDirectory().Kill())
	s.start("retention set", "90d", "--yes", "--timeout", "20s").want(0)
}

// withoutTheDirectory returns a node, other than the first, of a cluster whose groups have one replica each.
func (s *site) withoutTheDirectory() *localcluster.Node {
	status := read(s.t, s.api.Admin.Status, &v1.StatusRequest{})
	keeper := status.Nodes[slices.IndexFunc(status.Nodes, func(n *v1.NodeStatus) bool { return n.Member.Id == status.Directory.Leader })].Member.Name
	return s.Nodes[1+slices.IndexFunc(s.Nodes[1:], func(n *localcluster.Node) bool { return n.Name != keeper })]
}
