package backup

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/localcluster"
)

func TestMostFoldersThatAreCopiesBringAHoldAfterAReboot(t *testing.T) {
	for copies, wantHeld := range []bool{false, false, true} {
		t.Run(fmt.Sprint(copies, " copies"), func(t *testing.T) {
			t.Parallel()
			s := newSite(t, localcluster.Options{Nodes: 3, Partitions: 1})
			s.mustBook("trip", 10)
			reboot := func(copies int) {
				for _, node := range s.Nodes {
					must(t, node.Terminate())
				}
				for i, node := range s.Nodes {
					folder := ""
					if i < copies {
						folder = copyOf(t, node.Data)
					}
					s.rebootOn(node, folder)
				}
				s.awaitWhole()
			}
			if reboot(copies); s.held() != wantHeld {
				t.Fatalf("it is held: %v", !wantHeld)
			}
			s.releaseHold()
			if reboot(0); s.held() {
				t.Fatal("the copies have counted a second time")
			}
		})
	}
}

// awaitWhole waits until every replica takes full part.
func (s *site) awaitWhole() {
	until(s.t, "every replica is whole", func() bool {
		status, err := s.api.Admin.Status(s.t.Context(), &v1.StatusRequest{})
		waits := func(r *v1.ReplicaStatus) bool { return r.WaitsFor != "" || r.Role != "leader" && r.Role != "follower" }
		return err == nil && status.Serving &&
			!slices.ContainsFunc(append(status.Partitions, status.Directory), func(p *v1.PartitionStatus) bool { return slices.ContainsFunc(p.Replicas, waits) })
	})
}

func TestABackupThatHasSeenMoreHoldsEveryPartitionOnce(t *testing.T) {
	t.Parallel()
	s, dir := newSite(t, localcluster.Options{Nodes: 1, Partitions: 4}), t.TempDir()
	copied := s.coldCopy()
	s.mustBook("trip", 10)
	s.backUp(dir)
	if s.putBackUnnoticed(copied); s.held() {
		t.Fatal("the nodes have noticed by themselves")
	}
	s.start("backup", "--to", dir).want(1, "It is now held")
	s.start("release-hold", "--accept-data-loss").want(0, "partitions [1 2 3 4]")
	if s.start("backup", "--to", dir).want(1, "It has had a hold"); s.held() {
		t.Fatal("a backup that is started again holds the ledger again")
	}
}

// Each of three nodes has some partitions' only replicas.
func TestAReleaseWaitsForSilentNodesAndPassesOverTheirPartitions(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 3, Partitions: 3, Empty: true})
	_, err := s.api.Init(t.Context(), &v1.InitRequest{Partitions: 3, Replicas: 1})
	must(t, errors.Join(err, s.WaitServing(t.Context())))
	away := s.withoutTheDirectory()
	for _, node := range s.Nodes {
		node.Argv = append(node.Argv, "--restored")
		s.rebootOn(node, "")
	}
	s.awaitWhole()
	must(t, away.Pause())

	s.start("release-hold", "--accept-data-loss").want(1, "have not heard of the recovery", "--stopped "+away.Name)
	s.start("release-hold", "--accept-data-loss", "--stopped", "nobody").want(1, `no member named "nobody"`)
	must(t, away.Kill())
	s.start("release-hold", "--accept-data-loss", "--stopped", away.Name, "--timeout", "1m").want(1, "Released the hold", "are down, and may be held")
	if listed := read(t, s.api.Admin.ReleaseHold, &v1.ReleaseHoldRequest{SkipDown: true}); len(listed.Partitions) > 0 || len(listed.Down) == 0 {
		t.Errorf("afterwards %v", listed)
	}
}

func TestANodeThatLacksARecoveryTurnsAwayAClientThatHasSeenIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, onePartition)
	before := s.coldCopy()
	s.putBack(s.coldCopy())
	s.releaseHold()
	routes := read(t, s.api.Stream.GetRoutes, &v1.GetRoutesRequest{})
	seen := &v1.GetRoutesRequest{KnownCluster: routes.Cluster, KnownVersion: routes.Version, Generation: routes.Generation}
	if again := read(t, s.api.Stream.GetRoutes, seen); again.Generation == 0 || again.Generation != routes.Generation {
		t.Fatalf("the generations are %d and %d", routes.Generation, again.Generation)
	}

	s.putBackUnnoticed(before)
	_, err := s.api.Stream.GetRoutes(t.Context(), seen)
	wantCode(t, err, connect.CodeUnavailable)
}

// The nodes cannot tell a wait before the restore from clocks that are ahead, and erasure cannot be undone.
func TestTheTimeSinceABackupEndsNoRetention(t *testing.T) {
	t.Parallel()
	const retention = 20 * time.Second
	old, dir := newSite(t, onePartition), t.TempDir()
	old.mustBook("trip", 10)
	read(t, old.api.Review.CloseTask, &v1.CloseTaskRequest{Task: "trip", RetentionMs: uint64(retention.Milliseconds())})
	old.backUp(dir)
	closedAt := time.UnixMilli(read(t, old.api.Review.DescribeTask, &v1.DescribeTaskRequest{Task: "trip"}).Closure.ClosedAtMs)
	left := retention - timeOf(t, dir).Sub(closedAt)
	time.Sleep(retention)

	began := time.Now()
	restored := restore(t, dir, oneNode, "--replicas", "1")
	restored.releaseHold()
	until(t, "it is erased in the end", func() bool {
		return read(t, restored.api.Review.DescribeTask, &v1.DescribeTaskRequest{Task: "trip"}).Closure.ShrunkAtMs != 0
	})
	if kept := time.Since(began); kept < left {
		t.Errorf("it was kept for %v of the %v that were left", kept, left)
	}
}
