package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/node"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

var losses = map[string]func(*machine){"empty disk": (*machine).wipe, "old disk": (*machine).restore}

// falseMajority leaves a write on A alone, which is stopped. B has lost it, and C never had it.
func (s scene) falseMajority(t *trip, lose func(*machine)) (token string, a, b, c *machine) {
	a, b, c = s.trio()
	if s.chance(0.5) {
		a, b = b, a
	}
	b.takeBackup()
	mend := s.part(c)
	token = s.book(t)
	anyEnd(a)
	anyEnd(b)
	lose(b)
	b.start()
	mend()
	return token, a, b, c
}

func TestAFalseMajorityRefusesToServe(t *testing.T) {
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			play(t, set(3, 3, 1), func(s scene) {
				trip := s.tripIn(1)
				token, a, b, c := s.falseMajority(trip, lose)
				s.refuses(10*time.Second, trip, b, c)
				b.kill() // nor does the witness vouch for it the second time
				b.start()
				s.refuses(10*time.Second, trip, b, c)
				status := s.try(c, statusCommand(), 3*patience).GetStatus()
				s.expect(!status.GetServing() && slices.ContainsFunc(status.Partitions[0].Replicas, func(r *v1.ReplicaStatus) bool {
					return strings.Contains(r.WaitsFor, a.member.Name)
				}), "the status is %v", status)

				a.start()
				s.recovers(3*time.Second, 1, b, c)
				s.lists(trip, token)
			})
		})
	}
}

func TestReportsToAnEarlierStartVouchForNothing(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		a, b, c := s.trio()
		s.peerWeather = weather{repeat: 1} // so that copies of A's reports are on their way for seconds
		for range 20 {
			b.cutPower()
			b.start()
			s.sleep(20 * ms)
		}
		s.peerWeather = weather{}
		b.takeBackup()
		mend := s.part(c)
		token := s.book(trip)
		a.pause()
		b.cutPower()
		b.restore()
		b.start()
		mend()
		s.refuses(5*time.Second, trip, b, c)
		a.resume()
		s.lists(trip, token)
	})
}

func TestTwoOfThreeAreKilledAndOneReturns(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		var tokens []string
		for _, survivor := range s.machines {
			for _, returns := range s.others(survivor) {
				tokens = append(tokens, s.book(trip))
				each(s.others(survivor), (*machine).kill)
				s.refuses(time.Second, trip, survivor)
				returns.start()
				s.recovers(time.Second, 1, survivor)
				s.lists(trip, tokens...)
				each(s.machines, (*machine).start)
				s.settle()
			}
		}
	})
}

func TestABadDiskStallsNobodyElseForLong(t *testing.T) {
	hang := func(which node.Lane) func(*machine) func() {
		return func(m *machine) func() {
			m.hang(which)
			return func() { m.unhang(which) }
		}
	}
	for name, spoil := range map[string]func(*machine) (mend func()){
		"hung log":   hang(node.LogLane),
		"hung state": hang(node.StateLane),
		"full":       (*machine).fill,
		"failing":    func(m *machine) func() { m.disk.Fail(m.w.IntN(3)); return func() {} },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, set(3, 3, 3).withTinyLog(), func(s scene) {
				victim := pick(s.dice, s.machines...)
				mend := spoil(victim)
				for began := s.now; s.now-began < 15*time.Second; s.sleep(100 * ms) {
					s.recovers(2*time.Second, 1+s.Uint32N(3), s.others(victim)...)
				}
				for group := range uint32(3) {
					s.expect(s.writes(s.others(victim)[0], 1+group, 100*ms), "partition %d is still slow", 1+group)
				}
				mend()
			})
		})
	}
}

func TestPartitionsGoOnWithoutTheDirectory(t *testing.T) {
	play(t, set(7, 3, 7), func(s scene) {
		keepers := s.holders(directory.Group)
		group := uint32(1)
		for slices.ContainsFunc(s.holders(group), func(m *machine) bool { return slices.Contains(keepers[:2], m) }) {
			group++
		}
		s.sleep(time.Second) // so that every node has stored the providers
		each(keepers[:2], (*machine).cutPower)
		trip, leader := s.tripIn(group), s.holders(group)[0]
		tokens := s.bookSeveral(trip, 1)
		leader.cutPower()
		tokens = append(tokens, s.book(trip))
		leader.start()
		s.within(10*time.Second, "it leads again", func() bool { return s.history.leader(group) == leader })
		s.lists(trip, append(tokens, s.book(trip))...)

		got := s.try(leader, s.command(&v1.PollChoresRequest{Provider: "new"}), 5*time.Second).GetResult()
		s.expect(got.GetError().GetCode() == uint32(connect.CodeUnavailable), "an unknown provider is answered %v", got)
	})
}

func TestANodeOfAnotherClusterIsRefused(t *testing.T) {
	shape := set(3, 3, 1)
	play(t, shape, func(s scene) {
		// The other cluster has the same names, ids and addresses, and is many terms ahead.
		var foreign []*machine
		other := shape.perform(s.Uint64(), Options{}, func(other scene) {
			for range 5 {
				other.book(other.tripIn(1))
				other.history.leader(1).terminate()
				other.sleep(time.Second)
				other.settle()
			}
			foreign = other.machines
		})
		s.expect(other.Failure == nil, "the other cluster fails: %v", other.Failure)

		trip := s.tripIn(1)
		tokens := s.bookSeveral(trip, 1)
		leader, b, c := s.trio()
		b.kill()
		own, term := b.disk, s.history.group(1).topTerm
		b.disk = foreign[slices.Index(s.machines, b)].disk.Clone()
		b.start()
		s.sleep(3 * time.Second)
		s.expect(s.counted("log: refusing a node's traffic") >= 3, "the stranger was not refused")
		s.expect(s.writes(c, 1, 100*ms) && s.history.group(1).topTerm == term, "the stranger disturbs the cluster")
		c.kill()
		s.refuses(5*time.Second, trip, leader, b)

		b.kill()
		b.disk = own
		b.start()
		s.lists(trip, tokens...)
	})
}

func TestAnOperatorVouchesForARebootedNodeWhosePeerIsGone(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		token := s.book(trip)
		gone := pick(s.dice, s.machines...)
		rebooted := pick(s.dice, s.others(gone)...)
		gone.cutPower()
		rebooted.cutPower()
		rebooted.start()
		s.refuses(3*time.Second, trip, s.others(gone)...)
		risks := s.vouch(rebooted, false)
		s.expect(len(risks) == 2 && strings.Contains(risks[1], gone.member.Name), "the risks are %q", risks)
		s.refuses(3*time.Second, trip, s.others(gone)...)

		s.vouch(rebooted, true)
		s.recovers(2*time.Second, 1, s.others(gone)...)
		s.release(rebooted)
		s.lists(trip, token, s.book(trip))
	})
}

func TestAnOperatorGivesUpWritesAndTheirHolderReturns(t *testing.T) {
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			play(t, set(3, 3, 1), func(s scene) {
				kept, lost := s.tripIn(1), s.tripIn(1)
				tokens := s.bookSeveral(kept, 1)
				s.settle()
				before := s.history.group(1).last()
				_, a, b, c := s.falseMajority(lost, lose)
				s.sleep(2 * time.Second)
				s.giveUp(before, lost)

				s.vouch(b, true)
				s.recovers(3*time.Second, 1, b, c)
				s.release(b)
				tokens = append(tokens, s.bookSeveral(kept, s.IntN(3))...)
				a.start()
				returnedAt, answers := s.now, s.readAt(a, lost)(nil)
				s.expect(answers || s.readAt(a, lost)(nil), "the node that returned answers neither of two reads")
				s.expect(s.now-returnedAt <= 3*time.Second, "the node that returned took %v to answer", s.now-returnedAt)
				s.settle()
				s.lists(lost)
				s.lists(kept, append(tokens, s.book(kept))...)
			})
		})
	}
}

// giveUp makes the judges forget the entries of partition 1 after an index, all of one task.
func (s scene) giveUp(after uint64, t *trip) {
	g := s.history.group(1)
	g.givenUp = map[storage.Point]bool{}
	for i := after + 1; i <= g.last(); i++ {
		g.givenUp[storage.Point{Index: i, Term: g.terms[i]}] = true
	}
	g.terms, t.bookings = g.terms[:after+1], nil
	s.model.order = slices.DeleteFunc(s.model.order, func(m *modelTask) bool { return m.Key().Name == t.task })
	delete(s.model.tasks, t.task)
	delete(s.promises.tasks, t.task)
}

func TestASilentLeaderIsReplacedWithin650ms(t *testing.T) {
	for name, shape := range map[string]shape{"3 nodes": set(3, 3, 3), "5 replicas": set(5, 5, 2), "7 nodes": set(7, 3, 3)} {
		t.Run(name, func(t *testing.T) {
			play(t, shape, func(s scene) {
				leader, _, _ := s.trio()
				for _, through := range s.others(leader) {
					s.sleep(s.between(0, 100*ms))
					s.expect(s.writes(through, 1, 100*ms), "%v does not serve", through)
					s.sleep(s.between(0, 100*ms))
					leader.cutPower()
					s.expect(s.writes(through, 1, 650*ms), "a write through %v took more than 650 ms", through)
					leader.start()
					s.settle()
				}
			})
		})
	}
}

func TestOneLostDiskNeedsNoOperatorAfterItsPeersRebooted(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		// Its peers take the leader's uncommitted entry as a floor, and then it is lost.
		trip := s.tripIn(1)
		token := s.book(trip)
		leader, b, c := s.trio()
		each([]*machine{b, c}, (*machine).cutPower)
		s.writes(leader, 1, 100*ms)
		leader.kill()
		leader.start()
		leader.process.leave() // so that it reports its log, but does not campaign
		each([]*machine{b, c}, (*machine).start)
		s.within(time.Second, "both have a floor", func() bool {
			return !slices.ContainsFunc([]*machine{b, c}, func(m *machine) bool {
				return m.process.view(1) == nil || !m.process.view(1).Active()
			})
		})
		leader.cutPower()
		leader.wipe()
		leader.start()
		s.recovers(3*time.Second, 1, b, c)
		s.lists(trip, token)
	})
}

// The peer has stored the number that the rebooted node proposed, and is too starved to say so in time.
// That number may hide another process's at the peer, so the vouch must lapse.
func TestAVouchThatLapsesOverALateAnswerCanBeRepeated(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		token := s.book(trip)
		gone, rebooted, starved := s.trio()
		gone.cutPower()
		rebooted.cutPower()
		s.drops = func(from, _ *machine, _ *wire.GroupMessage) bool { return from == starved }
		rebooted.start()
		s.sleep(3 * time.Second)
		s.vouch(rebooted, true)
		s.drops = nil
		s.refuses(3*time.Second, trip, rebooted, starved)
		s.vouch(rebooted, true)
		s.recovers(5*time.Second, 1, rebooted, starved)
		s.release(rebooted)
		s.lists(trip, token, s.book(trip))
	})
}

func TestAnEmptyNodeInALostOnesPlaceLetsARebootedNodeServeWithNoHold(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		token := s.book(trip)
		gone := pick(s.dice, s.machines...)
		rebooted := pick(s.dice, s.others(gone)...)
		gone.cutPower()
		rebooted.cutPower()
		rebooted.start()
		s.refuses(3*time.Second, trip, s.others(gone)...)
		warnings := s.try(rebooted, statusCommand(), 3*patience).GetStatus().GetWarnings()
		s.expect(strings.Contains(strings.Join(warnings, "\n"), "start an empty node"), "the status warns only of %q", warnings)

		gone.wipe()
		gone.start()
		s.recovers(5*time.Second, 1, s.others(gone)...)
		s.lists(trip, token, s.book(trip))
		s.expect(!s.model.anyHeld(), "it is held")
	})
}
