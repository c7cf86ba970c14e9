package ledger_test

import (
	"slices"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
)

func TestALaterAmountLeavesThePastOfARefundAsItWas(t *testing.T) {
	s := newScript(newReplica(t, nil))
	s.env.Level = release.LowestServed // No later one lets a charge be amended.
	for line := range strings.Lines(`begin book a
		claim book/1 H hotel request=harbour amount=300
		commit book/1 H
		claim book/1 P charge request=300 needs=@hotel amount=300
		commit book/1 P
		claim book/1 R charge request=a amount=100 amends=P if=refuse
		commit book/1 R amount=250
		report R CONFIRMED amount=300`) {
		s.line(strings.Fields(line))
		s.reopen()
	}
	var inHistory, inEffects []int64
	for _, e := range s.events(100, false) {
		if e.Claim.GetToken() == s.token("R") {
			inHistory = append(inHistory, e.Claim.Refunded)
		}
	}
	for _, e := range s.must(&v1.ListEffectsRequest{Task: key.Name}).GetListEffects().Effects {
		if e.Claim.Token == s.token("R") {
			inEffects = append(inEffects, e.Claim.Refunded)
		}
	}
	if got, want := slices.Compact(inHistory), []int64{200, 50, 0}; !slices.Equal(got, want) {
		t.Errorf("the history shows refunds of %v, want %v", got, want)
	}
	if want := []int64{50, 0}; !slices.Equal(inEffects, want) {
		t.Errorf("the effects show refunds of %v, want %v", inEffects, want)
	}
}

func TestALaterReceiptLeavesAListedAmendmentAsItWas(t *testing.T) {
	s := newScript(newReplica(t, nil))
	run := func(lines string) {
		for line := range strings.Lines(lines) {
			s.line(strings.Fields(line))
			s.reopen()
		}
	}
	list := func() *v1.ListEffectsResponse {
		return s.must(&v1.ListEffectsRequest{Task: key.Name}).GetListEffects().CloneVT()
	}
	run(`begin book a
		claim book/1 H hotel request=harbour amount=300
		commit book/1 H receipt=accepted pending
		report H CONFIRMED
		claim book/1 Q hotel request=longer amount=400 amends=H if=refuse
		commit book/1 Q`)
	before := list()
	run("report H CONFIRMED receipt=H-1234")
	after := list()
	if after.Effects = after.Effects[:len(before.Effects)]; !after.EqualVT(before) {
		t.Errorf("the effects were %v, and are %v", before, after)
	}
	standing := s.must(&v1.GetStandingRequest{Task: key.Name}).GetGetStanding()
	if !strings.Contains(standing.String(), "H-1234") {
		t.Errorf("what stands lacks the late receipt: %v", standing)
	}
}

func TestALateReportOfAnEndedBaseLeavesAListedAmendmentAsItWas(t *testing.T) {
	s := newScript(newReplica(t, nil))
	for line := range strings.Lines(`begin book a
		claim book/1 H hotel amount=400
		commit book/1 H
		claim book/1 Q hotel request=longer amount=600 amends=H
		report H ENDED
		commit book/1 Q`) {
		s.line(strings.Fields(line))
	}
	before := s.must(&v1.ListEffectsRequest{Task: key.Name}).GetListEffects().CloneVT()
	s.line(strings.Fields("report H CONFIRMED amount=380"))
	after := s.must(&v1.ListEffectsRequest{Task: key.Name}).GetListEffects()
	if after.Effects = after.Effects[:len(before.Effects)]; !after.EqualVT(before) {
		t.Errorf("the effects were %v, and are %v", before, after)
	}
}

func TestACorrectionForAFailedRefundLeavesTheListedEffectsAsTheyWere(t *testing.T) {
	s := newScript(newReplica(t, nil))
	for line := range strings.Lines(`begin book a
		claim book/1 H hotel amount=500
		commit book/1 H
		claim book/1 P charge needs=@hotel amount=500
		commit book/1 P
		claim book/1 R charge request=r amount=400 amends=P
		commit book/1 R
		claim book/1 N hotel request=night amount=600 amends=H
		commit book/1 N
		claim book/1 Q charge request=night needs=@hotel amount=500 amends=R
		commit book/1 Q receipt=r
		report R ENDED`) {
		s.line(strings.Fields(line))
	}
	before := s.must(&v1.ListEffectsRequest{Task: key.Name}).GetListEffects().CloneVT()
	s.line(strings.Fields("finding Q EXISTS manual note=n corrects=r amount=600"))
	after := s.must(&v1.ListEffectsRequest{Task: key.Name}).GetListEffects()
	if after.Effects = after.Effects[:len(before.Effects)]; !after.EqualVT(before) {
		t.Errorf("the effects were %v, and are %v", before, after)
	}
}
