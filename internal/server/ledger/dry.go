package ledger

import (
	"cmp"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/budgets"
)

// A dryRun is what a claim is to be judged as if it had happened first. It is empty for a real claim.
type dryRun struct {
	cancelled []*claim
	amended   []*claim       // Those of cancelled that only give up their slots to amendments.
	beside    []plannedClaim // With distinct slots.
	kept      []*claim
	// The inherited effects that claims beside it meet without accounting for them, and those that put the attempt at odds.
	stillOwed, atOdds []*claim
	refusedOver       []*claim // What was in the way of a turn's earlier calls. Their refusals already stop the turn.
}

type plannedClaim struct {
	slot
	budget   string
	amount   int64
	currency string
	books    bool // It is a booking of a turn, which will have been made by then.
}

// planDryRun fills v.dry, or else returns the ruling on a token that cannot be cancelled.
func (t rulebook) planDryRun(r *v1.DryRun, v *claimVerdict) claimRuling {
	for _, token := range r.Cancelled {
		switch c := t.findClaimByText(token); {
		case c == nil:
			v.unknownToken = token
			return claimCancelsUnknown
		case t.cannotCancel(v.step, c):
			v.others = []*claim{c}
			return claimCancelsKept
		case !v.dry.cancels(c):
			v.dry.cancelled = append(v.dry.cancelled, c)
		}
	}
	for _, planned := range r.Beside {
		if s := slotOf(planned.Intent); s != v.slot && !v.dry.claims(s) {
			v.dry.beside = append(v.dry.beside, plannedClaim{s, planned.Budget, planned.Amount, "", false})
		}
	}
	return claimGranted
}

func (t rulebook) cannotCancel(s *step, c *claim) bool {
	return c.state.holds() && (c.state == duplicate || t.kept(c)) && !t.mayCancelAgain(s, c)
}

// currencyOf is the one that a budget would have from the claims beside it, if it has none yet.
func (d *dryRun) currencyOf(b *budgets.Account) string {
	currency := b.Currency
	for _, p := range d.beside {
		if p.budget == b.Name {
			currency = cmp.Or(currency, p.currency)
		}
	}
	return currency
}

func (d *dryRun) cancels(c *claim) bool {
	return hasClaim(d.cancelled, c)
}

// removes reports whether an effect would be gone for the claims that need it.
func (d *dryRun) removes(c *claim) bool { return d.cancels(c) && !hasClaim(d.amended, c) }

func (d *dryRun) keeps(c *claim) bool { return hasClaim(d.kept, c) }

// cancelsNeedOf reports whether an effect would be unfounded.
func (d *dryRun) cancelsNeedOf(t rulebook, c *claim) bool {
	return len(d.cancelled) > 0 && slices.ContainsFunc(t.standingNeeds(c), d.cancels)
}

// changesNeedOf reports whether the dry run takes away or adds to what an effect needs.
func (d *dryRun) changesNeedOf(t rulebook, c *claim) bool {
	return d.cancelsNeedOf(t, c) || slices.ContainsFunc(t.graph.at(c.at).wants, func(wanted slot) bool { return d.overlaps(&wanted) })
}

func (d *dryRun) claims(s slot) bool {
	return slices.ContainsFunc(d.beside, func(p plannedClaim) bool { return p.slot == s })
}

func (d *dryRun) overlaps(s *slot) bool {
	return slices.ContainsFunc(d.beside, func(p plannedClaim) bool { return p.overlaps(s) })
}

// accountsFor reports whether an inherited effect would be cancelled, kept, or claimed exactly.
func (d *dryRun) accountsFor(c *claim) bool {
	return d.cancels(c) || d.keeps(c) || d.claims(c.heldSlot()) && !hasClaim(d.stillOwed, c)
}

// resolves counts the unresolved claims that would be gone: all, and those that concern a step.
func (d *dryRun) resolves(s *step) (all, own int) {
	for _, c := range d.cancelled {
		if c.state.unresolved() {
			all++
			own += count(c.step == s) + count(c.canceller == s) // As track counts it.
		}
	}
	return all, own
}

// budgetChange is what the dry run would add to a budget, which may be less than nothing.
func (t rulebook) budgetChange(d *dryRun, budget string) (change budgets.Sum) {
	for _, c := range d.cancelled {
		if c.budget == budget && c.state.holds() {
			change.Add(budgets.SumOf(-t.heldInBudget(c)))
		}
	}
	for _, p := range d.beside {
		if p.budget == budget && !slices.ContainsFunc(t.effectsFilling(&p.slot), func(c *claim) bool { return !d.cancels(c) }) {
			change.Add(budgets.SumOf(p.amount))
		}
	}
	return change
}

// heldInBudget is what a claim that holds its slot counts for. An amendment that is not committed reserves only its increase.
func (t *taskState) heldInBudget(c *claim) int64 {
	if c.commitSeq != 0 {
		return c.amount
	}
	return max(c.amount-t.graph.at(c.at).credit, 0)
}
