package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/node"
	"intentledger/internal/server/tally"
	"intentledger/internal/server/wire"
)

func (s scene) vitals(m *machine) (vitals *tally.Vitals) {
	p := m.process
	p.post(func() { p.node.Vitals(func(v *tally.Vitals) { vitals = v }) })
	for vitals == nil {
		s.sleep(ms)
	}
	return vitals
}

func TestAFollowerThatTheMajorityNeedsCatchesUpWithNoPace(t *testing.T) {
	shape := set(3, 3, 1)
	shape.tiny, shape.logOptions.Retention = false, 8<<20
	play(t, shape, func(s scene) {
		leader, stale, current := s.trio()
		for _, m := range s.machines {
			m.tuning.Replica.CopyBytesPerS, m.tuning.Replica.MessageBytes = 100, 400
			m.kill()
			m.start()
		}
		s.settle()
		stale.kill()
		s.bookSeveral(s.tripIn(1), 100)
		stale.start()
		s.sleep(2 * time.Second)
		s.expect(stale.process.view(1).applied+100 < s.history.group(1).last(), "it is not paced while the others are a majority")
		current.kill()
		s.recovers(2*time.Second, 1, leader)
		current.start()
	})
}

func TestARebuiltNodeIsRecoveringUntilAnotherMayStop(t *testing.T) {
	play(t, set(3, 3, 6).withTinyLog(), func(s scene) {
		for group := range uint32(6) {
			s.bookSeveral(s.tripIn(1+group), 3)
		}
		emptied, next, last := s.trio()
		s.startEmpty(emptied)
		s.within(10*time.Second, "it is being rebuilt", func() bool { return s.vitals(emptied).Rebuilding })
		s.within(10*time.Second, "it has recovered", func() bool {
			v := s.vitals(emptied)
			s.expect(v.Recovering || !v.Rebuilding, "it is whole while it is being rebuilt")
			return v.Member && !v.Recovering
		})
		next.cutPower()
		for group := range uint32(6) {
			s.recovers(2*time.Second, 1+group, last)
		}
	})
}

func TestANodeThatIsOnlyGivenNewReplicasIsNotRecovering(t *testing.T) {
	play(t, set(4, 3, 4).withTinyLog(), func(s scene) {
		drained := s.machines[0]
		s.drain(drained, false)
		for len(drained.groups()) > 0 {
			for _, m := range s.machines {
				s.expect(!s.vitals(m).Recovering, "%v is recovering", m)
			}
		}
	})
}

func TestReadsGoOnWhenAGroupOfOneReplicaMoves(t *testing.T) {
	shape := set(2, 1, 2)
	shape.tiny = false // The slowest of the tiny nodes cannot answer 2,000 reads a second.
	play(t, shape, func(s scene) {
		read := &v1.GetTaskRequest{Task: s.tripIn(1).task}
		moving := true
		s.spawn("reader", func(a *actor) {
			for ; moving; a.sleep(a.netTime) {
				a.request(a.name, a.anyServer(), a.command(read), patience, func(*wire.Reply) {})
			}
		})
		for range 3 {
			holder := s.holders(1)[0]
			s.drain(holder, false)
			s.within(10*time.Second, "it holds nothing", func() bool { return len(holder.groups()) == 0 })
			s.expect(definite(s.try(holder, s.command(read), patience)), "a read is not answered after the move")
			s.drain(holder, true)
		}
		moving = false
	})
}

// The follower's old log has a change of members, and it is still applying that log when its snapshot is
// complete. The entries before the change decide in which batch Raft hands it out.
func TestASnapshotOvertakesAChangeOfMembersThatIsBeingApplied(t *testing.T) {
	for _, before := range []int{19, 20, 21, 22, 23} {
		t.Run(fmt.Sprint(before), func(t *testing.T) {
			play(t, set(3, 3, 1).withTinyLog(), func(s scene) {
				_, slow, leaving := s.trio()
				stored := s.fill(1, before, 1)
				slow.records(1) // It flushes the state.
				slow.hang(node.StateLane)
				for _, trip := range stored.trips { // After its restart, each of these entries waits for a read.
					s.do(&v1.SetTaskRequest{Task: trip.task, Gate: v1.Gate_GATE_TASK})
				}
				s.join()
				s.drain(leaving, false)
				s.within(20*time.Second, "the replica has moved", func() bool { return !slices.Contains(s.holders(1), leaving) })
				slow.kill()
				s.sleep(30 * time.Second) // The newcomer's snapshot no longer pins the log.
				s.fill(1, 5, 3)

				slow.hung, slow.tuning.Replica.MessageBytes = [node.Lanes]int{}, 150
				slow.hang(node.ReadLane)
				slow.start()
				s.sleep(time.Second)
				slow.unhang(node.ReadLane)
				s.drain(leaving, true)
				s.drain(s.machines[3], false)
				s.within(20*time.Second, "the replica has moved back", func() bool { return !slices.Contains(s.holders(1), s.machines[3]) })
				s.settle()
			})
		})
	}
}
