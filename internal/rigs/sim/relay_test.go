package sim

import (
	"slices"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// cuts are the ways in which the link between a home and a leader can fail.
var cuts = map[string]func(s scene, home, leader *machine) (mend func()){
	"both ways":       func(s scene, home, leader *machine) func() { return s.cutLink(home, leader) },
	"to the leader":   func(s scene, home, leader *machine) func() { return s.cut([]*machine{home}, []*machine{leader}) },
	"from the leader": func(s scene, home, leader *machine) func() { return s.cut([]*machine{leader}, []*machine{home}) },
}

// stranger returns a machine that holds no replica of partition 1.
func (s scene) stranger() *machine { return pick(s.dice, s.others(s.holders(1)...)...) }

func TestAHomeServesThroughAnotherReplicaWhileItsLinkToTheLeaderIsCut(t *testing.T) {
	homes := map[string]func(scene) *machine{
		"a replica":  func(s scene) *machine { return s.holders(1)[1+s.IntN(2)] },
		"a stranger": func(s scene) *machine { return s.stranger() },
	}
	for how, cut := range cuts {
		for who, choose := range homes {
			t.Run(who+"/"+how, func(t *testing.T) {
				play(t, set(5, 3, 5), func(s scene) {
					leader, home, term := s.holders(1)[0], choose(s), s.term()
					defer cut(s, home, leader)()
					s.recovers(4*time.Second, 1, home)
					s.sleep(500 * ms)
					for range 60 { // This outlasts the node's memory of a silent stranger.
						got := s.via(home, 50*ms, &v1.SetTaskRequest{Task: s.tripIn(1).task})
						s.expect(got.GetSetTask() != nil, "a relayed write is answered %v", got)
						s.expect(s.history.dir.Member(got.ServedBy).GetName() == leader.member.Name, "member %d is said to have served it", got.ServedBy)
						s.sleep(100 * ms)
					}
					s.expect(s.term() == term, "the cut has caused an election")
				})
			})
		}
	}
}

// The claim's leader and the owner of its provider's chores cannot reach each other, and the worker
// polls through the claim's leader.
func TestAClaimIsCheckedAcrossACutLink(t *testing.T) {
	for how, cut := range cuts {
		t.Run(how, func(t *testing.T) {
			play(t, set(3, 3, 3), func(s scene) {
				owned := s.history.dir.Partition("fencing")
				owner, group := s.holders(owned)[0], owned%3+1
				home := s.holders(group)[0]
				s.expect(home != owner, "one node leads both partitions")
				defer cut(s, home, owner)()
				s.sleep(4 * time.Second)

				var chores []*v1.Chore
				s.pollThrough(home, &chores)
				s.sleep(3 * time.Second) // A relay must keep the poll for as long as its sender asked.
				token := s.leaveInDoubt(group)
				s.within(time.Second, "the check has gone out", func() bool { return len(chores) == 1 && chores[0].Claim.Token == token })
				s.openOffice()
			})
		})
	}
}

// The frozen leader may yet carry the write out, so its successor's refusal is not the whole truth.
func TestAWriteThatARelayHasPassedOnIsNeverCalledRefused(t *testing.T) {
	play(t, set(5, 3, 1), func(s scene) {
		leader, home := s.holders(1)[0], s.stranger()
		defer s.cutLink(home, leader)()
		s.recovers(2*time.Second, 1, home)
		finish := s.command(&v1.FinishRequest{Attempt: &v1.Attempt{Task: s.tripIn(1).task, Step: "s", Epoch: 1}})
		reply := s.try(home, finish, patience)
		s.expect(definite(reply) && reply.Result.GetError() != nil, "an unknown attempt's Finish is answered %v", reply)

		defer s.freeze(leader)()
		reply = s.try(home, finish, 3*time.Second)
		s.expect(reply != nil && !definite(reply), "after the leader has frozen with it, it is answered %v", reply)
	})
}

func TestAMinorityRelaysNothingAndSendsItsClientsAway(t *testing.T) {
	play(t, set(5, 5, 1), func(s scene) {
		_, b, c := s.trio()
		defer s.part(b, c)()
		s.sleep(time.Second)
		began := s.now
		reply := s.try(b, s.command(&v1.SetTaskRequest{Task: s.tripIn(1).task}), patience)
		s.expect(reply != nil && !definite(reply) && s.now-began < 50*ms, "after %v it answers %v", s.now-began, reply)
		s.expect(!slices.Contains([]*machine{b, c}, s.history.leader(1)), "the minority leads")
	})
}
