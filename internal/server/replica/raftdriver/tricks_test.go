package raftdriver

import (
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestRaiseTermLeavesAFollowerWithItsVoteUnspent(t *testing.T) {
	c := newCluster(t)
	for _, id := range []uint64{1, 2} {
		m := c.members[id]
		m.woken = false
		m.RaiseTerm(70)
		if !m.woken {
			t.Error("the owner is not asked to flush")
		}
		if sent := m.flush(t); len(sent) > 0 {
			t.Errorf("member %d answers the made-up message: %v", id, sent)
		}
		c.expect(id, raft.StateFollower, 70, raft.None)
		if term, vote, _ := (memoryLog{m.log}).HardState(); term != 70 || vote != raft.None {
			t.Errorf("member %d stores term %d and vote %d", id, term, vote)
		}
	}
}

func TestALeaderThatHearsEveryoneCanResignInItsTerm(t *testing.T) {
	c := newCluster(t)
	c.heartbeat()
	c.members[1].Resign()
	c.expect(1, raft.StateFollower, 1, raft.None)
	if vote := c.members[1].BasicStatus().GetVote(); vote != 1 {
		t.Errorf("its vote in that term is now for %d", vote)
	}
}

func TestALeaderCanWaitForItsFollowersBeyondTheLibrarysCheck(t *testing.T) {
	c := newCluster(t)
	heartbeats := 0
	c.deliver = func(m *pb.Message) bool {
		if m.GetType() == pb.MsgHeartbeat {
			heartbeats++
		}
		return false
	}
	const rounds = 2 * QuorumCheckTicks
	for range rounds {
		c.members[1].TickWithoutQuorumCheck()
		c.run()
	}
	c.expect(1, raft.StateLeader, 1, 1)
	if heartbeats != 2*rounds {
		t.Errorf("it sent %d heartbeats in %d rounds", heartbeats, rounds)
	}
	for range rounds {
		c.heartbeat()
	}
	c.expect(1, raft.StateFollower, 1, raft.None)
}

func TestAFollowerVotesOnlyOnceItHasForgottenItsLeader(t *testing.T) {
	c := newCluster(t)
	c.deliver = allButTo(1)
	c.members[2].Campaign()
	c.run()
	c.expect(2, raft.StatePreCandidate, 1, raft.None)

	c.members[3].ForgetLeader()
	c.members[2].Campaign()
	c.run()
	c.expect(2, raft.StateLeader, 2, 2)
}

func TestLearnCommittedLeavesNoLeaderBehind(t *testing.T) {
	c := newCluster(t)
	c.deliver = func(m *pb.Message) bool { return m.GetTo() != 3 || len(m.Entries) > 0 }
	c.propose("a")
	c.expectLog(3, 2, 1)

	c.deliver = func(*pb.Message) bool { return false }
	c.members[3].Campaign()
	c.members[3].LearnCommitted(2, 1, 2)
	c.run()
	c.expectLog(3, 2, 2)
	c.expect(3, raft.StateFollower, 1, raft.None)
}

func TestAHiddenCommitArrivesWithTheNextHeartbeat(t *testing.T) {
	c := newCluster(t)
	c.deliver = func(m *pb.Message) bool {
		if m.GetTo() == 3 {
			HideCommit(m)
		}
		return true
	}
	c.propose("a", "b")
	c.heartbeat()
	c.expectLog(3, 3, 1)

	c.deliver = deliverAll
	c.heartbeat()
	c.expectLog(3, 3, 3)
}

func TestAFollowerIsHandedTheLeadershipThatItAsksFor(t *testing.T) {
	c := newCluster(t)
	c.members[3].AskToLead()
	c.run()
	c.expect(3, raft.StateLeader, 2, 3)
}

func TestAChangeThatRaftIsNotReadyForLeavesNoEmptyEntry(t *testing.T) {
	change := &pb.ConfChangeV2{Changes: []*pb.ConfChangeSingle{{Type: pb.ConfChangeUpdateNode.Enum(), NodeId: new(uint64(1))}}}
	c := newCluster(t)
	c.members[1].applyLate = true
	c.members[1].ProposeChange(change, 0)
	c.run()
	c.expectLog(1, 2, 2)

	c.members[1].ProposeChange(change, 2) // Raft has not heard that the first is applied.
	c.run()
	c.expectLog(1, 2, 2)

	c.members[2].applyLate = true
	c.members[1].HandTo(2)
	c.run()
	c.expect(2, raft.StateLeader, 2, 2)
	c.members[2].ProposeChange(change, 0) // Nor has it heard so of the new leader's first entry.
	c.run()
	c.expectLog(2, 3, 3)
}

// A leader tells its machine by when a successor takes over, or not at all.
func TestAHandOverIsGivenUpAfterQuorumCheckTicks(t *testing.T) {
	c := newCluster(t)
	c.heartbeat()
	c.deliver = allButTo(3)
	c.members[1].HandTo(3)
	for tick := range QuorumCheckTicks {
		if c.members[1].Propose([]byte("a")) == nil {
			t.Fatalf("the leader takes an entry %d ticks into the hand-over", tick)
		}
		c.members[1].TickWithoutQuorumCheck()
		c.run()
	}
	c.propose("a")
	c.expectLog(1, 2, 2)
}

func TestAPreVoteWaitsOnlyForADiskThatHasStalled(t *testing.T) {
	c := newCluster(t)
	c.deliver = allButTo(1)
	for _, id := range []uint64{2, 3} {
		c.members[id].ForgetLeader()
		c.members[id].diskHangs = true
	}
	c.members[3].stalled = true
	c.members[2].Campaign()
	c.run()
	c.expect(2, raft.StatePreCandidate, 1, raft.None)

	c.members[3].stalled = false
	c.members[2].Campaign()
	c.run()
	c.expect(2, raft.StateCandidate, 2, raft.None) // The vote itself waits for the disk.
}

func TestALeaderAppliesAStagedEntryOnceAMajorityOfOthersHasSyncedIt(t *testing.T) {
	c := newCluster(t)
	leader := c.members[1]
	leader.diskHangs, leader.stages = true, true
	c.deliver = allButTo(3)
	c.propose("a")
	c.expectLog(1, 2, 1)

	c.deliver = deliverAll
	c.heartbeat()
	if status := leader.BasicStatus(); status.GetCommit() != 2 || status.Applied != 2 {
		t.Errorf("it has committed %d entries, and applied %d", status.GetCommit(), status.Applied)
	}
}
