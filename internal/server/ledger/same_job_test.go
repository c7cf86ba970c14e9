package ledger_test

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

func beginningWith(input, id string) *v1.BeginRequest {
	return &v1.BeginRequest{Task: key.Name, Step: "pay", AttemptId: id, Takeover: true, Input: []byte(input)}
}

func TestAStepThatBeganWithAnImportKeepsItsJobsInput(t *testing.T) {
	t.Parallel()
	for _, tuning := range []*ledger.Tuning{nil, eager, sleepy} {
		r := newReplica(t, tuning)
		var tokens []string
		importOne := func(kind string) {
			imported := r.must(&v1.ImportRequest{Task: key.Name, Step: "pay", Provider: "p", Intent: &v1.Intent{Kind: kind}, Note: "moved in"})
			tokens = append(tokens, imported.GetResolve().Claim.Token)
		}
		wantConflict := func(when string) {
			if r.reopen(); verdict(r.run(beginningWith("south", when))) != "CONFLICT" {
				t.Fatalf("%s, another job is let in", when)
			}
		}
		importOne("payment")
		a := r.must(beginningWith("north", "first")).GetBegin().Attempt
		wantConflict("while the step is live")
		r.must(&v1.ReleaseRequest{Attempt: a})
		wantConflict("after its release")
		importOne("mail")
		wantConflict("after a second import")
		a = r.must(beginningWith("", "second")).GetBegin().Attempt
		for _, token := range tokens {
			r.must(&v1.ResolveRequest{Attempt: a, Token: token, Resolution: v1.Resolution_RESOLUTION_ADOPT})
		}
		r.must(&v1.FinishRequest{Attempt: a})
		wantConflict("once it has finished")
		if !r.must(beginningWith("north", "third")).GetBegin().Done {
			t.Error("its own job is not told that it is done")
		}
	}
}

func TestWhiteSpaceBeforeJSONMakesNoOtherCallOrJob(t *testing.T) {
	t.Parallel()
	const plain, spaced = `{"hotel":"ritz"}`, "\r\n " + `{"hotel":"ritz"}`
	r := newReplica(t, nil)
	claim := func(text, id string) *v1.ClaimResponse {
		a := r.must(beginningWith(text, id)).GetBegin().Attempt
		return r.must(&v1.ClaimRequest{Attempt: a, ClaimId: id, Provider: "p", Intent: &v1.Intent{Kind: "room"}, Request: []byte(text)}).GetClaim()
	}
	first := claim(spaced, "first").Claim
	r.must(&v1.CommitRequest{Attempt: &v1.Attempt{Task: key.Name, Step: first.Step, Epoch: first.Epoch}, Token: first.Token})
	if again := claim(plain, "second"); again.Differs {
		t.Errorf("the same call is answered %v", again)
	}

	storedTask(t, "spaced-input", nil).must(beginningWith(spaced, "after it"))
}

func TestASecondCancelBarsAnotherTravellerOnlyIfTheFirstStepMayHaveASuccessor(t *testing.T) {
	t.Parallel()
	for firstStep, want := range map[string]bool{"only cancels": true, "books Carl": false, "has not finished": false} {
		h := &heavyTrip{replica: newReplica(t, nil)}
		room := func(subject string) *v1.Intent { return &v1.Intent{Kind: "room", Subject: subject} }
		a := h.begin("book", "a").Attempt
		ann := h.book(a, &v1.ClaimRequest{Intent: room("ann")}, nil)
		h.must(&v1.FinishRequest{Attempt: a})
		a = h.begin("first", "a").Attempt
		h.run(&v1.ResolveRequest{Attempt: a, Token: ann, Resolution: v1.Resolution_RESOLUTION_CANCEL})
		h.must(settlement(ann, v1.Outcome_OUTCOME_CANCELLED))
		if firstStep == "books Carl" {
			h.book(a, &v1.ClaimRequest{Intent: room("carl")}, nil)
		}
		if firstStep != "has not finished" {
			h.must(&v1.FinishRequest{Attempt: a})
		}
		a = h.begin("second", "a").Attempt
		h.must(&v1.ResolveRequest{Attempt: a, Token: ann, Resolution: v1.Resolution_RESOLUTION_CANCEL})
		isGranted := func(subject string) bool {
			return h.run(&v1.ClaimRequest{Attempt: a, ClaimId: subject, Provider: "p", Intent: room(subject)}).GetClaim().GetGranted()
		}
		if forAnn, forBob := isGranted("ann"), isGranted("bob"); forAnn || forBob != want {
			t.Errorf("the first step %s. The second is granted a room for Ann: %v, and for Bob: %v", firstStep, forAnn, forBob)
		}
	}
}
