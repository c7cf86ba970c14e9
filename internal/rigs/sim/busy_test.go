package sim

import (
	"testing"
	"time"

	"intentledger/internal/server/node"
)

// stall holds up the shards of some machines for a while. Their control loops go on.
func (s scene) stall(d time.Duration, machines ...*machine) {
	var resumes []func()
	for _, m := range machines {
		resumes = append(resumes, m.stallShards())
	}
	s.sleep(d)
	for _, resume := range resumes {
		resume()
	}
}

// timeUntil moves on until something holds, which it must within 10 s.
func (s scene) timeUntil(what string, holds func() bool) time.Duration {
	began := s.now
	for !holds() {
		s.expect(s.now-began < 10*time.Second, "it is not so that %s", what)
		s.sleep(ms)
	}
	return s.now - began
}

func (s scene) timeUntilANewLeader() time.Duration {
	term := s.history.group(1).topTerm
	return s.timeUntil("partition 1 has a new leader", func() bool { return s.history.group(1).topTerm > term })
}

func TestShardsThatAreBusyForASecondCauseNoElection(t *testing.T) {
	for name, choose := range map[string]func(leader, b, c *machine) []*machine{
		"the leader":     func(leader, _, _ *machine) []*machine { return []*machine{leader} },
		"both followers": func(_, b, c *machine) []*machine { return []*machine{b, c} },
		"all":            func(leader, b, c *machine) []*machine { return []*machine{leader, b, c} },
		"the only follower that is left": func(_, b, c *machine) []*machine {
			c.cutPower()
			return []*machine{b}
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, set(3, 3, 1), func(s scene) {
				s.startClients()
				leader, b, c := s.trio()
				busy := choose(leader, b, c)
				term := s.history.group(1).topTerm
				for _, d := range []time.Duration{300 * ms, 600 * ms, time.Second, 1200 * ms} {
					s.stall(d, busy...)
					s.sleep(s.between(300*ms, 400*ms))
					s.expect(s.history.group(1).topTerm == term, "a stall of %v brings an election", d)
					s.expect(s.writes(b, 1, 100*ms), "the partition does not serve after a stall of %v", d)
				}
			})
		})
	}
}

func TestALeaderWhoseShardIsStuckIsReplacedWithin2s(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		leader, b, c := s.trio()
		resume := leader.stallShards()
		s.recovers(2*time.Second, 1, b, c)
		resume()
	})
}

func TestALeaderWhoseFollowersAreStuckStepsDownWithin2s(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		leader, b, c := s.trio()
		resumeB, resumeC := b.stallShards(), c.stallShards()
		s.within(2*time.Second, "it has stepped down", func() bool { return !leader.process.view(1).Serving() })
		resumeB()
		resumeC()
	})
}

// In all but the first, the leader's node goes on sending. That must not pass for being busy.
func TestOnlyABusyLeaderIsWaitedFor(t *testing.T) {
	for name, c := range map[string]struct {
		limit time.Duration
		fail  func(s scene, leader *machine) (mend func())
	}{
		"busy and then silent": {550 * ms, func(s scene, leader *machine) func() {
			resume := leader.stallShards()
			s.sleep(s.between(200*ms, 900*ms))
			leader.cutPower()
			return resume
		}},
		"unheard": {550 * ms, func(s scene, leader *machine) func() {
			return s.cut([]*machine{leader}, s.others(leader))
		}},
		"deaf": {900 * ms, func(s scene, leader *machine) func() {
			return s.cut(s.others(leader), []*machine{leader})
		}},
		"back at once on an empty disk": {550 * ms, func(_ scene, leader *machine) func() {
			leader.cutPower()
			leader.wipe()
			leader.start()
			return func() {}
		}},
		"stepped down with a hung disk": {550 * ms, func(s scene, leader *machine) func() {
			leader.hang(node.LogLane)
			s.writes(leader, 1, 10*ms)
			s.timeUntil("it steps down", func() bool { return !leader.process.view(1).Serving() })
			return func() { leader.unhang(node.LogLane) }
		}},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, set(3, 3, 1), func(s scene) {
				leader, _, _ := s.trio()
				s.sleep(s.between(0, 100*ms))
				mend := c.fail(s, leader)
				took := s.timeUntilANewLeader()
				s.expect(took <= c.limit, "the election took %v", took)
				mend()
			})
		})
	}
}
