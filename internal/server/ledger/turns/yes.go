package turns

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/wire"
)

// ApprovedTerms returns what a person was asked about a call of the turn at an offset. That is 0 for a claim outside any turn.
func (u Judge[T]) ApprovedTerms(at history.Offset, call string) []*wire.CallTerms {
	turn := u.Book.OpenAt(at)
	switch {
	case turn.GetQuestion() == 0:
		return u.Resumed().TermsFor("")
	case CallNamed(turn.Calls, call).GetEdited():
		return nil
	}
	return u.QuestionAt(history.Offset(turn.Question)).TermsFor(call)
}

// CompareWithYes finds nothing wrong with a claim that was approved, or that the question was not about. unknown is
// the call that a claim may be, if the question had no amount for that.
func (u Judge[T]) CompareWithYes(approved []*wire.CallTerms, now *wire.CallTerms, r *v1.ClaimRequest) (gotNo, isOther bool, unknown *wire.CallTerms) {
	gotNo, isOther = u.guardGotNo(approved, now) || r.Turn == nil && u.turnGotNo(now), u.usesAnothersYes(approved, now, r)
	for _, then := range approved {
		switch {
		case then.Id == "":
		case then.Amount != nil && SameTerms(then, now):
			return false, false, nil
		case then.Amount != nil:
			isOther = isOther || SameAsk(then, now)
		case mayHaveMeant(then, now):
			unknown = then
		}
	}
	return gotNo, isOther, unknown
}

// turnGotNo reports whether a claim outside any turn asks for no less than a tool call that a person has rejected, with no other question about it.
func (u Judge[T]) turnGotNo(now *wire.CallTerms) (gotNo bool) {
	q := u.Resumed()
	if q == nil {
		return false
	}
	for _, then := range q.Calls {
		switch {
		case !SameAsk(then, now) || then.Provider != now.Provider:
		case q.AnswerTo(then.Id) != Rejected:
			return false
		case now.GetAmount() >= then.GetAmount() || then.GetAmount() < 0:
			gotNo = true
		}
	}
	return gotNo
}

// CameBack reports whether the live attempt has asked for a guard's call as it was approved, whatever the answer was.
func (u Judge[T]) CameBack(approved *wire.CallTerms) bool {
	return slices.Contains(u.Book.State().GetResumed().GetCameBack(), GuardedName(approved))
}

// guardGotNo reports whether a person has rejected a guard's call of the question that the attempt carries on.
func (u Judge[T]) guardGotNo(approved []*wire.CallTerms, now *wire.CallTerms) bool {
	return slices.ContainsFunc(approved, func(then *wire.CallTerms) bool {
		return then.Id == "" && SameTerms(then, now) && u.Resumed().AnswerTo(GuardedName(then)) == Rejected
	})
}

// usesAnothersYes reports whether a claim would go on the yes that a guard got for some other call.
func (u Judge[T]) usesAnothersYes(approved []*wire.CallTerms, now *wire.CallTerms, r *v1.ClaimRequest) bool {
	if slices.ContainsFunc(approved, func(then *wire.CallTerms) bool { return then.Id != "" || SameTerms(then, now) }) {
		return false
	}
	isUsed := func(then *wire.CallTerms) bool {
		return u.CameBack(then) || u.Task.WasMade(then, history.Offset(u.Resumed().At))
	}
	mayHaveAsked, mayCostAnything := r.Guard == v1.Guard_GUARD_PASSED, r.Amount == 0 && !r.AmountIsZero && r.Terms != nil && !requests.FollowsUp(r)
	anyUsed := mayHaveAsked && slices.ContainsFunc(approved, isUsed)
	return slices.ContainsFunc(approved, func(then *wire.CallTerms) bool {
		likePriced := then.Amount != nil && then.Money.GetCurrency() == now.Money.GetCurrency()
		isCheaper := likePriced && sizeOf(now) < sizeOf(then) && (now.GetAmount() < 0 || then.GetAmount() > 0)
		switch {
		case !competes(then, now): // A cheaper call of another kind is taken for a parallel one, whose guard asks nobody.
			return mayHaveAsked && (then.Unmade.Intent.Kind == now.Unmade.Intent.Kind || !anyUsed && (!isCheaper && r.Amount != 0 || mayCostAnything)) && !isUsed(then)
		case !u.CameBack(then):
			return r.Guard != v1.Guard_GUARD_ASKED_NOBODY || !isCheaper
		case then.Amount == nil || then.Money.GetPurpose() != now.Money.GetPurpose():
			return false
		}
		isDearer := !likePriced || sizeOf(now) > sizeOf(then) || (now.GetAmount() < 0) != (then.GetAmount() < 0) // Otherwise it is a fallback that the yes covers.
		return isDearer && (mayHaveAsked || SameAsk(then, now)) || mayHaveAsked && !isCheaper && !sameContent(then, now)
	}) && !u.Task.WasTried(now, r)
}

// GuardsCover reports whether a claim that was granted for one amount may go on at another, on some other guard's yes. The yes
// to a dearer first choice covers a call that has none of its own.
func (u Judge[T]) GuardsCover(now *wire.CallTerms, granted int64) bool {
	guards := u.Resumed().TermsFor("")
	inSlot := slices.ContainsFunc(guards, func(then *wire.CallTerms) bool { return competes(then, now) })
	hasOwn := slices.ContainsFunc(guards, func(then *wire.CallTerms) bool {
		return competes(then, now) && then.Provider == now.Provider && then.Amount != nil && *then.Amount == granted
	})
	return !hasOwn && slices.ContainsFunc(guards, func(then *wire.CallTerms) bool {
		return (!inSlot || competes(then, now)) && requests.SameCurrency(then.Money.GetCurrency(), now.Money.GetCurrency()) && sizeOf(now) <= sizeOf(then)
	})
}
