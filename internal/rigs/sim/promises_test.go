package sim

import (
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

func TestPromise1AnAcknowledgedWriteSurvivesAnyMinority(t *testing.T) {
	play(t, set(5, 5, 1), func(s scene) {
		trip, holders := s.tripIn(1), s.holders(1)
		var tokens []string
		for i, first := range holders {
			for _, second := range holders[:i] {
				tokens = append(tokens, s.book(trip))
				first.cutPower()
				second.cutPower()
				s.lists(trip, tokens...)
				first.start()
				second.start()
				s.settle()
			}
		}
	})
}

func TestPromise2ASlotHoldsOneEffectWhateverARetryChooses(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		stay := slot{kind: "lodging", subject: "ann", from: 3, to: 6}
		commit := s.claim(s.begin(trip, "hotel", time.Minute), "idempotent", stay).send()
		s.do(commit)
		leader, _, _ := s.trio()
		leader.cutPower()

		retry := s.begin(trip, "hotel", time.Minute)
		for _, other := range []struct {
			slot
			v1.Reason
		}{
			{night(5), v1.Reason_REASON_CONFLICT},
			{slot{kind: "lodging"}, v1.Reason_REASON_CONFLICT},
			{night(9), v1.Reason_REASON_DRIFT},
		} {
			_, got := s.tryClaim(retry, "opaque", other.slot)
			s.expect(reasonOf(got) == other.Reason, "a claim of %v is answered %v", other.slot, got)
		}
		same, got := s.tryClaim(retry, "opaque", stay)
		s.expect(!got.GetClaim().GetGranted() && got.GetClaim().GetDiffers() && same.token == commit.Token, "the same slot is answered %v", got)
		retry.finish()
		s.lists(trip, commit.Token)
	})
}

func TestPromise3ASupersededEpochNeverCommits(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		zombie := s.claim(s.begin(trip, "hotel", time.Minute), "opaque", night(1))
		retry := s.begin(trip, "hotel", time.Minute)
		leader, _, _ := s.trio()
		leader.cutPower()

		finish := &v1.FinishRequest{Attempt: retry.attempt}
		s.expect(reasonOf(s.do(finish)) == v1.Reason_REASON_UNRESOLVED, "a step finishes with a claim in doubt")
		s.expect(reasonOf(s.do(zombie.send())) == v1.Reason_REASON_FENCED, "the zombie's commit is not fenced")
		s.lists(trip)
		s.expect(reasonOf(s.do(finish)) == v1.Reason_REASON_UNRESOLVED, "a step finishes with a claim that was only found")
		adopted := s.do(&v1.ResolveRequest{Attempt: retry.attempt, Token: zombie.token, Resolution: v1.Resolution_RESOLUTION_ADOPT})
		s.expect(adopted.GetResolve().GetClaim().GetCommitEpoch() == retry.attempt.Epoch, "adopting is answered %v", adopted)
		s.expect(s.do(finish).GetFinish() != nil, "the step does not finish")
	})
}

func TestPromise4EveryNodeReadsEveryCommitInOrder(t *testing.T) {
	play(t, set(5, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		var tokens []string
		for _, behind := range s.holders(1) {
			mend := s.part(behind)
			tokens = append(tokens, s.bookSeveral(trip, 2)...)
			mend()
			answers := 0
			for _, m := range slices.Concat([]*machine{behind}, s.others(behind)) {
				if got := s.via(m, 3*time.Second, &v1.ListEffectsRequest{Task: trip.task}); got != nil {
					answers++
					s.expect(slices.Equal(tokensOf(got), tokens), "%v lists %v, not %v", m, tokensOf(got), tokens)
				}
			}
			s.expect(answers >= 3, "only %d nodes answer", answers)
		}
	})
}

func TestPromise5WithoutAMajorityClaimsAreRefused(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		g := s.begin(s.tripIn(1), "hotel", 5*time.Second)
		leader, b, c := s.trio()
		b.cutPower()
		c.cutPower()
		claim := s.claimFor(g.attempt, s.newOrder(g.trip, g.step, night(1), s.provider("fencing")))
		got := s.try(leader, s.command(claim), 2500*ms).GetResult()
		s.expect(got.GetError().GetCode() == uint32(connect.CodeUnavailable), "the claim is answered %v", got)
		s.refuses(3*time.Second, g.trip, leader)
		s.openOffice()
		g.gone = true
	})
}

func TestPromise5AnUnresolvedClaimHoldsUpOnlyItsTask(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		first := s.begin(trip, "hotel", time.Minute)
		s.claim(first, "unbounded", night(1))
		s.do(&v1.ReleaseRequest{Attempt: first.attempt})
		first.gone = true

		other := s.begin(trip, "flight", time.Minute)
		claim := s.claimFor(other.attempt, s.newOrder(trip, other.step, slot{kind: "flight"}, s.provider("fencing")))
		claim.WaitMs = 3000
		began := s.now
		got := s.do(claim)
		s.expect(reasonOf(got) == v1.Reason_REASON_UNRESOLVED && s.now-began >= 3*time.Second, "after %v the claim is answered %v", s.now-began, got)
		s.book(s.tripIn(1))

		s.openOffice() // ABSENT from a provider with no bound calls for a person
		got = s.do(claim)
		s.expect(got.GetClaim().GetGranted() && s.counted("person: settled a claim") > 0, "the claim is answered %v", got)
		other.finish()
	})
}
