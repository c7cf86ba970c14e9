package members

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"intentledger/internal/server/wire"
)

func everyone(uint64) bool { return true }
func nobody(uint64) bool   { return false }

// Member 4 is to replace member 3.
var (
	before = &wire.Config{Plan: 1, Settled: true, Voters: []uint64{1, 2, 3}}
	target = &wire.Placement{Plan: 2, Settled: 1, Target: []uint64{1, 2, 4}}
)

func withLearner(id, nonce uint64) *wire.Config {
	return &wire.Config{Plan: 2, Voters: before.Voters, Learners: []*wire.Learner{{Id: id, Nonce: nonce}}}
}

// expectStep checks both what Raft is told, in the library's notation, and the Config beside it.
func expectStep(t *testing.T, step *pb.ConfChangeV2, changes string, want *wire.Config) {
	t.Helper()
	if step == nil {
		t.Fatalf("no step is taken; want %q", changes)
	}
	got := Decode(step.Context)
	if pb.ConfChangesToString(step.Changes) != changes || !got.EqualVT(want) {
		t.Fatalf("the step is %q to %v; want %q to %v", pb.ConfChangesToString(step.Changes), got, changes, want)
	}
}

func TestAMoveTakesFourSteps(t *testing.T) {
	var m Mover
	m.Asked(before, target, 4, 77)
	learning := withLearner(4, 77)
	expectStep(t, m.Next(before, target, 1, everyone), "l4", learning)

	if step := m.Next(learning, target, 1, nobody); step != nil {
		t.Fatalf("a learner that is not ready leads to %v", step)
	}
	joint := &wire.Config{Plan: 2, Voters: target.Target, Outgoing: before.Voters}
	step := m.Next(learning, target, 1, everyone)
	expectStep(t, step, "v4 r3", joint)
	if leavesAlone, isJoint := step.EnterJoint(); leavesAlone || !isJoint {
		t.Error("Raft would not stay joint until it is told to leave")
	}

	moved := &wire.Config{Plan: 2, Voters: target.Target}
	expectStep(t, LeaveJoint(joint), "", moved)
	expectStep(t, m.Next(moved, target, 1, nobody), "u1", &wire.Config{Plan: 2, Voters: target.Target, Settled: true})
}

func TestALearnerThatHasRestartedIsWelcomedAgainBeforeItVotes(t *testing.T) {
	var m Mover
	learning := withLearner(4, 77)
	m.Asked(learning, target, 4, 77)
	if step := m.Next(learning, target, 1, nobody); step != nil {
		t.Fatalf("a repeated question leads to %v", step)
	}
	m.Asked(learning, target, 4, 78)
	expectStep(t, m.Next(learning, target, 1, everyone), "l4", withLearner(4, 78))
}

// Its nonce would vouch for a start in which it was still a voter.
func TestAVotersQuestionWelcomesNobody(t *testing.T) {
	var m Mover
	m.Asked(&wire.Config{Voters: before.Voters, Outgoing: target.Target}, target, 4, 77)
	expectStep(t, m.Next(before, target, 1, everyone), "l4", withLearner(4, 0))
}

func TestALearnerOfAnAbandonedMoveIsRemovedFirst(t *testing.T) {
	var m Mover
	expectStep(t, m.Next(withLearner(5, 77), target, 1, everyone), "r5", &wire.Config{Plan: 2, Voters: before.Voters})
}

func TestUnappliedFollowsALogThatIsOverwritten(t *testing.T) {
	data, err := proto.Marshal(LeaveJoint(before))
	if err != nil {
		t.Fatal(err)
	}
	configAt := func(index uint64) *pb.Entry {
		return &pb.Entry{Index: &index, Type: pb.EntryConfChangeV2.Enum(), Data: data}
	}
	u := Unapplied{}.Append([]*pb.Entry{configAt(5), configAt(6), configAt(7)})
	u = u.Append([]*pb.Entry{{Index: new(uint64(7))}, configAt(8)})
	for commit, want := range map[uint64][]uint64{4: {0, 5, 6, 8}, 7: {6, 8}, 8: {8}} {
		committed, pending := u.Split(before, commit)
		got := []uint64{committed.Index}
		for _, c := range pending {
			got = append(got, c.Index)
		}
		if !slices.Equal(got, want) {
			t.Errorf("with %d committed, the Configs that count are at %v, want %v", commit, got, want)
		}
	}
}
