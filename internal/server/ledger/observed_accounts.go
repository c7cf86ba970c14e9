package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// stakesOfObserved asks a call's accounts what a claim would have asked, and adds their answer to the verdict. The call counts whatever
// they say, except at a limit that is not set or has another currency. Accounts give one no at a time, so each no weakens or drops its
// ask, and the rest are asked again. What has become of the asks by the last answer shows which were refused.
func (x *call) stakesOfObserved(r *v1.ClaimRequest, v *claimVerdict) (list stakes, waits bool) {
	if v.ruling == claimUnmet {
		return nil, false
	}
	s := staking{limits: r.Accounts, exclusive: r.Exclusive, slot: v.slot, unixMs: x.unixMs, amended: v.base}
	lowers := v.base != nil && v.atGrant.amount <= v.base.amount
	if unmatched := x.addRequired(&s, r.Provider); lowers {
		s.limits = v.base.stakes().limits()
	} else if unmatched != "" || s.exclusive && s.slot.subject == "" {
		x.addToVerdict("conflict")
	}
	s.exclusive = s.exclusive && s.slot.subject != ""
	wanted, heard := x.asksFor(&s, v.base, s.stakes(), v.atGrant.amount, v.currencyForAccounts(r)), x.env.Accounts.Answer
	switch {
	case len(wanted) == 0:
		return s.stakes(), false
	case x.env.Held: // A held partition can ask nobody.
		x.addToVerdict("unjudged")
		return s.stakes(), false
	case heard == nil:
		x.asks = wanted
		return nil, true
	}
	left, answered := withoutRefused(heard)
	if answered && heard.No != nil && len(left) > 0 {
		x.asks = left
		return nil, true
	}
	for _, ask := range wanted {
		atAccount := func(other Ask) bool { return other.Account == ask.Account }
		if !slices.ContainsFunc(left, atAccount) {
			x.addToVerdict("conflict")
			if v.base == nil || !slices.Contains(v.base.stakes().limits(), ask.Account) {
				s.limits = slices.DeleteFunc(slices.Clone(s.limits), func(name string) bool { return name == ask.Account })
			}
		} else if ask.Amount > 0 && !slices.ContainsFunc(left, func(other Ask) bool { return atAccount(other) && other.Amount > 0 }) {
			x.addToVerdict("over_budget")
		}
	}
	if !answered {
		x.addToVerdict("unjudged")
	}
	return s.stakes(), false
}

// withoutRefused returns the asks that are still to be put. One that does not fit goes on as an ask for nothing.
func withoutRefused(heard *AccountAnswer) (left []Ask, answered bool) {
	left = slices.Clone(heard.Asks)
	switch i := int(heard.No.GetAsk()); heard.No.GetBecause() {
	case wire.NoBecause_NO_BECAUSE_FULL, wire.NoBecause_NO_BECAUSE_CONTESTED:
		answered, left[i].Amount = left[i].Amount != 0, 0
		return left, answered
	case wire.NoBecause_NO_BECAUSE_TAKEN, wire.NoBecause_NO_BECAUSE_CURRENCY, wire.NoBecause_NO_BECAUSE_UNKNOWN:
		return slices.Delete(left, i, i+1), true
	}
	return left, heard.No == nil
}

// addToVerdict keeps the first refusal.
func (x *call) addToVerdict(verdict string) {
	if x.verdict == "granted" {
		x.verdict = verdict
	}
}
