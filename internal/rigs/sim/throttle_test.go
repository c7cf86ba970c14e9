package sim

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/node"
	"intentledger/internal/server/wire"
)

// pileUpWrites has clients write until the world is healed, without waiting for their answers.
func (s scene) pileUpWrites(through ...*machine) {
	s.spawn("writer", func(a *actor) {
		for ; !a.healed; a.sleep(20 * ms) {
			write := a.command(&v1.SetTaskRequest{Task: a.unique("t")})
			a.request(a.name, pick(a.dice, through...), write, 5*time.Second, func(*wire.Reply) {})
		}
	})
}

func TestALeaderOnAThrottledDiskStepsDownAndStaysDown(t *testing.T) {
	for _, writeTime := range []time.Duration{400 * ms, 1500 * ms, 4 * time.Second} {
		t.Run(writeTime.String(), func(t *testing.T) {
			play(t, set(3, 3, 1), func(s scene) {
				slow, b, c := s.trio()
				s.pileUpWrites(b, c)
				// A disk that slows down step by step is not taken for one that hangs.
				for _, step := range []time.Duration{writeTime / 8, writeTime / 4, writeTime / 2} {
					slow.throttledTo = step
					s.sleep(step)
				}
				slow.throttledTo = writeTime
				s.sleep(6 * time.Second)
				for range 30 {
					s.expect(s.writes(b, 1, 200*ms), "a write waits for the throttled disk")
					s.sleep(time.Second)
				}
				slow.throttledTo = 0
			})
		})
	}
}

func TestALeaderThatServesAgainInItsTermCountsNoElection(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		leader, b, c := s.trio()
		elections, term := s.vitals(leader).Elections, s.history.group(1).topTerm
		b.hang(node.LogLane)
		c.hang(node.LogLane)
		s.writes(leader, 1, 100*ms)
		s.within(time.Minute, "it stops serving", func() bool { return s.history.leader(1) == nil })
		b.unhang(node.LogLane)
		c.unhang(node.LogLane)
		s.recovers(time.Second, 1, leader)
		s.expect(s.history.group(1).topTerm == term, "there was an election")
		s.expect(s.vitals(leader).Elections == elections, "an election is counted")
	})
}

// An election needs several writes in a row, so its deadlines must follow the disks.
func TestOneElectionReplacesALeaderWhenAllDisksAreSlow(t *testing.T) {
	for _, writeTime := range []time.Duration{100 * ms, 250 * ms, 500 * ms} {
		t.Run(writeTime.String(), func(t *testing.T) {
			play(t, set(3, 3, 3), func(s scene) {
				leader, b, c := s.trio()
				s.pileUpWrites(b, c)
				each(s.machines, func(m *machine) { m.throttledTo = writeTime })
				s.sleep(s.between(3*time.Second, 4*time.Second))
				term := s.term()
				leader.kill()
				s.within(20*time.Second, "another leads", func() bool { return s.history.leader(1) != nil })
				s.expect(s.term() == term+1, "there were %d elections", s.term()-term)
				each(s.machines, func(m *machine) { m.throttledTo = 0 })
			})
		})
	}
}
