package sim

import (
	"slices"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// groupApartFrom returns a partition that shares no machine with the given ones.
func (s scene) groupApartFrom(machines []*machine) uint32 {
	for group := uint32(1); group < s.history.dir.Groups(); group++ {
		if !slices.ContainsFunc(s.holders(group), func(m *machine) bool { return slices.Contains(machines, m) }) {
			return group
		}
	}
	s.expect(false, "every partition is on one of %v", machines)
	return 0
}

func TestChecksGoOnWhileTheirQueuesPartitionHasNoMajority(t *testing.T) {
	play(t, set(6, 3, 6), func(s scene) {
		owners := s.holders(s.history.dir.Partition("fencing"))
		whole, doomed := s.groupApartFrom(owners), owners[:2]
		home := pick(s.dice, s.others(doomed...)...)
		var chores []*v1.Chore
		getsChecked := func() {
			token := s.leaveInDoubt(whole)
			s.within(15*time.Second, "a worker is given the check", func() bool {
				s.pollThrough(home, &chores)
				s.sleep(200 * ms)
				taken := chores
				chores = nil
				for _, c := range taken { // Or it would keep the provider's only place.
					s.do(&v1.SettleRequest{Findings: []*v1.Finding{{Task: c.Claim.Task, Token: c.Claim.Token, ChoreId: c.Id, Outcome: v1.Outcome_OUTCOME_UNKNOWN}}})
				}
				return slices.ContainsFunc(taken, func(c *v1.Chore) bool { return c.Claim.Token == token })
			})
		}
		each(doomed, (*machine).kill)
		getsChecked()
		each(doomed, (*machine).start)
		s.settle()
		getsChecked()
		s.openOffice()
	})
}

func TestAStandInSendsAnIdleWorkerAway(t *testing.T) {
	play(t, set(6, 3, 6), func(s scene) {
		doomed := s.holders(s.history.dir.Partition("fencing"))[:2]
		home := pick(s.dice, s.others(doomed...)...)
		each(doomed, (*machine).kill)
		served := func() bool {
			var result *v1.Result
			answered := false
			s.post(home, s.command(&v1.PollChoresRequest{Provider: "fencing", WaitMs: 500}), 15*time.Second, func(r *v1.Result) { result, answered = r, true })
			s.within(16*time.Second, "the poll ends", func() bool { return answered })
			return result.GetPollChores() != nil
		}
		s.within(30*time.Second, "a partition stands in", served)
		s.within(20*time.Second, "the worker is sent away", func() bool { return !served() })
		s.within(5*time.Second, "polls are served again", served)
		each(doomed, (*machine).start)
		s.settle()
	})
}

func TestAStandInDoesNotSayThatTheCancellersHaveLeft(t *testing.T) {
	play(t, set(6, 3, 6), func(s scene) {
		owners := s.holders(s.history.dir.Partition("fencing"))
		doomed := owners[:2]
		home := pick(s.dice, s.others(doomed...)...)
		g := s.begin(s.tripIn(s.groupApartFrom(owners)), "stay", time.Hour)
		booked := s.claim(g, "fencing", night(1))
		s.do(booked.send())
		s.do(&v1.PollChoresRequest{Provider: "fencing"})
		s.sleep(time.Second)
		each(doomed, (*machine).kill)
		for range 11 * 60 {
			s.post(home, s.command(&v1.PollChoresRequest{Provider: "fencing", CannotCancel: true, WaitMs: 1000}), 10*time.Second, func(*v1.Result) {})
			s.sleep(time.Second)
		}
		dry := s.claimFor(g.attempt, booked.order)
		dry.Dry = &v1.DryRun{Cancelled: []string{booked.token}}
		s.expect(reasonOf(s.do(dry)) != v1.Reason_REASON_KEPT, "the provider is taken to cancel nothing")
		each(doomed, (*machine).start)
		s.settle()
		g.finish()
	})
}

func TestGroupsThatCannotMoveKeepNoOtherFromRepair(t *testing.T) {
	for how, stop := range map[string]func(s scene, m *machine){
		"two are dead":                   func(_ scene, m *machine) { m.kill() },
		"one waits for the other's word": func(_ scene, m *machine) { m.cutPower(); m.start() },
	} {
		t.Run(how, func(t *testing.T) {
			shape := set(9, 3, 36)
			shape.repairAfter = time.Second
			play(t, shape, func(s scene) {
				keepers := s.holders(0)
				stuck := s.holders(s.groupApartFrom(keepers))
				group := s.groupApartFrom(slices.Concat(keepers, stuck))
				holders := s.holders(group)
				victim := holders[slices.IndexFunc(holders, func(m *machine) bool { return m.member.Rack == stuck[0].member.Rack })]
				stuck[0].kill()
				stop(s, stuck[1])
				s.sleep(5 * time.Second)
				victim.kill()
				s.within(40*time.Second, "the partition with a majority is repaired", func() bool {
					return !slices.Contains(s.holders(group), victim) && !s.history.dir.Placements[group].Moving()
				})
			})
		})
	}
}

func TestACutLinkKeepsNoGroupFromRepair(t *testing.T) {
	shape := set(9, 3, 36)
	shape.repairAfter = time.Second
	play(t, shape, func(s scene) {
		keepers := s.holders(0)
		first := s.holders(s.groupApartFrom(keepers))
		second := s.holders(s.groupApartFrom(slices.Concat(keepers, first)))
		inRack := func(machines []*machine, of *machine) *machine {
			return machines[slices.IndexFunc(machines, func(m *machine) bool { return m.member.Rack == of.member.Rack })]
		}
		spare := keepers[1]
		victims := []*machine{inRack(first, spare), inRack(second, spare)}
		for _, m := range first {
			defer s.cutLink(m, spare)()
		}
		for _, victim := range victims {
			victim.kill()
			s.sleep(15 * time.Second)
		}
		dead := func(id uint64) bool {
			return slices.ContainsFunc(victims, func(m *machine) bool { return m.member.Name == s.history.dir.Member(id).Name })
		}
		s.within(90*time.Second, "no group has a dead node", func() bool {
			return !slices.ContainsFunc(s.history.dir.Placements, func(p *wire.Placement) bool { return slices.ContainsFunc(p.Holders(), dead) })
		})
	})
}

func TestANodeWithNoReplicaLeavesALeaderThatIsStuck(t *testing.T) {
	play(t, set(5, 3, 5), func(s scene) {
		leader, home := s.holders(1)[0], s.stranger()
		s.recovers(time.Second, 1, home)
		defer leader.stallShards()()
		s.recovers(10*time.Second, 1, home)
	})
}

func TestANewLeaderListsHangingCallsAtOnce(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		leader, b, _ := s.trio()
		g := s.begin(s.tripIn(1), "hotel", 10*time.Minute)
		s.claim(g, "fencing", night(0))
		s.sleep(70 * time.Second)
		leader.kill()
		s.recovers(5*time.Second, 1, b)
		s.within(time.Second, "the call is listed", func() bool { return len(s.listWaiting()) == 1 })
		leader.start()
		s.do(&v1.ReleaseRequest{Attempt: g.attempt})
		g.gone = true
		s.openOffice()
	})
}

func TestFollowersThatCannotTalkKeepTheirLeaderRunning(t *testing.T) {
	for how, cut := range cuts {
		t.Run(how, func(t *testing.T) {
			play(t, set(3, 3, 1), func(s scene) {
				leader, b, c := s.trio()
				mend := cut(s, b, c)
				s.sleep(5 * time.Second)
				s.holdsGatesShut(b, leader)
				s.holdsGatesShut(c, leader)
				mend()
				s.opensGates(b, leader)
				c.kill() // Its own gate is shut, and the others must stay in service.
				s.sleep(5 * time.Second)
				s.expect(!s.vitals(b).Recovering, "%v is not whole beside a dead node", b)
				c.start()
			})
		})
	}
}
