package sim

import (
	"slices"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
)

// farPartition returns one that shares no node with the directory.
func (s scene) farPartition() (group uint32) {
	keepsDirectory := func(m *machine) bool { return slices.Contains(s.holders(directory.Group), m) }
	for group = 1; slices.ContainsFunc(s.holders(group), keepsDirectory); group++ {
	}
	return group
}

// grantThrough asks one machine for a new claim at the provider "opaque".
func (s scene) grantThrough(m *machine, group uint32) *v1.ClaimResponse {
	trip := s.tripIn(group)
	begin := &v1.BeginRequest{Task: trip.task, Step: "pay", AttemptId: s.unique("a"), LeaseMs: 60_000}
	attempt := s.via(m, patience, begin).GetBegin().GetAttempt()
	s.expect(attempt != nil, "%v begins no attempt in partition %d", m, group)
	order := s.newOrder(trip, "pay", night(1), s.provider("opaque"))
	grant := s.via(m, patience, s.claimFor(attempt, order)).GetClaim()
	s.expect(grant.GetGranted(), "%v answers a claim with %v", m, grant)
	s.via(m, patience, &v1.FailRequest{Attempt: attempt, Token: grant.Claim.Token, Declined: true})
	s.via(m, patience, &v1.FinishRequest{Attempt: attempt})
	return grant
}

func TestAClaimThatFollowsAChangeAtOnceIsGrantedUnderIt(t *testing.T) {
	play(t, set(9, 3, 6), func(s scene) {
		p := s.provider("opaque")
		p.settings.Version = 1
		for round, asked := range s.machines {
			for group := uint32(1); group < s.history.dir.Groups(); group++ {
				p.settings.NeedsToken = !p.settings.NeedsToken
				answer := s.via(asked, patience, p.settings.CloneVT()).GetSetProvider()
				s.expect(answer != nil, "the change is refused")
				p.settings.Version = answer.Version
				grant := s.grantThrough(s.holders(group)[0], group)
				s.expect(grant.NeedsToken == p.settings.NeedsToken, "in round %d, partition %d grants under the old settings", round, group)
			}
		}
	})
}

func TestNewSettingsAreAcknowledgedOnlyOnceEveryPartitionHasThem(t *testing.T) {
	play(t, set(9, 3, 6), func(s scene) {
		p, group, asked := s.provider("opaque"), s.farPartition(), s.holders(directory.Group)[0]
		far := s.holders(group)
		stricter := p.settings.CloneVT()
		stricter.NeedsToken = true

		mend := s.part(far...)
		for range 2 {
			s.expect(s.via(asked, patience, stricter) == nil, "the change is acknowledged, though partition %d is cut off", group)
			s.expect(!s.grantThrough(far[0], group).NeedsToken, "a partition that is cut off has heard of the change")
		}
		mend()
		s.do(stricter)
		p.settings = stricter
		s.expect(s.grantThrough(far[0], group).NeedsToken, "a claim is granted under the old settings")

		// Neither a worker that restarts nor a change of pace needs every partition.
		s.sleep(time.Second)
		mend = s.part(far...)
		s.expect(s.via(asked, patience, stricter).GetSetProvider() != nil, "settings that stand are not acknowledged")
		stricter.MaxChecksPerS = 1000
		s.expect(s.via(asked, patience, stricter).GetSetProvider() != nil, "a new pace is not acknowledged")
		mend()
	})
}

func TestAPausedLeaderGrantsNothingUnderOldSettings(t *testing.T) {
	play(t, set(9, 3, 6), func(s scene) {
		p, group := s.provider("opaque"), s.farPartition()
		leader := s.holders(group)[0]
		g := s.begin(s.tripIn(group), "pay", time.Minute)
		claim := s.claimFor(g.attempt, s.newOrder(g.trip, "pay", night(1), p))

		leader.pause()
		p.settings.NeedsToken = true
		s.do(p.settings)
		mend := s.part(leader)
		leader.resume()
		s.expect(s.via(leader, patience, claim) == nil, "the old leader answers a claim")
		mend()
		grant := s.do(claim).GetClaim()
		s.expect(grant.GetNeedsToken(), "the claim is answered %v", grant)
		s.do(&v1.FailRequest{Attempt: g.attempt, Token: grant.Claim.Token, Declined: true})
		g.finish()
	})
}

func TestTheRecheckOfAVoidClaimOnlySearches(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		p := s.provider("lookup")
		g := s.begin(s.tripIn(1), "stay", time.Minute)
		life := s.model.claims[s.claim(g, "lookup", night(1)).token]
		s.do(&v1.ReleaseRequest{Attempt: g.attempt})
		k := &worker{actor: s.actor, provider: p, clock: 1, passedOn: map[string]bool{}}
		for life.state == v1.ClaimState_CLAIM_STATE_IN_DOUBT {
			k.doChores(k.poll(5000).GetPollChores().GetChores())
		}
		for _, heeds := range []bool{true, false} {
			poll := &v1.PollChoresRequest{Provider: "lookup", WaitMs: 10_000, HeedsSearchOnly: heeds}
			chores := s.do(poll).GetPollChores().GetChores()
			s.expect(len(chores) == 1 && chores[0].Claim.SearchOnly && heeds == (chores[0].Claim.ClaimedAtMs != 0), "the chores are %v", chores)
		}
		s.openOffice()
	})
}
