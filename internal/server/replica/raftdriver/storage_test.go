package raftdriver

import (
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// withLaggard returns a cluster whose member 3 has missed entries 2 to 4.
func withLaggard(t *testing.T) (c *cluster, leader *member) {
	c = newCluster(t)
	c.deliver = allButTo(3)
	c.propose("aa", "bb", "cc")
	c.deliver = deliverAll
	c.members[1].old = 4
	return c, c.members[1]
}

func TestOldEntriesWaitForCreditAndThenNeedNoHeartbeat(t *testing.T) {
	c, leader := withLaggard(t)
	leader.noCredit = true
	c.heartbeat()
	c.heartbeat()
	c.expectLog(3, 1, 1)
	if !leader.Withheld() || leader.copied != 0 {
		t.Fatalf("withheld is %v, and %d bytes were copied", leader.Withheld(), leader.copied)
	}

	leader.noCredit = false
	leader.ResumeAppends(1, []uint64{3})
	c.run()
	c.expectLog(3, 4, 4)
	if leader.Withheld() || leader.copied != len("aabbcc") {
		t.Errorf("withheld is %v, and %d bytes were copied", leader.Withheld(), leader.copied)
	}
}

func TestNewEntriesNeedNoCredit(t *testing.T) {
	c, leader := withLaggard(t)
	leader.noCredit = true
	c.propose("dd")
	c.expectLog(2, 5, 5)
}

// The library reads the entries that it has not seen applied before it campaigns, and panics on none.
func TestAFormerLeaderCampaignsInTheMiddleOfABatchWithNoCredit(t *testing.T) {
	c := newCluster(t)
	leader := c.members[1]
	leader.applyLate, leader.noCredit, leader.old = true, true, 3
	c.propose("a", "b", "c")
	c.expectLog(1, 4, 4)
	leader.Resign()
	leader.Campaign()
	c.expect(1, raft.StatePreCandidate, 1, raft.None)
}

func TestAFollowerThatNeedsALostEntryIsOfferedASnapshot(t *testing.T) {
	c, leader := withLaggard(t)
	leader.lost = 3
	var offers []uint64
	c.deliver = func(m *pb.Message) bool {
		if m.GetType() == pb.MsgSnap {
			offers = append(offers, m.GetIndex())
		}
		return m.GetType() != pb.MsgSnap
	}
	c.heartbeat()
	c.expectLog(3, 2, 2)
	c.heartbeat()
	if len(offers) != 1 || offers[0] != 4 {
		t.Fatalf("the snapshots on offer are at %v", offers)
	}

	leader.SnapshotFailed(3)
	c.heartbeat()
	if len(offers) != 2 {
		t.Errorf("after a failure, the offers so far are at %v", offers)
	}
}
