package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/node"
	"intentledger/internal/server/storage"
)

// books holds the acknowledged tokens of some tasks.
type books struct {
	trips  []*trip
	tokens [][]string
}

// fill books effects for new tasks of a partition, and waits until every replica has stored them.
func (s scene) fill(group uint32, tasks, effects int) (b books) {
	for range tasks {
		t := s.tripIn(group)
		b.trips, b.tokens = append(b.trips, t), append(b.tokens, s.bookSeveral(t, effects))
	}
	s.sleep(3 * time.Second)
	return b
}

func (s scene) readsWhole(all ...books) {
	for _, b := range all {
		for i, t := range b.trips {
			s.lists(t, b.tokens[i]...)
		}
	}
}

// mendsItself demands that the cluster is soon whole, and that no disk was given up for it.
func (s scene) mendsItself(all ...books) {
	each(s.machines, (*machine).scrub)
	s.sleep(10 * ms)
	s.settle()
	s.readsWhole(all...)
	s.expect(s.counted("node: a disk beyond repair discarded") == 0, "a disk was discarded")
}

// chunks lists the records that hold a task's history on a machine.
func (s scene) chunks(m *machine, t *trip) []record {
	return slices.DeleteFunc(m.records(s.history.dir.Partition(t.task)), func(r record) bool { return r.task.Name != t.task })
}

func (s scene) spoil(m *machine, t *trip, r record) {
	m.spoilRecord(s.history.dir.Partition(t.task), r.keys.Lo)
}

func (s scene) restart(machines ...*machine) {
	each(machines, anyEnd)
	each(machines, (*machine).start)
}

// waitsFor is about a machine's replica of partition 1.
func (s scene) waitsFor(through, m *machine) string {
	status := s.try(through, statusCommand(), 3*patience).GetStatus()
	replicas := status.Partitions[0].Replicas
	return replicas[slices.IndexFunc(replicas, func(r *v1.ReplicaStatus) bool { return r.Node == m.process.id })].WaitsFor
}

func TestUnnoticedDamageSurvivesTheReplacementOfAnotherDisk(t *testing.T) {
	play(t, set(3, 3, 2).withTinyLog(), func(s scene) {
		first, second := s.fill(1, 3, 2), s.fill(2, 3, 2)
		leader, replaced, _ := s.trio()
		s.spoil(leader, first.trips[0], s.chunks(leader, first.trips[0])[0])
		replaced.cutPower()
		replaced.wipe()
		replaced.start()
		s.mendsItself(first, second)
		s.expect(s.counted("log: mended the state") == 1, "not just the one replica was mended")
	})
}

func TestEachNodeIsDamagedInAnotherPartition(t *testing.T) {
	play(t, set(3, 3, 3).withTinyLog(), func(s scene) {
		all := []books{s.fill(1, 2, 2), s.fill(2, 2, 2), s.fill(3, 2, 2)}
		for i, m := range s.machines {
			s.spoil(m, all[i].trips[0], s.chunks(m, all[i].trips[0])[0])
		}
		s.restart(s.machines...)
		s.mendsItself(all...)
		s.expect(s.counted("log: mended the state") == 3, "not just the three replicas were mended")
	})
}

func TestEveryTaskHasOnlyOneGoodCopy(t *testing.T) {
	play(t, set(3, 3, 1).withTinyLog(), func(s scene) {
		b := s.fill(1, 6, 2)
		// Work goes on until the damage, so that the three marks differ.
		for until := s.now + s.between(0, 2*time.Second); s.now < until; s.sleep(50 * ms) {
			i := s.IntN(len(b.trips))
			b.tokens[i] = append(b.tokens[i], s.book(b.trips[i]))
		}
		for keeps, m := range s.machines {
			for _, r := range m.records(1) {
				task := slices.IndexFunc(b.trips, func(t *trip) bool { return t.task == r.task.Name })
				if task >= 0 && task%3 != keeps {
					m.spoilRecord(1, r.keys.Lo)
				}
			}
		}
		s.restart(s.machines...)
		s.recovers(10*time.Second, 1, s.machines...)
		s.readsWhole(b)
	})
}

func TestNoReplicaHasAllOfOneBigTask(t *testing.T) {
	play(t, set(3, 3, 1).withTinyLog(), func(s scene) {
		b := s.fill(1, 1, 60)
		big := b.trips[0]
		for i, m := range s.machines {
			// Each keeps only the chunks that reach into its own third of the history.
			chunks := s.chunks(m, big)
			third := chunks[len(chunks)-1].to/3 + 1
			kept := record{task: chunks[0].task, from: uint64(i) * third, to: uint64(i+1) * third, keys: storage.OneKey(nil)}
			lost := slices.DeleteFunc(chunks, kept.shares)
			s.expect(len(lost) > 0, "the task is too small to be damaged in parts")
			for _, chunk := range lost {
				s.spoil(m, big, chunk)
			}
		}
		s.restart(s.machines...)
		s.mendsItself(b)
	})
}

func TestALargeDamagedTaskIsNotPutTogetherInMemoryWhileAPeerIsWhole(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		for _, m := range s.machines {
			m.tuning.Replica.PageBytes = 200
		}
		s.restart(s.machines...)
		s.settle()
		b := s.fill(1, 1, 100)
		damaged := s.machines[s.IntN(3)]
		s.spoil(damaged, b.trips[0], s.chunks(damaged, b.trips[0])[0])
		s.restart(damaged)
		damaged.scrub()
		for range 20 { // Its log goes on meanwhile.
			b.tokens[0] = append(b.tokens[0], s.book(b.trips[0]))
		}
		s.mendsItself(b)
		replaced, mended := s.counted("log: replaced the damaged state"), s.counted("log: mended the state")
		s.expect(replaced == 1 && mended == 0, "the state was replaced %d times and mended %d times", replaced, mended)
	})
}

func TestRecordsThatBelongToNoTaskAreMended(t *testing.T) {
	play(t, set(3, 3, 1).withTinyLog(), func(s scene) {
		abandoned := s.tripIn(1)
		g := s.begin(abandoned, "hotel", 5*time.Second)
		g.gone = true
		s.sleep(2500 * ms)
		leader, b, _ := s.trio()
		leader.loseKeys(1, storage.KeyRange{Lo: []byte{taskstore.TaskTag + 1}})
		b.loseKeys(directory.Group, storage.KeyRange{})
		s.restart(leader, b)
		s.mendsItself()
		s.within(10*time.Second, "the live attempt expires", func() bool { return len(s.model.leases) == 0 })
	})
}

func TestARecordThatFollowsFromItsHistoryNeedsNoPeer(t *testing.T) {
	play(t, set(1, 1, 1), func(s scene) {
		b := s.fill(1, 1, 20)
		m := s.machines[0]
		_, hi := taskstore.TaskBounds(ledger.Key{Name: b.trips[0].task})
		chunks := s.chunks(m, b.trips[0])
		last := chunks[len(chunks)-1]
		m.loseKeys(1, storage.KeyRange{Lo: taskstore.ChunkKey(last.task, last.to+1), Hi: hi})
		m.kill()
		m.start()
		s.mendsItself(b)
	})
}

func TestADamagedReplicaKeepsItsGroupsMajority(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		b := s.fill(1, 2, 2)
		leader, damaged, gone := s.trio()
		gone.kill()
		leader.hang(node.StateLane) // so that it gives no records
		damaged.loseKeys(1, storage.KeyRange{})
		damaged.kill()
		damaged.start()
		s.recovers(time.Second, 1, leader)
		s.expect(damaged.process.view(1).Damaged(), "it was mended too soon to tell")
		leader.unhang(node.StateLane)
		gone.start()
		s.mendsItself(b)
	})
}

func TestWhatHasNoGoodCopyStaysUnavailable(t *testing.T) {
	play(t, set(3, 3, 2), func(s scene) {
		b, other := s.fill(1, 2, 2), s.fill(2, 1, 1)
		victim := b.trips[0]
		_, keeper, _ := s.trio()
		keeper.records(1) // flushes its state
		keeper.takeBackup()
		for _, m := range s.machines {
			s.spoil(m, victim, s.chunks(m, victim)[0])
		}
		s.restart(s.machines...)
		s.refuses(15*time.Second, victim, s.machines...)
		s.readsWhole(other)
		for _, m := range s.machines {
			s.expect(strings.Contains(s.waitsFor(m, m), "no running replica has"), "the status does not say why")
		}

		// Nothing was dropped meanwhile, so one old copy of that record is enough.
		keeper.cutPower()
		keeper.restore()
		keeper.start()
		s.mendsItself(b, other)
	})
}

func TestAPartitionWithNoGoodCopyPinsNoLog(t *testing.T) {
	play(t, set(3, 3, 2), func(s scene) {
		b := s.fill(1, 2, 2)
		_, keeper, _ := s.trio()
		keeper.records(1) // flushes its state
		keeper.takeBackup()
		for _, m := range s.machines {
			s.spoil(m, b.trips[0], s.chunks(m, b.trips[0])[0])
		}
		s.restart(s.machines...)
		each(s.machines, (*machine).scrub)
		s.sleep(3 * time.Second)
		log, retention := keeper.process.store.Log, s.logOptions.Retention
		for log.Size() < 3*retention {
			s.bookSeveral(s.tripIn(2), 10)
		}
		for shrunk := false; !shrunk; shrunk = log.Size() < 3*retention {
			s.bookSeveral(s.tripIn(2), 10)
			s.expect(log.Size() < 6*retention, "the log has grown to %d bytes", log.Size())
		}

		// One old copy of the record is still enough.
		s.restart(s.machines...)
		keeper.cutPower()
		keeper.restore()
		keeper.start()
		s.mendsItself(b)
	})
}

// loseNewestEntry damages the last entry of partition 1 on a machine, and kills its process before
// its state can show that entry.
func (s scene) loseNewestEntry(m *machine) {
	s.expect(m.spoilEntry(1, m.process.view(1).log.Last().Index), "%v has not written its last entry", m)
	m.end(m.disk.Kill) // Unlike kill, this never finishes a checkpoint that hangs.
}

// bookOnTwo leaves an effect in the logs of the leader and one follower, and in no state.
func (s scene) bookOnTwo(t *trip) (token string, leader, follower, ignorant *machine) {
	leader, follower, ignorant = s.trio()
	ignorant.kill()
	leader.hang(node.StateLane)
	follower.hang(node.StateLane)
	token = s.book(t)
	s.sleep(time.Second)
	return token, leader, follower, ignorant
}

func TestALostEntryThatMayBeCommittedIsNeverDropped(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		token, away, damaged, ignorant := s.bookOnTwo(trip)
		away.kill()
		s.loseNewestEntry(damaged)
		each([]*machine{away, damaged}, func(m *machine) { m.unhang(node.StateLane) })
		each([]*machine{damaged, ignorant}, (*machine).start)
		s.refuses(10*time.Second, trip, damaged, ignorant)
		s.expect(strings.Contains(s.waitsFor(ignorant, damaged), "a good copy of entry"), "the status does not say why")

		// Nor does it count that the other holder lacks the entry, if it has lost its disk.
		away.takeBackup()
		away.wipe()
		away.start()
		s.refuses(10*time.Second, trip, s.machines...)

		away.cutPower()
		away.restore()
		away.start()
		s.mendsItself()
		s.lists(trip, token)
	})
}

func TestALostEntryThatWasNeverCommittedBlocksNothing(t *testing.T) {
	for name, end := range map[string]func(*machine){"killed": (*machine).kill, "rebooted": (*machine).cutPower} {
		t.Run(name, func(t *testing.T) {
			play(t, set(3, 3, 1), func(s scene) {
				b := s.fill(1, 1, 2)
				leader, _, _ := s.trio()
				each(s.others(leader), end)
				s.writes(leader, 1, 100*ms)
				s.sleep(time.Second)
				s.loseNewestEntry(leader)
				leader.start()
				each(s.machines, (*machine).start)
				s.recovers(3*time.Second, 1, s.machines...)
				s.mendsItself(b)
				s.expect(s.counted("log: dropped a lost entry that was never committed") == 1, "no entry was dropped")
			})
		})
	}
}

func TestALostEntryThatPeersHaveCompactedComesFromTheirStates(t *testing.T) {
	play(t, set(3, 3, 1).withTinyLog(), func(s scene) {
		_, damaged, _ := s.trio()
		damaged.hang(node.StateLane)
		early := s.fill(1, 2, 1)
		s.loseNewestEntry(damaged)
		damaged.unhang(node.StateLane)
		late := s.fill(1, 8, 3)
		// Neither peer could give a snapshot.
		for i, m := range s.others(damaged) {
			s.spoil(m, late.trips[i], s.chunks(m, late.trips[i])[0])
		}
		damaged.start()
		s.mendsItself(early, late)
		s.expect(s.counted("log: renewed the state") > 0, "the state was not renewed")
	})
}

func TestAnOperatorGivesUpALostEntry(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		b := s.fill(1, 1, 2)
		leader, gone, other := s.trio()
		each(s.others(leader), (*machine).kill)
		s.writes(leader, 1, 100*ms)
		s.sleep(time.Second)
		s.loseNewestEntry(leader)
		each([]*machine{leader, other}, (*machine).start)
		s.refuses(3*time.Second, b.trips[0], leader, other)

		s.expect(len(s.vouch(leader, true)) == 1, "not just the partition was at risk")
		s.readsWhole(b)
		s.within(time.Second, "the partition is held", func() bool { return s.counted("hold: begun") == 1 })
		gone.start()
	})
}

// Only a log still has the tombstone. The third replica has never heard of the task.
func TestOneReplicaLosesAHistoryAndTheOtherItsTombstone(t *testing.T) {
	play(t, set(3, 3, 1).withTinyLog(), func(s scene) {
		leader, lagging, away := s.trio()
		away.kill()
		b := s.fill(1, 2, 3)
		closed := b.trips[1]
		lagging.records(1) // It flushes the state.
		lagging.hang(node.StateLane)
		s.close(closed, false, ms)
		s.within(5*time.Second, "it is a tombstone", s.model.task(closed.task).Shrunk)
		s.sleep(3 * time.Second)
		for _, m := range []*machine{leader, lagging} {
			s.spoil(m, closed, s.chunks(m, closed)[0])
			m.kill()
		}
		lagging.hung = [node.Lanes]int{}
		each(s.machines, (*machine).start)
		s.mendsItself(books{b.trips[:1], b.tokens[:1]})
	})
}

// A bad sector takes the heads of frames too, and with them terms, votes and the ends of idle groups' logs.
func TestEachLogLosesASectorAtAnotherPlace(t *testing.T) {
	shape := set(3, 3, 2)
	shape.logOptions = storage.Options{Retention: 1 << 20, SegmentSize: 256 << 10}
	play(t, shape, func(s scene) {
		each(s.machines, func(m *machine) { m.hang(node.StateLane) }) // so that only the logs hold what follows
		task := s.tripIn(1)
		var tokens []string
		type place struct {
			file   string
			offset int64
		}
		places := map[*machine]place{}
		for _, m := range s.machines {
			if s.chance(0.5) { // The directory's last entry is then a new leader's first.
				s.mendAfter(600*ms, s.part(s.history.leader(directory.Group)))
				s.sleep(time.Second)
			} else {
				settings := s.provider("fencing").settings.CloneVT()
				settings.ChoreTimeoutMs += uint32(len(tokens) + 1)
				s.do(settings)
			}
			s.sleep(20 * ms)
			log := m.process.store.Log.Group(directory.Group)
			file, offset, _, _ := log.Locate(log.Last().Index)
			places[m] = place{file, offset}
			tokens = append(tokens, s.bookSeveral(task, 2)...)
		}
		each(s.machines, (*machine).kill)
		for _, m := range s.machines {
			at := places[m]
			from := at.offset - s.Int64N(200)
			clear(m.disk.Files()[at.file][from : from+400])
			m.noteDamage()
			m.hung = [node.Lanes]int{}
		}
		each(s.machines, (*machine).start)
		s.mendsItself(books{[]*trip{task}, [][]string{tokens}})
	})
}

func TestALargeTaskThatIsDamagedEverywhereNeedsNoOperator(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		for _, m := range s.machines {
			m.tuning.Replica.PageBytes = 200
		}
		s.restart(s.machines...)
		s.settle()
		b := s.fill(1, 1, 100)
		for i, m := range s.machines {
			chunks := s.chunks(m, b.trips[0])
			s.spoil(m, b.trips[0], chunks[i*(len(chunks)-1)/2])
		}
		s.restart(s.machines...)
		each(s.machines, (*machine).scrub)
		s.sleep(15 * time.Second)
		for _, m := range s.machines {
			s.expect(s.waitsFor(m, m) == "", "it waits for %s", s.waitsFor(m, m))
		}
		s.mendsItself(b)
	})
}
