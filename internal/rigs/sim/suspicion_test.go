package sim

import (
	"slices"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func suspicious(s shape) shape {
	s.suspicious = true
	return s
}

// keepWriting sends a write to partition 1 through a machine every 5 ms, until it is stopped.
func (s scene) keepWriting(through *machine) (stop func()) {
	stopped, task := false, s.tripIn(1).task
	var write func()
	write = func() {
		if !stopped {
			s.request("crowd", through, s.command(&v1.SetTaskRequest{Task: task}), 5*time.Second, func(*wire.Reply) {})
			s.after(5*ms, write)
		}
	}
	write()
	return func() { stopped = true }
}

// freeze stops a machine's process, and leaves its connections open.
func (s scene) freeze(m *machine) (thaw func()) {
	p := m.process
	p.paused++
	return func() { p.paused-- }
}

func (s scene) term() uint64 { return s.history.group(1).topTerm }

func TestASilentLeaderInUseIsReplacedWithin120ms(t *testing.T) {
	for name, fail := range map[string]func(s scene, leader *machine) (mend func()){
		"frozen": scene.freeze,
		"without power": func(_ scene, leader *machine) func() {
			leader.cutPower()
			return leader.start
		},
		"cut off": func(s scene, leader *machine) func() { return s.part(leader) },
		"unheard": func(s scene, leader *machine) func() { return s.cut([]*machine{leader}, s.others(leader)) },
	} {
		for size, shape := range map[string]shape{"3 replicas": set(3, 3, 3), "5 replicas": set(5, 5, 1)} {
			t.Run(name+"/"+size, func(t *testing.T) {
				play(t, suspicious(shape), func(s scene) {
					leader, b, _ := s.trio()
					defer s.keepWriting(b)()
					s.sleep(s.between(2*time.Second, 2100*ms))
					mend, began := fail(s, leader), s.now
					s.expect(s.writes(b, 1, 120*ms), "a forwarded write took more than 120 ms")
					t.Log("served after", s.now-began)
					s.expect(slices.Contains(s.announced, leader.member.Addr), "clients were not told")
					s.sleep(500 * ms)
					others := slices.DeleteFunc(s.announced, func(addr string) bool { return addr == leader.member.Addr })
					s.expect(len(others) == 0, "clients were told that %v are silent", others)
					mend()
				})
			})
		}
	}
}

func TestANeighbourWithNoReplicaOfAGroupLeavesItsSilentLeaderToo(t *testing.T) {
	shape := suspicious(set(4, 3, 8))
	shape.racks = 4
	play(t, shape, func(s scene) {
		leader, _, _ := s.trio()
		outsider := s.others(s.holders(1)...)[0]
		defer s.keepWriting(outsider)()
		s.sleep(s.between(2*time.Second, 2100*ms))
		thaw := s.freeze(leader)
		s.expect(s.writes(outsider, 1, 150*ms), "a forwarded write took more than 150 ms")
		thaw()
	})
}

func TestOneFollowersSuspicionChangesNothing(t *testing.T) {
	play(t, suspicious(set(3, 3, 1)), func(s scene) {
		leader, b, _ := s.trio()
		defer s.keepWriting(leader)()
		s.sleep(2 * time.Second)
		term, mend := s.term(), s.cut([]*machine{leader}, []*machine{b})
		s.sleep(250 * ms)
		mend()
		s.expect(s.writes(b, 1, 100*ms), "the follower does not serve")
		s.expect(s.term() == term && len(s.announced) == 0, "the term went from %d to %d, and clients heard of %v", term, s.term(), s.announced)
	})
}

func TestALeaderThatStuttersStaysAwayUntilItStops(t *testing.T) {
	play(t, suspicious(set(3, 3, 1)), func(s scene) {
		leader, b, _ := s.trio()
		stop := s.keepWriting(b)
		s.sleep(2 * time.Second)
		term := s.term()
		for range 4 {
			thaw := s.freeze(leader)
			s.after(300*ms, thaw)
			s.expect(s.writes(b, 1, 120*ms), "a write waited for the stutter")
			stop()
			s.sleep(4 * time.Second)
		}
		s.expect(s.term() == term+1, "there were %d elections", s.term()-term)
		s.within(10*time.Second, "it leads again", func() bool { return s.history.leader(1) == leader })
	})
}

func TestNoLeaderIsSuspectedWhereItsSilenceIsOrdinary(t *testing.T) {
	long := suspicious(set(3, 3, 1))
	long.netTime = 30 * ms
	for name, c := range map[string]struct {
		shape  shape
		before func(s scene, leader, b, c *machine)
	}{
		"a long link":                   {long, func(scene, *machine, *machine, *machine) {}},
		"a cluster that has just begun": {set(3, 3, 1), func(scene, *machine, *machine, *machine) {}},
		"followers that are short of CPU": {suspicious(set(3, 3, 1)), func(s scene, leader, b, c *machine) {
			for _, m := range []*machine{leader, b, c} {
				s.after(80*ms, s.freeze(m))
			}
			s.sleep(time.Second)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, c.shape, func(s scene) {
				leader, b, other := s.trio()
				defer s.keepWriting(leader)()
				s.sleep(2 * time.Second)
				term := s.term()
				c.before(s, leader, b, other)
				s.after(100*ms, s.freeze(leader))
				s.sleep(500 * ms)
				s.expect(s.term() == term, "a pause of 100 ms brought an election")
			})
		})
	}
}

// The lost node's last entries reach only one survivor, which therefore wins all its partitions.
func TestTheSurvivorsShareALostNodesPartitions(t *testing.T) {
	play(t, suspicious(set(3, 3, 12)), func(s scene) {
		lost, behind, _ := s.trio()
		s.sleep(time.Second)
		mend := s.cut([]*machine{lost}, []*machine{behind})
		for group := range uint32(12) {
			s.request("crowd", lost, s.command(&v1.SetTaskRequest{Task: s.tripIn(1 + group).task}), time.Second, func(*wire.Reply) {})
		}
		s.sleep(10 * ms)
		thaw := s.freeze(lost)
		s.sleep(time.Second)
		for group := range uint32(12) {
			next := without(s.holders(1+group), lost)[0]
			s.expect(s.history.leader(1+group) == next, "partition %d is not led by %v", 1+group, next)
		}
		thaw()
		mend()
	})
}

// One follower has just stalled, and by its own history would wait for the fixed timers.
func TestAFollowerGoesAlongWithAnothersSuspicionOfALeaderThatIsOverdue(t *testing.T) {
	play(t, suspicious(set(3, 3, 1)), func(s scene) {
		leader, b, stalled := s.trio()
		defer s.keepWriting(b)()
		s.sleep(2 * time.Second)
		s.after(200*ms, s.freeze(stalled))
		s.sleep(500 * ms)
		thaw := s.freeze(leader)
		s.expect(s.writes(b, 1, 250*ms), "a forwarded write took more than 250 ms")
		thaw()
	})
}

// On a long link, the two followers' requests for a pre-vote are under way at the same time.
func TestPreVotesThatCrossSplitNoVote(t *testing.T) {
	shape := set(3, 3, 1)
	shape.netTime = 30 * ms
	play(t, shape, func(s scene) {
		leader, b, c := s.trio()
		s.sleep(time.Second)
		term, mend := s.term(), s.cut([]*machine{b, c}, []*machine{b, c})
		leader.cutPower()
		s.sleep(s.between(500*ms, 600*ms)) // Both keep asking.
		mend()
		s.recovers(2*time.Second, 1, b, c)
		s.expect(s.term() == term+1, "there were %d elections", s.term()-term)
		leader.start()
	})
}
