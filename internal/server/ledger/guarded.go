package ledger

import (
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/wire"
)

// A call that pauses in its own guard has no id, so the run with the yes cannot say which of its claims that call is.
// It may have chosen again: six nights for two, or a train for a flight. So until the approved call has come back, a
// claim that could have taken its place is STALE.

// guardedName stands for the id of a call that has none.
func guardedName(terms *wire.CallTerms) string {
	asked := &wire.CallTerms{Unmade: terms.Unmade, Provider: terms.Provider, Amount: terms.Amount, Money: terms.Money}
	return "guard " + strconv.FormatUint(xxhash.Sum64(mustMarshal(asked)), 16)
}

// cameBack reports whether the live attempt has asked for a guard's call as it was approved, whatever the answer was.
func (u stepTurns) cameBack(approved *wire.CallTerms) bool {
	return slices.Contains(u.step.turns.state().GetResumed().GetCameBack(), guardedName(approved))
}

// noteComingBack follows the answer to a claim, or to a group.
func (x *call) noteComingBack(claims ...*v1.ClaimRequest) {
	a := claims[0].Attempt
	u := x.turnsOf(x.findStep(a.Step))
	if !u.step.runs(a.Epoch) || u.step.turns == nil || claims[0].Dry != nil || x.waitable {
		return
	}
	for _, then := range u.resumed().termsFor("") {
		isIt := func(r *v1.ClaimRequest) bool { return sameTerms(then, u.termsOf([]*v1.TurnCall{{Claim: r}})[0]) }
		if !u.cameBack(then) && slices.ContainsFunc(claims, isIt) {
			x.recordTurn(u.step, &wire.TurnFact{Kind: &wire.TurnFact_CameBack{CameBack: guardedName(then)}})
		}
	}
}

// usesAnothersYes reports whether a claim would go on the yes that a guard got for some other call.
func (u stepTurns) usesAnothersYes(approved []*wire.CallTerms, now *wire.CallTerms, r *v1.ClaimRequest) bool {
	if slices.ContainsFunc(approved, func(then *wire.CallTerms) bool { return then.Id != "" || sameTerms(then, now) }) {
		return false
	}
	isUsed := func(then *wire.CallTerms) bool { return u.cameBack(then) || u.wasMade(then, u.resumed()) }
	mayHaveAsked, mayCostAnything := r.Guard == v1.Guard_GUARD_PASSED, r.Amount == 0 && !r.AmountIsZero && r.Terms != nil && !requests.FollowsUp(r)
	anyUsed := mayHaveAsked && slices.ContainsFunc(approved, isUsed)
	return slices.ContainsFunc(approved, func(then *wire.CallTerms) bool {
		likePriced := then.Amount != nil && then.Money.GetCurrency() == now.Money.GetCurrency()
		isCheaper := likePriced && sizeOf(now) < sizeOf(then) && (now.GetAmount() < 0 || then.GetAmount() > 0)
		switch {
		case !competes(then, now): // A cheaper call of another kind is taken for a parallel one, whose guard asks nobody.
			return mayHaveAsked && (then.Unmade.Intent.Kind == now.Unmade.Intent.Kind || !anyUsed && (!isCheaper && r.Amount != 0 || mayCostAnything)) && !isUsed(then)
		case !u.cameBack(then):
			return r.Guard != v1.Guard_GUARD_ASKED_NOBODY || !isCheaper
		case then.Amount == nil || then.Money.GetPurpose() != now.Money.GetPurpose():
			return false
		}
		isDearer := !likePriced || sizeOf(now) > sizeOf(then) || (now.GetAmount() < 0) != (then.GetAmount() < 0) // Otherwise it is a fallback that the yes covers.
		return isDearer && (mayHaveAsked || sameAsk(then, now)) || mayHaveAsked && !isCheaper && !sameContent(then, now)
	}) && !u.wasTried(now, r)
}

// sizeOf is how much a call moves. An addition below 0 gives that back.
func sizeOf(terms *wire.CallTerms) uint64 { return uint64(max(terms.GetAmount(), -terms.GetAmount())) }

// competes reports whether two calls would open a sale in overlapping slots, or make the same follow-up there.
func competes(a, b *wire.CallTerms) bool {
	bothOpen := !requests.IsFollowUp(a.Money.GetPurpose()) && !requests.IsFollowUp(b.Money.GetPurpose())
	return requests.Overlap(a.Unmade.Intent, b.Unmade.Intent) && (bothOpen || samePart(a.Money, b.Money))
}

// wasTried reports whether one of the step's latest grants had these terms, and came to nothing. Code that asked about
// its second choice begins again with its first.
func (u stepTurns) wasTried(terms *wire.CallTerms, r *v1.ClaimRequest) bool {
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
func (x *call) rejectGuarded(s *step, answered *question, rejected []*wire.CallTerms) {
	for i := 0; len(rejected) > 0 && i < len(s.turns.Paused); i++ {
		q := x.turnsOf(s).questionAt(offset(s.turns.Paused[i].At))
		for _, then := range q.termsFor("") {
			isIt := func(no *wire.CallTerms) bool { return sameTerms(then, no) }
			if name := guardedName(then); q.At != answered.At && slices.ContainsFunc(rejected, isIt) && q.answerTo(name) != callRejected {
				x.recordTurn(s, callsMoved(q.At, &wire.CallProgress{Id: name, End: callRejected}))
			}
		}
	}
}

// guardGotNo reports whether a person has rejected a guard's call of the question that the attempt carries on.
func (u stepTurns) guardGotNo(approved []*wire.CallTerms, now *wire.CallTerms) bool {
	return slices.ContainsFunc(approved, func(then *wire.CallTerms) bool {
		return then.Id == "" && sameTerms(then, now) && u.resumed().answerTo(guardedName(then)) == callRejected
	})
}

// alsoAsk adds to a question the calls of a guard that has paused under the same key, and so gets the same approval.
func (x *call) alsoAsk(s *step, q *question, calls []*v1.TurnCall) {
	added := slices.DeleteFunc(x.turnsOf(s).pausedTerms(calls), func(now *wire.CallTerms) bool {
		return now.Id != "" || now.Unmade == nil || slices.ContainsFunc(q.termsFor(""), func(then *wire.CallTerms) bool { return sameAsk(then, now) })
	})
	if len(added) > 0 && len(q.Calls)+len(added) <= limits.MaxCallOutcomes {
		told := callsMoved(q.At)
		told.GetMoved().AlsoAsked = added
		x.recordTurn(s, told)
	}
}
