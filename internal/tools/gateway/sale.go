package gateway

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
)

// A follow-up, such as a refund, names its sale either by of, or by the subject of the sale's slot.

// findSale aims a follow-up at the sale that its request names.
func (c *call) findSale(ctx context.Context, values rules.Scope) error {
	named, err := c.claims(ctx, c.step.Task, func(claim *client.Claim) bool {
		if !isSale(claim) && !rules.AddsToSale(claim) || !c.route.mayFollowUp(claim) || !c.route.names(claim, values) {
			return false
		}
		sale := storedRequest(claim)
		return sale == nil || c.route.api.hasStoredHeadersOf(sale, c.header)
	})
	if err != nil {
		return c.refusal(err)
	}
	sales := slices.DeleteFunc(slices.Clone(named), rules.AddsToSale)
	if len(sales) == 0 {
		sales = slices.CompactFunc(named, func(a, b *client.Claim) bool { return a.Part.Sale == b.Part.Sale })
	}
	if len(sales) != 1 {
		return refuse(http.StatusConflict, "no_such_sale", "the request names %d of the sales that task %q has on record, and must name one. If a call's outcome is still unknown, repeat that call first.%s",
			len(sales), c.step.Task, c.route.api.sameHeaders())
	}
	sale := sales[0]
	c.effect.Of, c.effect.Intent, c.effect.Budget, c.effect.Provider = sale.Token, sale.Intent, cmp.Or(c.route.Budget, sale.Budget), sale.Provider
	if rules.AddsToSale(sale) {
		c.effect.Of = sale.Part.Sale
	}
	return nil
}

// mayFollowUp reports a call at the route's provider, or one with money at another of its API's.
func (r *route) mayFollowUp(claim *client.Claim) bool {
	return claim.Provider == r.Provider || claim.Part.GetStated() && r.mayHaveBeenAt(claim.Provider)
}

// isSale reports a call that was made, and that follows up no other.
func isSale(claim *client.Claim) bool {
	return (claim.CommitSeq > 0 || claim.State == v1.ClaimState_CLAIM_STATE_COMMITTED) && len(claim.Amended) == 0
}

func (r *route) names(sale *client.Claim, request rules.Scope) bool {
	values := rules.Scope{rules.FromToken: sale.Token, rules.FromResult: stored(sale.Receipt).Document()}
	for where, template := range r.sale {
		if wanted, err := template.Fill(values); err != nil || wanted != jsondoc.Scalar(request.Value(where.part())) {
			return false
		}
	}
	return true
}

// ofLatestSale takes the earlier follow-up of a request that names its sale by subject. If the slot has had a new sale since, as when a
// hold was released and made anew, the request may be a late retry or be for that sale. The agent must say, as after any change.
func (c *call) ofLatestSale(ctx context.Context, earlier *client.Claim) (*client.Claim, error) {
	later, err := c.claims(ctx, c.step.Task, func(claim *client.Claim) bool {
		return claim.Fence > earlier.Fence && claim.Intent.GetKind() == earlier.Intent.GetKind() && claim.Intent.GetSubject() == earlier.Intent.GetSubject() &&
			overlap(claim.Intent.GetSpan(), earlier.Intent.GetSpan())
	})
	sales := slices.DeleteFunc(slices.Clone(later), func(claim *client.Claim) bool {
		return !isSale(claim) || claim.Part.GetSale() == earlier.Part.GetSale()
	})
	if err != nil || len(sales) == 0 {
		return earlier, err
	}
	sale := sales[len(sales)-1].Token
	wasAsked := slices.ContainsFunc(later, func(claim *client.Claim) bool {
		return claim.Part.GetSale() == sale && claim.Part.GetPurpose() == c.effect.Purpose && claim.Part.GetKey() == earlier.Part.GetKey()
	})
	if !wasAsked && c.header.Get(despiteHeader) != sale {
		return nil, refuseUndone(sale)
	}
	c.effect.Of, c.step.Reopen = sale, nil
	c.step.Name = stepName(&c.effect, c.route.Purpose)
	return c.obtainDespiteChanges(ctx)
}

// overlap takes no span for all of time.
func overlap(a, b *client.Span) bool { return a == nil || b == nil || a.From < b.To && b.From < a.To }
