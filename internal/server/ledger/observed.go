package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/wire"
)

// An observe-only worker has no attempt, and is refused nothing. Its call is judged by the rules of slots and money alone: before
// it is made, to tell its tool what to send, and afterwards, to store it with the terms that a grant would have had.

// judgeObserved changes nothing. v.stated and v.atGrant are set whenever the call can be priced, whatever the ruling.
func (t rulebook) judgeObserved(r *v1.ClaimRequest) (v claimVerdict) {
	v.step, v.slot, v.needs = &step{}, slotOf(r.Intent), t.observedNeeds(r.Needs)
	if requests.FollowsUp(r) {
		v.ruling = t.ruleOnObservedPart(r, &v)
	} else {
		v.ruling = t.ruleOnObservedSale(r, &v)
	}
	return v
}

// observedNeeds is nil if a need names nothing, or a call whose end is unknown. Unlike a claim's, they need not be final.
func (t rulebook) observedNeeds(needs []*v1.Need) (bases []*claim) {
	for _, need := range needs {
		var named []*claim
		if need.Intent != nil {
			named = slices.DeleteFunc(t.firstHolders(new(slotOf(need.Intent)), limits.MaxNeeds+1), func(c *claim) bool { return c.flags.has(flagWrittenOff) })
		} else if c := t.findClaimByText(need.Token); c != nil {
			named = []*claim{t.unchangedHeir(c)}
		}
		bases = append(bases, named...)
		if len(named) == 0 || len(bases) > limits.MaxNeeds || slices.ContainsFunc(named, func(c *claim) bool { return c.state != committed }) {
			return nil
		}
	}
	return oldestOf(bases, limits.MaxNeeds)
}

func (t rulebook) ruleOnObservedSale(r *v1.ClaimRequest, v *claimVerdict) claimRuling {
	ruling := claimGranted
	v.stated, v.atGrant = t.termsOfImport(&v1.ImportRequest{Terms: r.Terms, Budget: r.Budget}, nil, r.Amount)
	if r.Terms.GetPurpose() != unstated {
		v.stated.net = r.Terms.Net
		if t.priceSale(r, v) != claimGranted {
			ruling = claimMisstated
		}
	}
	if v.others = t.holders(&v.slot); len(v.others) > 0 {
		ruling = claimOverlaps
	}
	for _, held := range v.others {
		for _, part := range t.partsOf(held) {
			switch {
			case part.heldSlot() != v.slot:
			case t.sameCall(part, r) && (held.state != committed || !held.unfounded()):
				v.repeated = part
				return claimExists
			default:
				ruling = claimDiffers
			}
		}
	}
	return ruling
}

// ruleOnObservedPart leaves v.base nil if the sale is not on record.
func (t rulebook) ruleOnObservedPart(r *v1.ClaimRequest, v *claimVerdict) claimRuling {
	sale, ruling := t.saleOf(r, v)
	if ruling == claimBaseUnsettled {
		sale = t.heir(t.firstPart(v.others[0]))
	}
	if v.others = nil; sale == nil || sale.provider != r.Provider {
		return claimUnmet
	}
	if next := t.openSuccessor(sale); next != nil {
		if v.others = []*claim{next}; next.state == found && t.graph.amendedBy(next.at) != 0 {
			sale = next
		}
	}
	if r.Terms.Purpose != purposeAdd || r.Terms.Of == "" {
		v.slot = sale.heldSlot()
	}
	balance, held := t.balanceOf(sale), sale.heldSlot()
	v.base, v.follows = sale, &v1.Follows{Token: sale.tokenText(), How: v1.Succession_SUCCESSION_AMEND}
	v.stated, v.atGrant = balance.followUp(r.Terms, r.Amount)
	isRival := func(c *claim) bool { return t.graph.original(c.at) != t.graph.original(sale.at) }
	switch made, _ := t.madeWithKey(sale, r.Terms, v.step); {
	case made != nil && made.wasAskedFor(r):
		v.repeated = made
		return claimExists
	case made != nil:
		return claimDiffers
	case sale.state == compensated && r.Terms.Purpose == purposeRelease && t.onlyHeld(sale):
		return claimExists
	case len(v.others) > 0 || sale.state != committed:
		return claimBaseUnsettled
	case balance.whyNot(r.Terms, r.Amount) != "", t.graph.amendments(sale.at) >= limits.MaxAmendments,
		v.slot.kind != held.kind, !v.slot.includes(&held) && !r.Terms.ReleasesRest, v.slot != held && slices.ContainsFunc(t.holders(&v.slot), isRival):
		return claimBaseUnfit
	case balance.takesOffRefunds(sale, r.Terms):
		return t.ruleOnRefundsOfHold(sale, v)
	}
	return claimGranted
}

// preview answers what an observer asks before a call.
func (t rulebook) preview(asked *v1.ClaimRequest) *v1.ClaimResponse {
	r := t.respelled(&wire.Command{Kind: &wire.Command_Op{Op: wire.OpOf(asked)}}).GetOp().GetClaim()
	v := t.judgeObserved(r)
	answer := &v1.ClaimResponse{Granted: true, Needs: t.showList(v.needs, limits.MaxListedClaims, limits.MaxListedPayloadBytes)}
	answer.Claim = &v1.Claim{State: v1.ClaimState(claimed), Provider: r.Provider, Amount: r.Amount}
	if !requests.FollowsUp(r) {
		answer.Differs, answer.Refunded = v.ruling == claimDiffers || v.ruling == claimOverlaps, t.refundedFor(r, &v)
		answer.Claim.Refunded = answer.Refunded
	}
	if v.stated == nil {
		return answer
	}
	if v.repeated != nil && v.repeated.purpose() != unstated && v.repeated.wasAskedFor(r) { // Its provider may know it by a key of the worker's.
		var granted fact
		t.readKind(v.repeated.at, factGranted, &granted)
		v.atGrant = granted.status
	}
	part := t.showPart(&claim{terms: terms{stated: v.stated}, status: v.atGrant})
	answer.Claim.Amount, answer.Claim.Part, part.Sale = v.atGrant.amount, part, ""
	if v.base != nil {
		sale := t.show(v.base)
		answer.Claim.Amended = append(slices.Clip(sale.Amended), &v1.Amended{Token: sale.Token, Request: sale.Request, Receipt: sale.Receipt, Amount: sale.Amount, Part: sale.Part})
		answer.Claim.Refunded, part.Sale = sale.Refunded, t.firstPart(v.base).tokenText()
	}
	return answer
}
