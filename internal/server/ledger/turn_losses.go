package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/requests"
)

// A charge with cancel_on_loss goes once its room is cancelled or gets another price. The later calls of that turn do not find it.

// loses reports whether the calls so far would take an effect away from those that need it.
func (u *turn) loses(base *claim) bool { return u.dry.removes(base) || u.alters(base) }

// dropLostSales takes the sales that a call is about out of the dry run, if they would have gone with their needs.
// A call that would take such a sale's place anyway is judged as its successor.
func (u *turn) dropLostSales(r *v1.ClaimRequest, s *slot) (lost []*claim) {
	displaces := r.Follows != nil || r.IfDiffers == v1.IfDiffers_IF_DIFFERS_REPLACE || r.IfDiffers == v1.IfDiffers_IF_DIFFERS_SWAP ||
		r.IfDiffers == v1.IfDiffers_IF_DIFFERS_KEEP_OR_SWAP
	if len(u.dry.cancelled) == 0 || displaces && !requests.FollowsUp(r) && !requests.Amends(r) {
		return nil
	}
	for _, sale := range u.holders(s) {
		if !sale.stands() || u.kept(sale) || u.mayRestOnLaterNeeds(sale) || u.dry.removes(sale) {
			continue
		}
		p := firstThat(u.sales, func(p *plannedSale) bool { return p.standing != nil && p.standing.at == sale.at })
		if p != nil && u.goesWithNeeds(p) {
			u.dry.forgetFollowUps(p, true)
			lost = append(lost, sale)
		} else if !u.dry.cancels(sale) && u.goesWithNeeds(&plannedSale{standing: sale}) {
			u.dry.cancelled = append(u.dry.cancelled, sale)
			lost = append(lost, sale)
		}
	}
	return lost
}

func (v *claimVerdict) saleWouldBeLost(sales []*claim) claimRuling {
	return v.misstated(v1.Reason_REASON_UNMET, sales, "the sale would be cancelled by then, with the effect that it needs; make a new one")
}

// goesWithNeeds reports whether cancel_on_loss would have ended a sale by now.
func (u *turn) goesWithNeeds(p *plannedSale) bool {
	if p.founder == nil {
		return p.standing != nil && p.standing.flags.has(flagCancelOnLoss) && slices.ContainsFunc(u.standingNeeds(p.standing), u.loses)
	}
	r := p.founder.Claim
	if !r.CancelOnLoss || u.env.CannotCancel != nil && u.env.CannotCancel(u.key.Namespace, r.Provider) {
		return false
	}
	lostSince := func(base *claim) bool { return u.loses(base) && !p.founder.verdict.dry.cancels(base) }
	reprices := func(c *turnCall) bool {
		return c.verdict.ruling == claimGranted && requests.FollowsUp(c.Claim) && c.Claim.Amount != 0 && !asksForPayment(c.Claim) && slices.ContainsFunc(r.Needs, c.meets)
	}
	return slices.ContainsFunc(u.standingFor(r.Needs), lostSince) || slices.ContainsFunc(u.planned[slices.Index(u.planned, p.founder)+1:], reprices)
}

// standingFor returns the effects that met some needs before the turn.
func (u *turn) standingFor(needs []*v1.Need) (standing []*claim) {
	for _, need := range needs {
		named, _ := u.findNeeds([]*v1.Need{need}, nil)
		standing = append(standing, named...)
	}
	return oldestOf(standing, noLimit)
}
