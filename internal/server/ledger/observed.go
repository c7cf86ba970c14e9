package ledger

import (
	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/budgets"
)

// verdictOnObserved says what protection would have done with a call that an observe-only worker has made.
// It changes nothing. own is the call's record if an earlier copy of its import has landed, and otherwise nil.
func (t rulebook) verdictOnObserved(r *v1.ImportRequest, wanted slot, own *claim) string {
	if s := t.findStep(r.Step); s != nil && s.done() && (own == nil || own.stepName != s.name) {
		return "finished"
	}
	if own != nil {
		return t.verdictOnBudget(r, own.amount)
	}
	holders := t.holders(&wanted)
	if len(holders) == 0 {
		return t.verdictOnBudget(r, 0)
	}
	verdict := "conflict"
	for _, c := range holders {
		if c.heldSlot() != wanted {
			continue
		}
		verdict = "differs"
		// An observed call may be on record with only what it was charged.
		for _, amount := range []int64{r.GetClaimedAmount(), r.Amount} {
			call := &v1.ClaimRequest{Provider: r.Provider, Request: r.Request, Amount: amount, Tool: r.Tool, OtherVariants: r.OtherVariants, Decimals: r.Decimals}
			if !t.differs(c, call) {
				return "repeat"
			}
		}
	}
	return verdict
}

// verdictOnBudget leaves out the amount that the call itself has already spent.
func (t rulebook) verdictOnBudget(r *v1.ImportRequest, spent int64) string {
	switch b := t.budgets.Find(r.Budget); {
	case r.Budget == "":
	case b == nil:
		return "unknown_budget"
	case !b.Allows(r.GetClaimedAmount(), budgets.SumOf(-spent)):
		return "over_budget"
	}
	return "granted"
}
