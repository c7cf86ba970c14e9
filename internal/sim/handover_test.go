package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/node"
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
		leader.terminate()
		s.within(3*time.Second, "it has stopped", func() bool { return leader.process == nil })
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

func TestASlowNodeLeadsNothingUntilItRecovers(t *testing.T) {
	play(t, set(3, 3, 6), func(s scene) {
		writing := true
		for group := range uint32(6) {
			s.spawn("writer", func(a *actor) {
				for ; writing; a.sleep(20 * ms) {
					a.do(&v1.SetTaskRequest{Task: s.tripIn(1 + group).task})
				}
			})
		}
		leaders := func() (all []*machine) {
			for group := range uint32(6) {
				all = append(all, s.history.leader(1+group))
			}
			return all
		}
		stay := func(d time.Duration) {
			for before, until := leaders(), s.now+d; s.now < until; s.sleep(10 * ms) {
				s.expect(slices.Equal(leaders(), before), "the leaders were %v, and are %v", before, leaders())
			}
		}

		victim, preferred := pick(s.dice, s.machines...), leaders()
		victim.slow[node.LogLane]++
		s.within(15*time.Second, "it leads nothing", func() bool {
			return !slices.Contains(leaders(), victim) && !slices.Contains(leaders(), nil)
		})
		stay(10 * time.Second)
		for group := range uint32(6) {
			s.expect(s.writes(victim, 1+group, 50*ms), "partition %d is still slow", 1+group)
		}
		victim.slow[node.LogLane]--
		s.within(10*time.Second, "it leads again", func() bool { return slices.Equal(leaders(), preferred) })

		s.diskTime = 30 * ms // When all are slow, a move gains nothing.
		stay(10 * time.Second)
		writing = false
		s.sleep(time.Second)
	})
}
