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
