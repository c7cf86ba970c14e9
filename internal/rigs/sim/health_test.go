package sim

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/wire"
)

// holdsGatesShut demands that neither the status nor the machine's own vitals would let another node be stopped.
func (s scene) holdsGatesShut(m, through *machine) {
	s.expect(s.vitals(m).Recovering, "%v takes its replicas for whole", m)
	s.expect(s.waitsFor(through, m) != "", "the status shows that %v waits for nothing", m)
}

func (s scene) opensGates(m, through *machine) {
	s.within(20*time.Second, "its replicas are whole", func() bool { return !s.vitals(m).Recovering })
	s.settle()
	s.sleep(200 * ms)
	s.expect(s.waitsFor(through, m) == "", "the status shows that %v still waits", m)
}

// It is sent heartbeats and nothing else, as when it waits for its turn to be caught up.
func TestAFollowerThatIsBehindKeepsTheNextNodeRunning(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		leader, behind, _ := s.trio()
		behind.kill()
		s.bookSeveral(s.tripIn(1), 3)
		s.sleep(2 * time.Second)
		s.drops = func(_, to *machine, m *wire.GroupMessage) bool {
			return to == behind && m.Group == 1 && pb.MessageType(m.GetRaft().GetType()) != pb.MsgHeartbeat
		}
		behind.start()
		for range 30 {
			s.holdsGatesShut(behind, leader)
			s.sleep(s.between(0, 100*ms))
		}
		s.expect(behind.process.view(1).Leader() == leader.process.id, "it follows no leader")
		s.drops = nil
		s.opensGates(behind, leader)
	})
}

func TestAFollowerThatIsCutFromItsLeaderKeepsTheNextNodeRunning(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		leader, cut, third := s.trio()
		s.drops = func(from, to *machine, m *wire.GroupMessage) bool { return m.Group == 1 && (from == cut || to == cut) }
		s.sleep(2 * time.Second)
		s.recovers(time.Second, 1, leader)
		s.holdsGatesShut(cut, third)
		s.drops = nil
		s.opensGates(cut, third)
	})
}

func TestAReplicaWithHolesKeepsTheNextNodeRunning(t *testing.T) {
	play(t, set(3, 3, 1).withTinyLog(), func(s scene) {
		b := s.fill(1, 2, 3)
		leader, damaged, _ := s.trio()
		s.drops = func(_, to *machine, m *wire.GroupMessage) bool { return to == damaged && m.GetSalvage() != nil }
		s.spoil(damaged, b.trips[0], s.chunks(damaged, b.trips[0])[0])
		s.restart(damaged)
		s.within(10*time.Second, "it has found the damage", func() bool {
			return damaged.process != nil && damaged.process.view(1) != nil && damaged.process.view(1).Damaged()
		})
		s.sleep(2 * time.Second)
		s.holdsGatesShut(damaged, leader)
		s.drops = nil
		s.opensGates(damaged, leader)
	})
}

func TestAStuckShardShowsInTheVitals(t *testing.T) {
	play(t, set(3, 3, 2), func(s scene) {
		m := pick(s.dice, s.machines...)
		s.expect(!s.vitals(m).ShardStuck, "a shard that runs counts as stuck")
		resume := m.stallShards()
		s.sleep(3 * time.Second)
		s.expect(s.vitals(m).ShardStuck, "its shards count as running")
		resume()
		s.within(time.Second, "they count as running again", func() bool { return !s.vitals(m).ShardStuck })
	})
}

func TestADrainedNodeIsStrandedWhileNoPartitionServes(t *testing.T) {
	play(t, set(4, 3, 2), func(s scene) {
		drained := s.machines[0]
		s.drain(drained, false)
		s.within(20*time.Second, "it holds nothing", func() bool { return len(drained.groups()) == 0 && s.vitals(drained).Held == 0 })
		s.settle()
		s.expect(!s.vitals(drained).Stranded, "it is stranded in a cluster that serves")
		killed := s.others(drained)[:2]
		each(killed, (*machine).kill)
		s.sleep(2 * time.Second)
		s.expect(s.vitals(drained).Stranded, "it is not stranded beside a minority")
		each(killed, (*machine).start)
		s.within(5*time.Second, "it reaches a partition again", func() bool { return !s.vitals(drained).Stranded })
	})
}

func TestAHoldShowsInTheVitals(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		rebooted, gone, _ := s.trio()
		onHold := func() (partitions int) {
			for _, m := range s.others(gone) {
				partitions += s.vitals(m).OnHold
			}
			return partitions
		}
		s.expect(onHold() == 0, "a new cluster is on hold")
		gone.cutPower()
		rebooted.cutPower()
		rebooted.start()
		s.sleep(time.Second)
		s.vouch(rebooted, true)
		s.within(5*time.Second, "the partition is on hold", func() bool { return onHold() == 1 })
		s.release(rebooted)
		s.within(time.Second, "the hold has ended", func() bool { return onHold() == 0 })
	})
}
