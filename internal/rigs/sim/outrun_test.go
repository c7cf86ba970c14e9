package sim

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/node"
	"intentledger/internal/server/wire"
)

// In these scenes the followers commit what their leader's disk does not have.

func TestALeaderAnswersWhileItsDiskStalls(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		leader, term := s.holders(1)[0], s.term()
		for range 5 {
			leader.hang(node.LogLane)
			for until := s.now + 250*ms; s.now < until; {
				s.expect(s.writes(leader, 1, 20*ms), "a write waits for the disk")
			}
			leader.unhang(node.LogLane)
			s.sleep(1750 * ms)
		}
		s.expect(s.term() == term, "there was an election")
	})
}

func TestALeaderAndOneFollowerBothNeedTheirDisks(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		leader, _, c := s.trio()
		c.kill()
		leader.hang(node.LogLane)
		s.expect(!s.writes(leader, 1, 300*ms), "a write is answered from one disk")
		leader.unhang(node.LogLane)
	})
}

// dropUnsynced ends a process whose log hangs, so that nothing which it has staged is ever written.
func dropUnsynced(m *machine) {
	m.end(m.disk.Kill)
	m.unhang(node.LogLane)
}

func TestWhatTheFollowersCommittedOutlastsPowerCuts(t *testing.T) {
	for name, others := range map[string]int{"the leader": 0, "the leader and a follower": 1, "all": 2} {
		t.Run(name, func(t *testing.T) {
			play(t, set(3, 3, 1), func(s scene) {
				leader, b, c := s.trio()
				trip := s.tripIn(1)
				leader.hang(node.LogLane)
				tokens := s.bookSeveral(trip, 3)
				leader.process.view(1).CheckpointSoon()
				s.sleep(100 * ms)
				saved := leader.process.store.State.Group(1).Mark().Point
				s.expect(!behind(s.history.group(1).durable[leader], saved), "the state is ahead of the log")
				dropUnsynced(leader)
				each([]*machine{leader, b, c}[:1+others], (*machine).cutPower)
				each(s.machines, (*machine).start)
				s.lists(trip, tokens...)
			})
		})
	}
}

// One follower acknowledges an entry and loses it. The other says that it lacks the entry, and then gets it. The
// leader counts both, and crashes before its own sync. Had the first follower asked only once, it would elect that leader.
func TestAForgottenAcknowledgementOfAnEntryThatTheLeaderNeverSynced(t *testing.T) {
	for name, forget := range map[string]func(scene, *machine){
		"an old disk":     func(_ scene, m *machine) { m.kill(); m.restore() },
		"a damaged entry": scene.loseNewestEntry,
	} {
		t.Run(name, func(t *testing.T) {
			play(t, set(3, 3, 1).withOneSegment(), func(s scene) {
				leader, forgetful, late := s.trio()
				trip := s.tripIn(1)
				g := s.begin(trip, "hotel", time.Minute)
				commit := s.claim(g, "fencing", night(1)).send()
				commit.Finish, g.gone = true, true
				s.sleep(3 * time.Second)
				forgetful.takeBackup()

				leader.hang(node.LogLane)
				s.drops = func(_, to *machine, m *wire.GroupMessage) bool {
					return to == late && pb.MessageType(m.GetRaft().GetType()) == pb.MsgApp
				}
				var answer *v1.Result
				s.post(leader, s.command(commit), time.Second, func(r *v1.Result) { answer = r })
				s.sleep(30 * ms)
				forget(s, forgetful)
				forgetful.start()
				s.sleep(200 * ms)
				s.drops = nil
				s.within(300*ms, "the commit is answered", func() bool { return answer.GetCommit() != nil })

				mend := s.part(late)
				dropUnsynced(leader)
				leader.start()
				s.refuses(4*time.Second, trip, leader, forgetful)
				mend()
				s.lists(trip, commit.Token)
			})
		})
	}
}
