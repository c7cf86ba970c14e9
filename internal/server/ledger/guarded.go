package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/turns"
	"intentledger/internal/server/wire"
)

// A call that pauses in its own guard has no id, so the run with the yes cannot say which of its claims that call is.
// It may have chosen again: six nights for two, or a train for a flight. So until the approved call has come back, a
// claim that could have taken its place is STALE.

// noteComingBack follows the answer to a claim, or to a group.
func (x *call) noteComingBack(claims ...*v1.ClaimRequest) {
	a := claims[0].Attempt
	u := x.turnsOf(x.findStep(a.Step))
	if !u.step.runs(a.Epoch) || u.step.turns == nil || claims[0].Dry != nil || x.waitable {
		return
	}
	for _, then := range u.judge().Resumed().TermsFor("") {
		isIt := func(r *v1.ClaimRequest) bool { return turns.SameTerms(then, u.termsOf([]*v1.TurnCall{{Claim: r}})[0]) }
		if !u.judge().CameBack(then) && slices.ContainsFunc(claims, isIt) {
			x.recordTurn(u.step, &wire.TurnFact{Kind: &wire.TurnFact_CameBack{CameBack: turns.GuardedName(then)}})
		}
	}
}

// WasTried implements turns.Task. Code that asked about its second choice begins again with its first.
func (u stepTurns) WasTried(terms *wire.CallTerms, r *v1.ClaimRequest) bool {
	return u.claimedSince(0, func(c *claim) bool {
		if c.state != void || c.heldSlot() != slotOf(terms.Unmade.Intent) || c.provider != terms.Provider || c.amount != terms.GetAmount() {
			return false
		}
		samePayload, _ := u.sameRequest(c, r)
		return samePayload || len(terms.Request) == 0
	})
}

// rejectGuarded makes a no hold for each guard that has asked about the same terms, in the step's other questions.
// The one that was answered is left open: its guard gets that answer at every run, and may have had another reason to refuse.
func (x *call) rejectGuarded(s *step, answered *turns.Question, rejected []*wire.CallTerms) {
	for i := 0; len(rejected) > 0 && i < len(s.turns.Paused); i++ {
		q := x.turnsOf(s).questionAt(offset(s.turns.Paused[i].At))
		for _, then := range q.TermsFor("") {
			isIt := func(no *wire.CallTerms) bool { return turns.SameTerms(then, no) }
			if name := turns.GuardedName(then); q.At != answered.At && slices.ContainsFunc(rejected, isIt) && q.AnswerTo(name) != turns.Rejected {
				x.recordTurn(s, turns.CallsMoved(q.At, &wire.CallProgress{Id: name, End: turns.Rejected}))
			}
		}
	}
}

// alsoAsk adds to a question the calls of a guard that has paused under the same key, and so gets the same approval.
func (x *call) alsoAsk(s *step, q *turns.Question, calls []*v1.TurnCall) {
	added := slices.DeleteFunc(x.turnsOf(s).pausedTerms(calls), func(now *wire.CallTerms) bool {
		return now.Id != "" || now.Unmade == nil || slices.ContainsFunc(q.TermsFor(""), func(then *wire.CallTerms) bool { return turns.SameAsk(then, now) })
	})
	if len(added) > 0 && len(q.Calls)+len(added) <= limits.MaxCallOutcomes {
		told := turns.CallsMoved(q.At)
		told.GetMoved().AlsoAsked = added
		x.recordTurn(s, told)
	}
}
