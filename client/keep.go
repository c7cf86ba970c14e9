package client

import (
	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
)

// Keep hands a call the effect in its slot, whatever that is. If one effect could answer two different calls of an attempt,
// the second of two mails would be dropped with no error. A model is exempt, since it is told what was kept.

// A firstCall is the call of an attempt that made an effect, or was first handed it.
type firstCall struct {
	asked   callPrint
	differs bool // The effect is not what it asked for.
}

type callPrint struct {
	provider string
	purpose  Purpose
	amount   int64
	request  uint64 // A hash, since the caller may reuse its buffer.
}

// refuseSecondCall notes which call an answer is for, and refuses to hand its effect to a different one.
func (a *Attempt) refuseSecondCall(e *Effect, answer *v1.ClaimResponse) error {
	if a.outcomes.byModel.Load() {
		return nil
	}
	token, asked := answer.Claim.Token, callPrint{e.Provider, e.Purpose, e.Amount, xxhash.Sum64(e.Request)}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.tokens.firstCalls == nil {
		a.tokens.firstCalls = map[string]firstCall{}
	}
	switch first, answered := a.tokens.firstCalls[token]; {
	case !answered:
		a.tokens.firstCalls[token] = firstCall{asked, answer.Differs}
	case first.asked != asked && (first.differs || answer.Differs):
		return refusef(v1.Reason_REASON_DIFFERS, []*Claim{answer.Claim},
			"DIFFERS: %s has answered another call of this attempt, so this one was not sent. "+
				"If both calls mean one effect, Keep it, or set Step.ByModel for a model's calls. Only a second effect needs its own subject", describeClaim(answer.Claim))
	}
	return nil
}

func (a *Attempt) hasAnswered(token string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, answered := a.tokens.firstCalls[token]
	return answered
}
