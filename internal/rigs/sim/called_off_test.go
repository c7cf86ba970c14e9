package sim

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func TestAnyWorkersMissFreesAClaimOfACancelledTask(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		life := s.model.claims[s.claim(s.begin(trip, "stay", time.Minute), "lookup", night(1)).token]
		closing := &wire.Review{Kind: &wire.Review_Close{Close: &v1.CloseTaskRequest{Task: trip.task, Cancel: true}}}
		s.try(s.machines[0], wire.ForReview(s.namespace, closing), patience)
		s.expect(life.state == v1.ClaimState_CLAIM_STATE_IN_DOUBT, "after the close the claim is %v", life.state)

		for until := s.now + time.Minute; life.state == v1.ClaimState_CLAIM_STATE_IN_DOUBT && s.now < until; {
			for _, chore := range s.do(&v1.PollChoresRequest{Provider: "lookup", WaitMs: 5000}).GetPollChores().GetChores() {
				s.expect(chore.Claim.SearchOnly, "the check may repeat %v", chore.Claim)
				miss := &v1.Finding{Task: trip.task, Token: chore.Claim.Token, ChoreId: chore.Id, Outcome: v1.Outcome_OUTCOME_ABSENT}
				s.do(&v1.SettleRequest{Findings: []*v1.Finding{miss}})
			}
		}
		s.expect(life.state == v1.ClaimState_CLAIM_STATE_VOID, "after a minute of checks the claim is %v", life.state)
		s.openOffice()
	})
}

// A check that went out before the close may still repeat the call. No later one may, and what the first one finds counts.
func TestOnlyACheckThatPrecedesTheCloseMayRepeatItsCall(t *testing.T) {
	for name, takenBefore := range map[string]bool{"on offer": false, "handed out": true} {
		t.Run(name, func(t *testing.T) { play(t, set(3, 3, 1), func(s scene) { s.closeOnADoubt(takenBefore) }) })
	}
}

func (s scene) closeOnADoubt(takenBefore bool) {
	poll := func() []*v1.Chore {
		return s.do(&v1.PollChoresRequest{Provider: "lookup", WaitMs: 10_000, HeedsSearchOnly: true}).GetPollChores().GetChores()
	}
	trip := s.tripIn(1)
	g := s.begin(trip, "stay", time.Minute)
	sent := s.claim(g, "lookup", night(1)).send()
	token := sent.Token
	s.do(&v1.FailRequest{Attempt: g.attempt, Token: token})
	var chores []*v1.Chore
	if takenBefore {
		chores = poll()
		s.expect(len(chores) == 1 && !chores[0].Claim.SearchOnly, "before the close the chores are %v", chores)
	}
	s.close(trip, true, 0)
	s.sleep(50 * time.Millisecond) // The news must reach the provider's queue, which may be on another node.

	later := poll()
	s.expect(len(later) == 1 && later[0].Claim.SearchOnly, "after the close the chores are %v", later)
	found := &v1.Finding{Task: trip.task, Token: token, ChoreId: append(chores, later...)[0].Id, Outcome: v1.Outcome_OUTCOME_EXISTS}
	found.Receipt, found.Amount = sent.Receipt, sent.Amount
	s.do(&v1.SettleRequest{Findings: []*v1.Finding{found}})
	s.expect(s.model.claims[token].state == v1.ClaimState_CLAIM_STATE_CANCELLING, "what the check found is %v", s.model.claims[token].state)
	s.openOffice()
}
