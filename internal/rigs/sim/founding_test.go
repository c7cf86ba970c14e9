package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/node"
	"intentledger/internal/server/wire"
)

// playFounding is play for a story that begins with nodes that have met, and must make a cluster of them.
func playFounding(t *testing.T, s shape, story func(scene)) {
	t.Helper()
	t.Parallel()
	for seed := range 4 * *takes {
		w := newWorld(seed, Options{})
		w.shape = s
		result := w.play(func(a *actor) {
			a.startNodes()
			a.sleep(1500 * ms)
			story(scene{a})
		})
		if result.Failure != nil {
			t.Fatalf("take %d: %v", seed, result.Failure)
		}
	}
}

func (s scene) allServeOneCluster() {
	s.within(10*time.Second, "all nodes are in one cluster", func() bool {
		return !slices.ContainsFunc(s.machines, func(m *machine) bool { return !s.history.member(m.process) })
	})
	s.settle()
}

func TestInitAtEveryNodeAtOnceMakesOneCluster(t *testing.T) {
	playFounding(t, set(5, 3, 2), func(s scene) {
		s.peerWeather = pick(s.dice, weather{}, weather{0.1, 0.1, 0.05})
		var clusters []string
		for _, m := range s.machines {
			s.employ("operator", func(a *actor) {
				var reply *wire.Reply
				for !definite(reply) {
					reply = a.try(m, a.initCommand(), 20*time.Second)
					a.sleep(50 * ms)
				}
				if reply.Init != nil {
					clusters = append(clusters, reply.Init.Cluster)
				}
			})
		}
		s.within(time.Minute, "every init has ended", func() bool { return s.busy == 0 })
		s.peerWeather = weather{}
		s.expect(len(clusters) == 1, "the clusters %v were created", clusters)
		s.allServeOneCluster()
	})
}

// initFor repeats Init at a machine, as the command does, and reports whether that created a cluster.
func (s scene) initFor(d time.Duration, m *machine) bool {
	for end := s.now + d; s.now < end; s.sleep(100 * ms) {
		if reply := s.try(m, s.initCommand(), 20*time.Second); definite(reply) {
			return reply.Init != nil
		}
	}
	return false
}

// beginFounding returns once the machine has the others' backing, and cannot store the cluster.
func (s scene) beginFounding(m *machine) {
	m.hang(node.StateLane)
	m.process.submit(s.initCommand(), func(*wire.Reply) {})
	s.sleep(500 * ms)
}

func TestNodesThatBackedASilentFounderCreateNoOtherCluster(t *testing.T) {
	playFounding(t, set(5, 3, 2), func(s scene) {
		founder := s.machines[2] // It is in nobody's --join.
		s.beginFounding(founder)
		mend := s.part(founder)
		founder.unhang(node.StateLane)
		s.expect(!s.initFor(10*time.Second, s.machines[s.IntN(2)]), "a second cluster was created")
		mend()
		s.allServeOneCluster()
	})
}

func TestBackersThatRestartCreateNoOtherCluster(t *testing.T) {
	playFounding(t, set(5, 3, 2), func(s scene) {
		founder := s.machines[2]
		s.beginFounding(founder)
		mend := s.part(founder)
		founder.unhang(node.StateLane)
		for _, m := range s.machines {
			if m != founder {
				anyEnd(m)
				m.start()
			}
		}
		s.expect(!s.initFor(10*time.Second, s.machines[s.IntN(2)]), "a second cluster was created")
		mend()
		s.allServeOneCluster()
	})
}

func TestABackingCountsOnlyOnceItIsStored(t *testing.T) {
	playFounding(t, set(3, 3, 2), func(s scene) {
		s.machines[2].hang(node.StateLane) // It is in everyone's --join.
		s.expect(!s.initFor(time.Second, s.machines[0]), "a cluster was created on a backing that a crash would undo")
		s.machines[2].unhang(node.StateLane)
		s.expect(s.initFor(10*time.Second, s.machines[0]), "no cluster was created")
		s.allServeOneCluster()
	})
}

func TestAWithdrawnBidHoldsNoRestartedBackerUp(t *testing.T) {
	playFounding(t, set(5, 3, 2), func(s scene) {
		founder, slow := s.machines[2], s.machines[4]
		slow.hang(node.StateLane)
		s.expect(!s.initFor(time.Second, founder), "a cluster was created")
		slow.unhang(node.StateLane)
		s.sleep(time.Second)
		mend := s.part(founder)
		s.machines[0].cutPower()
		s.machines[0].start()
		s.expect(s.initFor(10*time.Second, s.machines[0]), "no cluster was created")
		mend()
		s.allServeOneCluster()
	})
}

// The first three nodes name only each other in --join. So do the other four, but for one address of the last.
func TestSitesWithTheirOwnJoinListsCreateOneCluster(t *testing.T) {
	playFounding(t, set(7, 3, 2), func(s scene) {
		for i, m := range s.machines {
			m.kill()
			switch {
			case i < 3:
				m.join = []string{nodeName(0), nodeName(1)}
			case i < 6:
				m.join = []string{nodeName(3), nodeName(4)}
			default:
				m.join = []string{nodeName(3), nodeName(0)}
			}
			m.start()
		}
		s.sleep(2 * time.Second)
		mend := s.part(s.machines[:3]...)
		s.sleep(pick(s.dice, 0, 5*time.Second))
		s.expect(!s.initFor(8*time.Second, s.machines[3]), "a cluster was created that the other site knows nothing of")
		s.expect(s.initFor(10*time.Second, s.machines[0]), "the other site created no cluster")
		mend()
		s.expect(!s.initFor(8*time.Second, s.machines[3]), "a second cluster was created once the link was back")
		for _, m := range s.machines[3:6] { // Their --join names no member.
			m.kill()
			m.join = []string{nodeName(0)}
			m.start()
		}
		s.allServeOneCluster()
	})
}

func TestAFounderThatRestartsWithNoClusterFreesItsBackers(t *testing.T) {
	playFounding(t, set(5, 3, 2), func(s scene) {
		founder := s.machines[2]
		s.beginFounding(founder)
		founder.cutPower()
		founder.unhang(node.StateLane)
		s.sleep(6 * time.Second)
		founder.start()
		s.expect(s.initFor(10*time.Second, s.machines[0]), "no cluster was created")
		s.allServeOneCluster()
	})
}

func TestAMajorityThatIsCutOffFromItsJoinAddressesCreatesNoCluster(t *testing.T) {
	playFounding(t, set(7, 3, 2), func(s scene) {
		mend := s.part(s.machines[2:6]...)
		s.expect(!s.initFor(6*time.Second, s.machines[2]), "a cluster was created that the other side knows nothing of")
		s.expect(s.initFor(10*time.Second, s.machines[0]), "the other side created no cluster")
		mend()
		s.allServeOneCluster()
	})
}

func TestFoundersThatRestartBeforeTheyHearOfTheClusterStillFormIt(t *testing.T) {
	playFounding(t, set(3, 3, 2), func(s scene) {
		first := s.machines[0]
		s.beginFounding(first)
		mend := s.part(first)
		first.unhang(node.StateLane)
		s.within(time.Second, "one node has stored the cluster", func() bool { return first.process.dir != nil })
		for range 2 {
			for _, m := range s.machines {
				anyEnd(m)
				m.start()
			}
			s.sleep(100 * ms)
		}
		mend()
		s.allServeOneCluster()
	})
}

func TestAFounderThatWasRemovedBeforeItHeardOfTheClusterJoinsAnew(t *testing.T) {
	playFounding(t, set(4, 3, 2), func(s scene) {
		lost := s.machines[2]
		mend := s.part(lost)
		reply := s.try(s.machines[0], s.initCommand(), 20*time.Second)
		s.expect(len(reply.GetInit().GetMembers()) == 4, "init is answered %v", reply)
		s.insist(drainCommand(lost, false))
		s.within(time.Minute, "the node is removed", func() bool { return s.insist(removeCommand(lost)).Result.GetError() == nil })
		s.sleep(time.Second) // Every member hears of that.
		mend()
		s.within(10*time.Second, "it has joined again", func() bool { return lost.process.id == 5 })
		lost.kill()
		lost.start()
		s.allServeOneCluster()
	})
}

func TestAnOldClusterServesNoTaskUntilItsLevelHasRisen(t *testing.T) {
	playFounding(t, set(3, 3, 1), func(s scene) {
		run := func(b build, machines ...*machine) {
			for _, m := range machines {
				m.kill()
				m.release = b
				m.start()
			}
		}
		run(firstLevel, s.machines...)
		s.initNodes()
		run(thisRelease, s.machines[:2]...)
		s.sleep(10 * time.Second)
		for _, m := range s.machines[:2] {
			refusal := s.try(m, s.command(&v1.GetTaskRequest{Task: "trip"}), 5*time.Second).GetResult().GetError()
			s.expect(strings.Contains(refusal.GetMessage(), "the cluster is at level 1"), "%v answers %v", m, refusal)
		}
		run(thisRelease, s.machines[2])
		s.recovers(30*time.Second, 1, s.machines...)
	})
}

// Each pair of nodes that talk costs four TLS connections, which among 300 nodes is more than a small one can hold.
func TestAFounderTalksOnlyToTheNodesThatItNeeds(t *testing.T) {
	playFounding(t, set(24, 3, 8), func(s scene) {
		s.sleep(3 * time.Second)
		for _, l := range s.links {
			l.carried = traffic{}
		}
		s.expect(s.initFor(10*time.Second, s.machines[0]), "no cluster was created")
		s.allServeOneCluster()
		for _, m := range s.machines[1 : len(s.machines)-1] { // The two others are in everyone's --join.
			unaddressed := func(other *machine) bool { return s.link(m, other).carried.envelopes == 0 }
			addressed := len(slices.DeleteFunc(slices.Clone(s.machines), unaddressed))
			s.expect(addressed <= s.nodes/2 || slices.Contains(s.holders(directory.Group), m), "%v has talked to %d nodes", m, addressed)
		}
	})
}
