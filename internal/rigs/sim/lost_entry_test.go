package sim

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/node"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// withOneSegment lets a last frame pass for torn, which the first of a segment never does.
func (s shape) withOneSegment() shape {
	s.logOptions = storage.Options{Retention: 1 << 20, SegmentSize: 64 << 10}
	return s
}

// cutPowerInWrite has the only partition's leader log an entry. It cuts a machine's power once the entry is on
// that machine's disk, and before its node hears so. It returns the file from within the entry to its end.
func (s scene) cutPowerInWrite(leader, m *machine) (rest []byte) {
	task := s.unique("the torn task ")
	s.post(leader, s.command(&v1.SetTaskRequest{Task: task}), time.Second, func(*v1.Result) {})
	for deadline := s.now + time.Second; s.now < deadline; s.sleep(10 * us) {
		for name, data := range m.disk.Files() {
			if at := bytes.Index(data, []byte(task)); at >= 0 {
				m.end(m.disk.Kill)
				m.cutPower()
				return m.disk.Files()[name][at:]
			}
		}
	}
	s.expect(false, "%v has not written the entry", m)
	return nil
}

// tearWrite leaves the last frame of a leader's log with one bad entry.
func (s scene) tearWrite(leader *machine) { clear(s.cutPowerInWrite(leader, leader)[:8]) }

// isHeldBeforeItGrants demands that partition 1 comes back with a hold, and begins no attempt before that.
func (s scene) isHeldBeforeItGrants() {
	s.releasing = true // No operator comes by chance.
	s.within(10*time.Second, "the partition is held", func() bool {
		s.expect(!s.begins(s.anyServer(), 1), "the partition begins an attempt")
		return s.model.anyHeld()
	})
}

// The replicas cannot tell this write from one that the leader and the other follower had acknowledged.
func TestATornWriteBesideALostDiskBringsTheHold(t *testing.T) {
	for name, lose := range map[string]func(*machine){"empty": (*machine).wipe, "old": (*machine).restore} {
		t.Run(name, func(t *testing.T) {
			play(t, set(3, 3, 1).withOneSegment(), func(s scene) {
				leader, lost, _ := s.trio()
				lost.takeBackup()
				b := s.fill(1, 1, 2)
				each(s.others(leader), (*machine).kill)
				s.tearWrite(leader)
				lose(lost)
				each(s.machines, (*machine).start)
				s.isHeldBeforeItGrants()
				s.release(leader)
				s.recovers(3*time.Second, 1, s.machines...)
				s.mendsItself(b)
			})
		})
	}
}

func TestATornWriteAloneNeedsNoOperator(t *testing.T) {
	for name, nodes := range map[string]int{"three replicas": 3, "one replica": 1} {
		t.Run(name, func(t *testing.T) {
			play(t, set(nodes, nodes, 1).withOneSegment(), func(s scene) {
				b := s.fill(1, 1, 2)
				leader := s.history.leader(1)
				each(s.others(leader), (*machine).cutPower)
				s.tearWrite(leader)
				each(s.machines, (*machine).start)
				s.recovers(3*time.Second, 1, s.machines...)
				s.mendsItself(b)
				s.expect(s.counted("log: dropped a lost entry that was never committed") == 1, "no entry was dropped")
				s.expect(s.counted("hold: begun") == 0, "the partition was held")
			})
		})
	}
}

// The only copy of an entry is damaged, and a power cut has left a peer unable to say what its last write was.
func TestALostEntryThatNobodyCanRuleOutBringsTheHold(t *testing.T) {
	play(t, set(3, 3, 1).withOneSegment(), func(s scene) {
		b := s.fill(1, 1, 2)
		leader, torn, ignorant := s.trio()
		ignorant.cutPower()
		clear(s.cutPowerInWrite(leader, torn))
		s.sleep(time.Second)
		s.loseNewestEntry(leader)
		each(s.machines, (*machine).start)
		s.expect(torn.lostRecordsAt > 0, "its log ends cleanly")
		s.isHeldBeforeItGrants()
		s.readsWhole(b)
		s.release(leader)
	})
}

// Their states are a little older than their logs were, and no witness is left to say so.
func TestAMajorityThatHasLostItsLogsBringsTheHold(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		s.fill(1, 1, 2)
		_, leader, follower, _ := s.bookOnTwo(s.tripIn(1))
		s.restoring, s.restoredReplies = true, map[*wire.Reply]bool{}
		for _, m := range []*machine{leader, follower} {
			m.end(m.disk.Kill)
			m.cutPower()
			m.hung = [node.Lanes]int{}
			for name := range m.disk.Files() {
				m.disk.SetFile(name, nil)
			}
		}
		each(s.machines, (*machine).start)
		s.sleep(5 * time.Second)
		status := s.insist(statusCommand()).GetStatus()
		s.expect(status.GetServing() && status.GetHeld(), "the status is %v", status)
		s.ended = true // The usual audit knows no such loss.
		s.sleep(time.Second)
	})
}

// A round of erasure passes while the replica waits for its peers, and carries its entries.
func TestAReplicaThatHasFetchedALostEntryErasesWhatItCarried(t *testing.T) {
	play(t, set(3, 3, 1).withOneSegment(), func(s scene) {
		const payload = "a passport"
		leader, m, _ := s.trio()
		inLog := func() bool {
			return slices.ContainsFunc(slices.Collect(maps.Values(m.disk.Files())), func(file []byte) bool { return bytes.Contains(file, []byte(payload)) })
		}
		s.via(leader, patience, &v1.SetTaskRequest{Task: payload})
		s.sleep(5 * time.Second)
		s.writes(leader, 1, patience)
		s.sleep(50 * ms)
		_, err := m.process.store.State.Erasure.Plan()
		s.expect(errors.Join(err, m.process.store.State.Flush()) == nil, "no erasure is owed")
		each(s.others(m), (*machine).kill)
		s.loseNewestEntry(m)
		m.eraseWithin = time.Second
		m.start()
		s.sleep(5 * time.Second)
		s.expect(inLog() && m.process.view(1).Damaged(), "the replica does not wait with its entries")
		s.restart(s.machines...)
		s.within(20*time.Second, "the entry is erased", func() bool { return !inLog() })
	})
}
