package ledger

import (
	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/advice"
	"intentledger/internal/server/wire"
)

// MayPass reports whether an account may yet say yes to the same ask, with no help from anybody.
func MayPass(no *wire.AccountNo) bool {
	switch no.GetBecause() {
	case wire.NoBecause_NO_BECAUSE_UNKNOWN, wire.NoBecause_NO_BECAUSE_CURRENCY, wire.NoBecause_NO_BECAUSE_FULL:
		return false
	}
	return no.GetHolderState() != v1.ClaimState_CLAIM_STATE_COMMITTED
}

// unanswered reports that the account has said neither yes nor no.
func (a *accountVerdict) unanswered() bool {
	because := a.no.GetBecause()
	return because == wire.NoBecause_NO_BECAUSE_UNSPECIFIED || because == wire.NoBecause_NO_BECAUSE_RECOUNTING
}

// reason is 0 if the account has not refused the claim itself, as when it is not set or has yet to answer.
func (a *accountVerdict) reason() v1.Reason {
	switch a.no.GetBecause() {
	case wire.NoBecause_NO_BECAUSE_FULL, wire.NoBecause_NO_BECAUSE_CONTESTED:
		return v1.Reason_REASON_OVER_BUDGET
	case wire.NoBecause_NO_BECAUSE_CURRENCY, wire.NoBecause_NO_BECAUSE_TAKEN:
		return v1.Reason_REASON_CONFLICT
	}
	return 0
}

// refuseAtAccount words claimStoppedByAccount.
func (x *call) refuseAtAccount(v *claimVerdict) *v1.Result {
	ask, no := v.accounts.refused, v.accounts.no
	switch {
	case !x.answer:
		return nil
	case no == nil: // A client hears this only if a hold cuts the asking short.
		return wire.Failed(&v1.Error{Code: uint32(connect.CodeUnavailable), Message: "its accounts have yet to answer; send it again"})
	}
	what := "account " + ask.Account
	if ask.IsSlot() {
		what = "the slot " + (&claim{terms: terms{slot: v.slot}}).what()
	}
	var result *v1.Result
	switch a := no.Account; no.Because {
	case wire.NoBecause_NO_BECAUSE_UNKNOWN:
		return x.errorf(connect.CodeNotFound, "%s is not set; an operator opens it with intentledger account set", what)
	case wire.NoBecause_NO_BECAUSE_CURRENCY:
		v.misstated(v1.Reason_REASON_CONFLICT, nil, "%s is in %s, and cannot count an amount in %s", what, a.Currency, ask.Currency)
		return x.refuseMisstated(v)
	case wire.NoBecause_NO_BECAUSE_FULL, wire.NoBecause_NO_BECAUSE_CONTESTED:
		result = x.refuse(v1.Reason_REASON_OVER_BUDGET, nil, "%d more does not fit in %s: %d of %d %s is used", ask.Amount, what, a.Used, a.Limit, a.Currency)
	case wire.NoBecause_NO_BECAUSE_TAKEN:
		result = x.refuse(v1.Reason_REASON_CONFLICT, nil, "%s overlaps one that the task %s holds", what, no.Holder.Task)
	case wire.NoBecause_NO_BECAUSE_RECOUNTING:
		return x.errorf(connect.CodeUnavailable, "%s is being counted again after a restore, which needs every partition; nothing was granted", what)
	default:
		return x.errorf(connect.CodeUnavailable, "the partition of %s did not answer; nothing was granted", what)
	}
	refusal := result.GetError().Refusal
	refusal.Account, refusal.Holder, refusal.HolderState, refusal.MayPass = no.Account, no.Holder, no.HolderState, MayPass(no)
	refusal.Advice = advice.AtAccount(refusal)
	return result
}
