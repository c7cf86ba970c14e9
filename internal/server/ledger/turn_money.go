package ledger

import (
	"cmp"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/naming"
	"intentledger/internal/server/ledger/requests"
)

// A turn's follow-ups add up. Of a charge of 300 a turn may refund 80 or 250, but if it asks for both, neither is sent.

// A plannedSale is a sale as the calls of a turn so far would leave it.
type plannedSale struct {
	slot
	balance
	standing *claim    // Its last part before the turn, or nil if the turn opens it.
	calls    []*stated // The turn's.
	founder  *turnCall // The last of them that states needs, or nil.
	peak     int64     // The most that it comes to.
	unpriced bool      // One of them has no amount yet, so the later ones are judged only when they are made.
}

func (p *plannedSale) released() bool { return p.isHold && !p.captured && p.held == 0 && !p.unpriced }

// plannedSaleOf returns the planned sale that a follow-up means, or nil.
func (u *turn) plannedSaleOf(r *v1.ClaimRequest) *plannedSale {
	named, wanted := u.findClaimByText(r.Terms.Of), slotOf(r.Intent)
	for _, p := range slices.Backward(u.sales) {
		if r.Terms.Of == "" && p.slot == wanted || named != nil && p.standing != nil && u.heir(named).at == p.standing.at {
			return p
		}
	}
	return nil
}

// judgeAfterPlanned is for a follow-up of a sale that an earlier call opens or changes.
func (u *turn) judgeAfterPlanned(r *v1.ClaimRequest, v *claimVerdict) claimRuling {
	p := u.plannedSaleOf(r)
	if p == nil {
		return claimGranted
	}
	capturesNothing := r.Terms.Purpose == purposeCapture && p.held == 0
	if p.unpriced = p.unpriced || v.unpriced && !capturesNothing; p.unpriced {
		return claimGranted
	}
	var first *stated // The call that has the key already.
	if i := slices.IndexFunc(p.calls, func(call *stated) bool {
		return call.purpose == r.Terms.Purpose && naming.SameKey(call.key, r.Terms.Key)
	}); i >= 0 {
		first = p.calls[i]
	} else if part := u.partOnRecord(p, r.Terms); part != nil && !part.failed() {
		first = part.stated
	}
	var takesOver *stated
	if first == nil && !capturesNothing {
		var ruling claimRuling
		if takesOver, ruling = u.planWaivedRefunds(p, r, v); ruling != claimGranted {
			return ruling
		}
	}
	switch why := p.whyNot(r.Terms, r.Amount); {
	case first != nil && first.asked != r.Amount && !v.unpriced:
		return v.keyIsTaken(nil, first, r)
	case first != nil, p.released() && r.Terms.Purpose == purposeRelease:
	case p.released(), capturesNothing && v.unpriced:
		return v.misstated(v1.Reason_REASON_UNMET, nil, "after the turn's earlier calls, nothing is held")
	case why != "":
		return v.misstated(v1.Reason_REASON_CONFLICT, nil, "after the turn's earlier calls, %s", why)
	default:
		call, atGrant := p.followUp(r.Terms, r.Amount)
		if takesOver != nil {
			call.refundsFrom, call.alsoFrom = takesOver.refundsFrom, takesOver.alsoFrom
		}
		if call.purpose == purposeCapture && u.ruleOnLowering(r, atGrant.details().own, v) != claimGranted {
			return claimMisstated
		}
		p.add(call, atGrant)
	}
	return claimGranted
}

// judgeBookedPrices is ruleOnPrices for a call that needs what earlier ones book.
func (u *turn) judgeBookedPrices(c *turnCall) claimRuling {
	if len(c.request.Needs) == len(c.Claim.Needs) {
		return claimGranted
	}
	prices := u.pricesOf(slices.DeleteFunc(u.standingFor(c.Claim.Needs), u.dry.cancels))
	for _, other := range u.planned {
		if v := &other.verdict; v.ruling == claimGranted && slices.ContainsFunc(c.Claim.Needs, other.meets) {
			prices = append(prices, price{u.totalLeftBy(other) != 0, v.stated == nil || v.stated.currency == ""})
		}
	}
	return u.ruleOnPrices(c.Claim, prices, &c.verdict)
}

// planWaivedRefunds is refundsForCapture for a planned sale, whose balance it adds them to.
func (u *turn) planWaivedRefunds(p *plannedSale, r *v1.ClaimRequest, v *claimVerdict) (*stated, claimRuling) {
	if r.Terms.Purpose != purposeCapture || len(r.Needs) == 0 {
		return nil, claimGranted
	}
	bookings := slices.DeleteFunc(u.standingFor(r.Needs), u.dry.removes)
	waived := slices.DeleteFunc(u.waivedFor(bookings, &p.slot, p.standing), func(gone *claim) bool {
		return slices.ContainsFunc(p.calls, func(call *stated) bool { return slices.Contains(call.refundSources(), gone.at) })
	})
	if len(waived) == 0 {
		return nil, claimGranted
	}
	takesOver := &stated{currency: cmp.Or(p.currency, r.Terms.Currency), refundsFrom: waived[0].at, alsoFrom: u.mergedWith(waived[0], nil, waived)}
	own := claimVerdict{step: v.step, stated: takesOver}
	if ruling := u.ruleOnCarriedRefunds(r, &own); ruling != claimGranted {
		v.others, v.misstatement = own.others, own.misstatement
		return nil, ruling
	}
	p.refundsLeft = plus(p.refundsLeft, u.refundsCarriedBy(takesOver))
	return takesOver, claimGranted
}

func (u *turn) partOnRecord(p *plannedSale, terms *v1.Terms) *claim {
	if p.standing != nil {
		part, _ := u.madeWithKey(p.standing, terms, u.step)
		return part
	}
	for _, at := range p.calls[0].refundSources() {
		if part := u.partWithKey(u.claimAt(at), terms); part != nil && terms.Purpose == purposeRefund {
			return part
		}
	}
	return nil
}

func (p *plannedSale) add(call *stated, atGrant status) {
	p.calls, p.saleTotals = append(p.calls, call), atGrant.sums()
	p.peak = max(p.peak, p.amount())
	if call.purpose == purposeCapture {
		p.noteCapture(call, atGrant.details().own)
	}
}

// planSale follows the first call of the turn that would be granted for a sale.
func (u *turn) planSale(c *turnCall) {
	v := &c.verdict
	if v.stated == nil || v.stated.purpose == unstated {
		return
	}
	p := &plannedSale{slot: v.slot, unpriced: v.unpriced, balance: balance{currency: v.stated.currency, isHold: v.stated.purpose == purposeHold}}
	if requests.IsFollowUp(v.stated.purpose) {
		p.standing, p.balance = v.base, u.balanceOf(v.base)
	} else {
		p.unpriced = p.unpriced || v.stated.asked == 0 // Its provider may name the price.
		p.refundsLeft = u.refundsCarriedBy(v.stated)
	}
	p.add(v.stated, v.atGrant)
	p.adopt(c)
	u.sales = append(u.sales, p)
}

// adopt notes the call that has made the sale's last part.
func (p *plannedSale) adopt(c *turnCall) {
	c.sale, c.paidAfter = p, p.paid
	if len(c.Claim.Needs) > 0 {
		p.founder = c
	}
}

// onlyFollowedUp returns the planned sale of a payment whose money the turn has only moved along, or nil.
// Such calls keep no later one from replacing or cancelling it.
func (u *turn) onlyFollowedUp(is func(*claim) bool) *plannedSale {
	for _, p := range u.sales {
		adds := slices.ContainsFunc(p.calls, func(call *stated) bool { return call.purpose == purposeAdd })
		if p.standing != nil && is(p.standing) && hasClaim(u.dry.amended, p.standing) && u.isPayment(p.standing) && !adds {
			return p
		}
	}
	return nil
}

// forgetFollowUps takes them out of a dry run. The sale then stands as it did, or has gone.
func (d *dryRun) forgetFollowUps(p *plannedSale, gone bool) {
	isIt := func(c *claim) bool { return c.at == p.standing.at }
	d.amended = slices.DeleteFunc(slices.Clone(d.amended), isIt)
	d.beside = slices.DeleteFunc(slices.Clone(d.beside), func(other plannedClaim) bool { return other.slot == p.slot })
	if !gone {
		d.cancelled = slices.DeleteFunc(slices.Clone(d.cancelled), isIt)
	}
}

// followsUpNew reports whether a call follows up a sale that only another call of the turn can open.
func (u *turn) followsUpNew(c, other *turnCall) bool {
	if !requests.FollowsUp(c.Claim) || c.Claim.Terms.Of != "" || requests.FollowsUp(other.Claim) || !other.meets(&v1.Need{Intent: c.Claim.Intent}) {
		return false
	}
	wanted := slotOf(c.Claim.Intent)
	if u.changeLog != nil { // It may mean a sale that has gone, as a retry's repeat does.
		if changes := u.changesAround(&wanted, 0); len(changes[0])+len(changes[1]) > 0 {
			return false
		}
	}
	return len(u.holders(&wanted)) == 0
}

// totalLeftBy is what a planned call's effect comes to after the whole turn. A sale counts once, at its first call.
func (u *turn) totalLeftBy(c *turnCall) int64 {
	for _, p := range u.sales {
		if p.calls[0] == c.verdict.stated {
			return plus(max(p.paid, 0), p.held)
		}
	}
	if requests.FollowsUp(c.request) {
		return 0
	}
	return c.verdict.asJudged(c.request).Amount
}

// atLikelyPrice returns a call's request as limits judge it. A new claim that will be priced from its needs is taken to cost their total, with
// those that the turn books. It refuses the call if that does not fit its budget.
func (u *turn) atLikelyPrice(c *turnCall) *v1.ClaimRequest {
	v := &c.verdict
	r := v.asJudged(c.request)
	if !v.unpriced || v.ruling != claimGranted || v.plannedTwice || r.Amount != 0 || requests.FollowsUp(r) || requests.Amends(r) {
		return r
	}
	var price int64
	currency := v.currencyForAccounts(r)
	for _, need := range u.standingFor(c.Claim.Needs) {
		if !u.dry.cancels(need) && requests.SameCurrency(need.currency(), currency) {
			price = plus(price, need.amount)
		}
	}
	booksNeed := false
	for _, other := range u.planned {
		isNew := other != c && other.verdict.ruling != claimExists
		if isNew && slices.ContainsFunc(c.Claim.Needs, other.meets) && requests.SameCurrency(other.request.Terms.GetCurrency(), currency) {
			booksNeed, price = true, plus(price, u.totalLeftBy(other))
		}
	}
	if !booksNeed { // Its own refusal, at its real price, leaves nothing unpaid that was not so before.
		return r
	}
	r = r.CloneVT()
	if r.Amount = plus(price, -u.refundsCarriedBy(v.stated)); r.Budget != "" {
		if v.ruling = u.ruleOnBudget(r, v); v.ruling != claimGranted {
			v.request = r
		}
	}
	return r
}
