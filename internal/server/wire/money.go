package wire

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// statesMoney reports whether a command has terms or currencies, which a leader below MoneyLevel would drop.
func (x *Command) statesMoney() bool {
	op := x.GetOp()
	hasTerms := func(r *v1.ClaimRequest) bool { return r.GetTerms() != nil }
	return hasTerms(op.GetClaim()) || slices.ContainsFunc(op.GetClaimAll().GetClaims(), hasTerms) ||
		slices.ContainsFunc(op.GetCheckTurn().GetCalls(), func(call *v1.TurnCall) bool { return hasTerms(call.GetClaim()) }) ||
		op.GetReport().GetTerms() != nil || len(op.GetSetTask().GetCurrencies()) > 0 || x.GetReview().GetImport().GetTerms() != nil
}
