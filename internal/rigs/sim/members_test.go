package sim

import (
	"slices"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/node"
)

func (s scene) join() *machine {
	s.addNode(nil)
	m := s.machines[len(s.machines)-1]
	s.within(5*time.Second, "the node has joined", func() bool { return s.history.present(m) })
	return m
}

func (s scene) drain(m *machine, undo bool) {
	got := s.insist(drainCommand(m, undo)).Result
	s.expect(got.GetError() == nil, "drain is answered %v", got)
}

func TestAnchor10AnIsolatedLeaderIsToldToDropItsPeers(t *testing.T) {
	play(t, set(5, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		tokens := s.bookSeveral(trip, 1)
		leader, b, c := s.trio()
		s.drain(b, false)
		s.drain(c, false)
		s.awaitMoment(momentMembers, time.Second)
		mend := s.part(leader)
		tokens = append(tokens, s.book(trip))
		s.expect(!definite(s.try(leader, removeCommand(b), 3*time.Second)), "the isolated leader answers")
		s.refuses(3*time.Second, trip, leader)
		mend()
		s.settle()
		s.expect(len(b.groups())+len(c.groups()) == 0, "the nodes are not drained")
		s.lists(trip, tokens...)
	})
}

func TestAnchor10RemovedNodesAreRevivedOnTheirOldDisks(t *testing.T) {
	play(t, set(5, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		tokens := s.bookSeveral(trip, 1)
		_, b, c := s.trio()
		removed := []*machine{b, c}
		for _, m := range removed {
			m.takeBackup()
			s.drain(m, false)
			s.settle()
			s.expect(s.insist(removeCommand(m)).Result.GetError() == nil, "%v is not removed", m)
		}
		tokens = append(tokens, s.book(trip))

		// By those disks, the two are a majority of every group.
		mend := s.part(removed...)
		for _, m := range removed {
			m.kill()
			m.restore()
			m.start()
		}
		s.refuses(5*time.Second, trip, removed...)
		mend()
		s.refuses(5*time.Second, trip, removed...)
		s.lists(trip, append(tokens, s.book(trip))...)
	})
}

func TestANodeThatIsGoneIsReplacedWithNoOperator(t *testing.T) {
	shape := set(4, 3, 2)
	shape.repairAfter = 2 * time.Second
	play(t, shape, func(s scene) {
		s.startClients()
		gone := pick(s.dice, s.holders(1)...)
		gone.cutPower()
		s.within(15*time.Second, "its replicas are elsewhere", func() bool { return len(gone.groups()) == 0 })
		second := pick(s.dice, s.holders(1)...)
		second.cutPower()
		s.recovers(2*time.Second, 1, s.others(gone, second)...)
	})
}

func TestAReplicaThatIsBroughtBackIsNotErased(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		_, victim, _ := s.trio()
		spare := s.join()
		s.settle()
		s.drain(victim, false)
		for p, began := victim.process, s.now; slices.Contains(p.dir.Replicas(1), p.id); s.sleep(ms) {
			s.expect(s.now-began < 10*time.Second, "it is not drained")
		}
		victim.hang(node.StateLane) // so it stores that version only after it is needed again
		s.sleep(time.Second)
		s.drain(victim, true)
		s.drain(spare, false)
		s.sleep(3 * time.Second)
		victim.unhang(node.StateLane)
		s.sleep(2 * time.Second)
		s.settle()
		s.expect(slices.Contains(victim.groups(), 1), "it was not brought back")
	})
}

func TestFoundersThatHearLateStillFoundTheirPartitions(t *testing.T) {
	t.Parallel()
	for seed := range *takes {
		w := newWorld(seed, Options{})
		w.shape = set(5, 3, 5)
		result := w.play(func(a *actor) {
			s := scene{a}
			for range s.nodes {
				s.addMachine(nodeName(0))
			}
			s.sleep(time.Second)
			late := s.machines[3:]
			mend := s.part(late...)
			s.try(s.machines[0], s.initCommand(), 500*ms)
			s.do(s.provider("fencing").settings)
			s.expect(!slices.ContainsFunc(late, func(m *machine) bool { return slices.Contains(m.groups(), directory.Group) }), "the late ones hold the directory")
			mend()
			s.settle()
		})
		if result.Failure != nil {
			t.Fatalf("take %d: %v", seed, result.Failure)
		}
	}
}

// stallMove drains a holder of the only partition, and silences the node that is to replace it.
func (s scene) stallMove() (drained, silent *machine) {
	drained, before := pick(s.dice, s.holders(1)...), s.holders(1)
	mend := s.part(s.others(before...)...)
	s.drain(drained, false)
	s.within(2*time.Second, "a move has begun", func() bool { return s.history.dir.Placements[1].Moving() })
	silent = s.byAddr[s.history.dir.Member(s.history.dir.Placements[1].Joining).PeerAddr]
	silent.cutPower()
	mend()
	return drained, silent
}

func TestAMoveToASilentNodeIsGivenUp(t *testing.T) {
	play(t, set(5, 3, 1), func(s scene) {
		drained, silent := s.stallMove()
		s.within(15*time.Second, "the move has gone elsewhere", func() bool { return len(drained.groups())+len(silent.groups()) == 0 })
		s.expect(!s.history.dir.Named(silent.member.Name).Lost, "it is called lost before its time")
		silent.start()
		s.drain(s.holders(1)[0], false) // now there is no other node to move to
		s.settle()
		s.expect(slices.Contains(silent.groups(), 1), "it is still passed over")
	})
}

func TestAMoveToANodeThatIsThenDrainedIsGivenUpAtOnce(t *testing.T) {
	play(t, set(5, 3, 1), func(s scene) {
		_, silent := s.stallMove()
		s.drain(silent, false)
		s.within(3*time.Second, "it holds nothing", func() bool { return len(silent.groups()) == 0 })
	})
}

func TestStatusIsSteadyWhileLeadershipsMove(t *testing.T) {
	shape := set(5, 3, 6)
	shape.netTime = 2 * ms
	play(t, shape, func(s scene) {
		asked := true
		for _, m := range s.machines {
			s.spawn("watcher", func(a *actor) {
				for asked {
					status := a.try(m, statusCommand(), 3*patience).GetStatus()
					for _, p := range append(status.GetPartitions(), status.GetDirectory()) {
						leaders := slices.DeleteFunc(slices.Clone(p.GetReplicas()), func(r *v1.ReplicaStatus) bool { return r.Role != "leader" })
						s.expect(status.GetServing() && p.Serving && len(leaders) == 1 && leaders[0].Node == p.Leader, "%v shows %v", m, p)
						s.expect(!slices.ContainsFunc(p.Replicas, func(r *v1.ReplicaStatus) bool { return r.Role == "unreachable" }), "%v shows %v", m, p)
					}
				}
			})
		}
		for _, m := range s.machines[:2] {
			for _, undo := range []bool{false, true} {
				s.drain(m, undo)
				s.sleep(time.Second)
				s.settle()
			}
		}
		asked = false
	})
}
