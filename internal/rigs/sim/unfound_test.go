package sim

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

func TestACloseLeavesToAPersonTheDoubtsThatNoMissCanVoid(t *testing.T) {
	for _, c := range []struct {
		name, provider string
		cancel         bool
		answer         v1.Outcome
		want           uint64
	}{
		{"a miss with no bound", "unbounded", false, v1.Outcome_OUTCOME_ABSENT, 1},
		{"a call that may not be repeated", "idempotent", true, v1.Outcome_OUTCOME_UNKNOWN, 1},
		{"a call that may be repeated", "idempotent", false, v1.Outcome_OUTCOME_UNKNOWN, 0},
		{"a later miss would void it", "lookup", true, v1.Outcome_OUTCOME_UNKNOWN, 0},
		{"a provider that throttles", "unbounded", true, v1.Outcome_OUTCOME_THROTTLED, 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			play(t, set(3, 3, 1), func(s scene) {
				trip := s.tripIn(1)
				token := s.claim(s.begin(trip, "stay", time.Minute), c.provider, night(1)).token
				s.close(trip, c.cancel, 0)
				checkFor := func(d time.Duration) *v1.Closure {
					for until := s.now + d; s.now < until; {
						for _, chore := range s.do(&v1.PollChoresRequest{Provider: c.provider, WaitMs: 500, HeedsSearchOnly: true}).GetPollChores().GetChores() {
							s.do(&v1.SettleRequest{Findings: []*v1.Finding{{Task: trip.task, Token: token, ChoreId: chore.Id, Outcome: c.answer}}})
						}
					}
					return s.describe(trip)
				}
				early := checkFor(3 * time.Second)
				s.expect(early.Waiting == 1 && early.ForPerson == 0, "while the call may still be running: %v", early)
				late := checkFor(20 * time.Second)
				s.expect(late.Waiting == 1 && late.ForPerson == c.want && late.Unfound == c.want, "after 23 s of checks: %v", late)

				s.do(&v1.SettleRequest{Findings: []*v1.Finding{{
					Task: trip.task, Token: token, Outcome: v1.Outcome_OUTCOME_BARRED, Manual: true, Note: "it was never sent",
				}}})
				last := s.describe(trip)
				s.expect(last.Settled && last.ForPerson == 0, "once a person has settled it: %v", last)
				s.openOffice()
			})
		})
	}
}
