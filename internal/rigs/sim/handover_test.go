package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/node"
	"intentledger/internal/server/wire"
)

func TestLiveWorkersKeepTheirChoresWhileLeadershipIsHandedOver(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		settings := s.provider("fencing").settings.CloneVT()
		settings.MaxChecks, settings.ChoreTimeoutMs, settings.StormControlOff = 0, 3000, true
		s.do(settings)

		held, doubts, doubting, working := map[string]string{}, 0, true, true
		for range 3 {
			s.spawn("worker", func(a *actor) {
				for working {
					for _, chore := range a.do(&v1.PollChoresRequest{Provider: "fencing", WaitMs: 500}).GetPollChores().GetChores() {
						s.expect(held[chore.Claim.Token] == "", "%s goes out while a worker has %s", chore.Id, held[chore.Claim.Token])
						held[chore.Claim.Token] = chore.Id
					}
				}
			})
		}
		s.spawn("pulse", func(a *actor) {
			for a.sleep(500 * ms); working; a.sleep(500 * ms) {
				a.do(&v1.PollChoresRequest{Provider: "fencing", Working: slices.Sorted(maps.Values(held))})
			}
		})
		// Chores keep falling due, so that some go out in the last moments of each leader.
		s.spawn("agent", func(a *actor) {
			for own := (scene{a}); doubting; doubts++ {
				g := own.begin(own.tripIn(1), "s", time.Minute)
				own.claim(g, "fencing", night(0))
				a.do(&v1.ReleaseRequest{Attempt: g.attempt})
				g.gone = true
			}
		})

		leader, _, _ := s.trio()
		s.sleep(s.between(100*ms, 400*ms))
		stopping := leader.process // Its successor may start between two looks at the machine.
		leader.terminate()
		s.within(3*time.Second, "it has stopped", func() bool { return stopping.ended })
		leader.start()
		s.within(20*time.Second, "it leads again", func() bool { return s.history.leader(1) == leader })
		s.sleep(300 * ms)
		doubting = false
		s.sleep(4 * time.Second)
		s.expect(doubts > 20 && len(held) == doubts, "%d of %d chores went out", len(held), doubts)
		working = false
		s.sleep(time.Second)
		s.openOffice()
	})
}

// steady is a cluster with a trickle of writes to each of its partitions.
type steady struct {
	scene
	partitions uint32
	stopped    bool
}

func writeSteadily(s scene, partitions uint32) *steady {
	w := &steady{scene: s, partitions: partitions}
	for group := range partitions {
		s.spawn("writer", func(a *actor) {
			for ; !w.stopped; a.sleep(20 * ms) {
				a.do(&v1.SetTaskRequest{Task: s.tripIn(1 + group).task})
			}
		})
	}
	return w
}

func (w *steady) leaders() (all []*machine) {
	for group := range w.partitions {
		all = append(all, w.history.leader(1+group))
	}
	return all
}

func (w *steady) leadersStay(d time.Duration) {
	for before, until := w.leaders(), w.now+d; w.now < until; w.sleep(10 * ms) {
		w.expect(slices.Equal(w.leaders(), before), "the leaders were %v, and are %v", before, w.leaders())
	}
}

func (w *steady) leadersLeave(m *machine, d time.Duration) {
	w.within(d, "it leads nothing", func() bool {
		return !slices.Contains(w.leaders(), m) && !slices.Contains(w.leaders(), nil)
	})
}

func (w *steady) stop() {
	w.stopped = true
	w.sleep(time.Second)
}

func TestASlowNodeLeadsNothingUntilItRecovers(t *testing.T) {
	play(t, set(3, 3, 6), func(s scene) {
		w := writeSteadily(s, 6)
		victim, preferred := pick(s.dice, s.machines...), w.leaders()
		victim.slow[node.LogLane]++
		w.leadersLeave(victim, 15*time.Second)
		w.leadersStay(10 * time.Second)
		for group := range uint32(6) {
			s.expect(s.writes(victim, 1+group, 50*ms), "partition %d is still slow", 1+group)
		}
		victim.slow[node.LogLane]--
		s.within(10*time.Second, "it leads again", func() bool { return slices.Equal(w.leaders(), preferred) })

		s.diskTime = 30 * ms // When all are slow, a move gains nothing.
		w.leadersStay(10 * time.Second)
		w.stop()
	})
}

func TestANodeThatIsSlowOnlyWhileItLeadsTriesEverLessOften(t *testing.T) {
	t.Parallel()
	take(t, 1, set(3, 3, 3), func(s scene) {
		w := writeSteadily(s, 3)
		victim, tries := pick(s.dice, s.machines...), 0
		for until := s.now + 100*time.Second; s.now < until; s.sleep(10 * ms) {
			if slices.Contains(w.leaders(), victim) {
				tries++
				victim.slow[node.LogLane]++
				w.leadersLeave(victim, 15*time.Second)
				victim.slow[node.LogLane]--
			}
		}
		s.expect(tries == 3, "it led %d times", tries)
		s.within(time.Minute, "it leads again", func() bool { return slices.Contains(w.leaders(), victim) })
		w.stop()
	})
}

func TestNodesThatWereJustOverloadedAreOfferedNoLeaderships(t *testing.T) {
	t.Parallel()
	take(t, 1, set(3, 3, 3), func(s scene) {
		w := writeSteadily(s, 3)
		for i, leader := range w.leaders() {
			leader.hang(node.LogLane)
			write := &v1.SetTaskRequest{Task: s.tripIn(uint32(1 + i)).task}
			for range 1500 {
				s.request("crowd", leader, s.command(write), 5*time.Second, func(*wire.Reply) {})
			}
		}
		s.sleep(400 * ms)
		for _, m := range s.machines {
			m.unhang(node.LogLane)
		}
		victim := pick(s.dice, s.machines...)
		victim.slow[node.LogLane]++
		w.leadersStay(20 * time.Second)
		w.leadersLeave(victim, 30*time.Second)
		victim.slow[node.LogLane]--
		w.stop()
	})
}

func TestANewClustersFirstLeadersAreThePreferredOnes(t *testing.T) {
	play(t, set(3, 3, 12), func(s scene) {
		for group := range s.history.dir.Groups() {
			term := s.history.group(group).topTerm
			s.expect(term == 2, "group %d is in term %d", group, term)
		}
	})
}
