package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
)

// A loop mails Ann, is declined Bob, and mails Cat. Its retry comes to Bob while Cat's mail is owed. A step that was declined
// seat 12A and took 14C looks just the same, and must not get both seats. So the caller states a loop. See journal/loops.md.

// owedRivals returns the owed effects for which a claim may be another choice. In a loop, only those of its own subject are.
func (t rulebook) owedRivals(r *v1.ClaimRequest, v *claimVerdict) []*claim {
	owed := t.owedClaims(v.step, v.slot.kind, &v.dry)
	if len(owed) == 0 {
		return nil
	}
	owed = t.withoutLeftOut(v.step, owed)
	if v.passesOwed = len(owed) == 0 || r.InLoop; len(owed) == 0 || !r.InLoop {
		return owed
	}
	anySpan := slotOf(&v1.Intent{Kind: v.slot.kind, Subject: v.slot.subject})
	rivals := slices.DeleteFunc(t.firstHolders(&anySpan, limits.MaxNeeds), func(c *claim) bool { return !t.owes(v.step, c) || v.dry.accountsFor(c) })
	rivals = t.withoutLeftOut(v.step, rivals)
	return rivals[:min(len(rivals), limits.MaxRefusalClaims)]
}

// adviceOnLoops is empty unless in_loop would lift a claim's DRIFT.
func (t rulebook) adviceOnLoops(r *v1.ClaimRequest, v *claimVerdict) string {
	holdsUpLoop := func(c *claim) bool {
		held := c.heldSlot()
		return held.kind != v.slot.kind || held.subject == "" || held.subject == v.slot.subject || t.owesImport(v.step, c.at)
	}
	if r.GetInLoop() || v.slot.subject == "" || slices.ContainsFunc(v.others, holdsUpLoop) {
		return ""
	}
	return "; if this call is one of a loop, in which each subject is wanted for itself, state in_loop"
}
