package ledger_test

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

// A lostStep made its calls in a history that was lost, and they are imported from statements.
type lostStep struct {
	restoredTrip
	t    *testing.T
	lost restoredTrip // It only gives out tokens.
}

func newLostStep(t *testing.T) lostStep {
	s := lostStep{restoredTrip{newReplica(t, nil)}, t, restoredTrip{newReplica(t, nil)}}
	s.hold()
	return s
}

func callOf(id, kind string, purpose v1.Purpose, amount int64) *v1.ClaimRequest {
	return &v1.ClaimRequest{
		ClaimId: id, Intent: &v1.Intent{Kind: kind}, Provider: "p", Amount: amount, Request: []byte(id), Spelling: 7,
		Terms: &v1.Terms{Purpose: purpose, Currency: "usd"}, IfDiffers: v1.IfDiffers_IF_DIFFERS_KEEP_OR_SWAP,
	}
}

func (s lostStep) line(step string, call *v1.ClaimRequest) *v1.ImportRequest {
	line := lineOf(step, call.CloneVT())
	line.Token = s.lost.make(call.ClaimId, saleOf(call.ClaimId, 1))
	line.Request, line.Receipt = call.Request, []byte(call.ClaimId)
	return line
}

func (s lostStep) tell(line *v1.ImportRequest) string {
	s.must(line)
	return line.Token
}

// retry repeats some calls, each of which must be handed the effect with that token, and finishes.
func (s lostStep) retry(calls []*v1.ClaimRequest, tokens ...string) {
	s.t.Helper()
	s.env.Held = false
	s.reopen()
	a := s.begin("stay", "retry").Attempt
	for i, call := range calls {
		call.Attempt = a
		if got := s.must(call).GetClaim(); got.Granted || got.Claim.Token != tokens[i] {
			s.t.Fatalf("the call %s is answered with %v", call.ClaimId, got)
		}
	}
	s.must(&v1.FinishRequest{Attempt: a})
	if listed := s.openInWords(); listed != "" {
		s.t.Errorf("the list has %q", listed)
	}
}

func TestARetryIsHandedBothHalvesOfItsImportedSwap(t *testing.T) {
	s := newLostStep(t)
	room, suite := callOf("room", "lodging", v1.Purpose_PURPOSE_BOOK, 300), callOf("suite", "lodging", v1.Purpose_PURPOSE_BOOK, 450)
	old, line := s.tell(s.line("stay", room)), s.line("stay", suite)
	suite.Follows = &v1.Follows{Token: old, How: v1.Succession_SUCCESSION_SWAP}
	line.Follows = &v1.Follows{Token: old, How: v1.Succession_SUCCESSION_REPLACE}
	s.tell(line)
	s.state(old, v1.Outcome_OUTCOME_CANCELLED)
	s.retry([]*v1.ClaimRequest{room, suite}, old, s.tell(line))
}

func TestAStepStaysUndoneByAnImportedSwapThatItMayNotHaveMade(t *testing.T) {
	for name, steps := range map[string][]string{"another step's": {"stay", "upgrade"}, "one that its hotel may have ended": {"stay", "stay"}, "one of several": {"stay", "stay", "stay"}} {
		s := newLostStep(t)
		for i, step := range steps {
			if token := s.tell(s.line(step, callOf(numbered("room", i).Subject, "lodging", v1.Purpose_PURPOSE_BOOK, 300))); i < len(steps)-1 {
				s.state(token, v1.Outcome_OUTCOME_CANCELLED)
			}
		}
		s.env.Held = false
		if got := s.run(&v1.BeginRequest{Task: key.Name, Step: "stay", AttemptId: "retry"}); got.GetError().GetRefusal().GetReason() != v1.Reason_REASON_UNDONE {
			t.Errorf("%s: the retry is answered with %v", name, got)
		}
		if steps[1] == "stay" && len(s.getTask().Open) == 0 {
			t.Errorf("%s: nothing is listed", name)
		}
	}
}

func TestARetryIsHandedItsImportedHoldAndRelease(t *testing.T) {
	s := newLostStep(t)
	hold, room := callOf("hold", "payment", v1.Purpose_PURPOSE_HOLD, 900), callOf("room", "lodging", v1.Purpose_PURPOSE_BOOK, 300)
	release := callOf("release", "payment", v1.Purpose_PURPOSE_RELEASE, 0)
	booked, held, line := s.tell(s.line("stay", room)), s.tell(s.line("stay", hold)), s.line("stay", release)
	line.Request, line.Terms.Of, line.Terms.Key, line.Terms.StepKey = nil, held, "re_1", new("")
	s.tell(line)
	s.retry([]*v1.ClaimRequest{hold, release, room}, held, s.tell(line), booked)
}
