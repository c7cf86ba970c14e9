package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/requests"
)

// A sale needs what all of its parts need. One capture is for Ann's room of 300, and the next for Bob's of 200. The sale's last
// part then needs both rooms, so the sale is unfounded if Ann's goes.

// startsNeedsAnew reports whether the needs that an amendment names are all that its sale has. A new total is for all that it
// names, and before a hold's first capture nothing has been paid for.
func (t rulebook) startsNeedsAnew(c, base *claim) bool {
	return !requests.IsFollowUp(c.purpose()) || c.purpose() == purposeCapture && t.onlyHeld(base)
}

// paysForMore reports whether the sale of a follow-up that has just been granted also pays for other effects than the named ones.
// The loss of one must then not cancel the payment of all.
func (t rulebook) paysForMore(c *claim, named []*claim) bool {
	if len(named) == 0 || !requests.IsFollowUp(c.purpose()) || c.givesBack() || !t.isPayment(c) {
		return false
	}
	base := t.baseOf(c)
	isOther := func(need *claim) bool { return !hasClaim(named, need) }
	return slices.ContainsFunc(t.standingNeeds(c), isOther) || base.totals().paid > 0 && !t.hasNeeds(base)
}

// joinNeeds gives a follow-up its sale's wants beside its own, and returns its bases. named are the effects that its own needs name.
func (x *call) joinNeeds(c, base *claim, needs []*v1.Need, named []*claim) []*claim {
	had := x.graph.at(base.at).wants
	x.noteWantedSlots(c, withWantsOf(had, needs))
	outgrowing := slices.DeleteFunc(slices.Clone(named), func(effect *claim) bool {
		return x.hasBase(base.at, effect) || !slices.ContainsFunc(had, func(wanted slot) bool { return effect.overlaps(&wanted) })
	})
	if len(outgrowing) > 0 {
		paid := x.paidAmong(c, base, outgrowing, len(outgrowing) == len(named))
		named = slices.DeleteFunc(slices.Clone(named), func(effect *claim) bool { return hasClaim(outgrowing, effect) && !hasClaim(paid, effect) })
	}
	return oldestOf(append(x.standingNeeds(base), named...), noLimit)
}

func withWantsOf(wants []slot, needs []*v1.Need) []slot {
	wants = slices.Clip(wants)
	for _, need := range needs {
		if need.Intent != nil && !slices.Contains(wants, slotOf(need.Intent)) {
			wants = append(wants, slotOf(need.Intent))
		}
	}
	return wants
}

// paidAmong returns those of the bookings that have outgrown a sale which a follow-up pays for. That is all, if it names only those.
// If it names all lodging, an add of 180 may be for a new room of 200 at a discount, but a tip of 7 is not. Its step's own rooms come first.
func (t rulebook) paidAmong(c, base *claim, added []*claim, namesOnlyThose bool) []*claim {
	switch {
	case !t.isPayment(base), totalOf(added) == 0:
		return added
	case c.givesBack() || c.details().own < 0:
		return nil
	case namesOnlyThose || !requests.SameCurrency(added[0].currency(), c.currency()):
		return added
	}
	then := t.lastFitOf(base)
	priceThen, paidThen := t.priceAt(then, then.needs), then.part.totals().paid
	covered := float64(max(t.paidSince(then, c, base)-(totalOf(t.standingNeeds(base))-priceThen), c.stated.asked))
	if 0 < paidThen && paidThen < priceThen { // The sale is a deposit.
		covered *= float64(priceThen) / float64(paidThen)
	}
	own := slices.DeleteFunc(slices.Clone(added), func(booking *claim) bool { return booking.stepName != c.stepName })
	switch {
	case covered > float64(totalOf(added)+totalOf(own))/2 || len(own) == len(added) && covered > float64(totalOf(own))/2:
		return added
	case covered > float64(totalOf(own))/2:
		return own
	}
	return nil
}

// givesBack reports whether a part is a refund or a release, and so pays for nothing.
func (c *claim) givesBack() bool {
	return c.purpose() == purposeRefund || c.purpose() == purposeRelease
}

// forgetEmptyWants is for a follow-up that fits the needs which it names. Its sale is no longer for the nights that were given up.
func (x *call) forgetEmptyWants(c *claim, needs []*v1.Need) {
	isEmpty := func(wanted slot) bool { return len(x.firstHolders(&wanted, 1)) == 0 }
	x.noteWantedSlots(c, withWantsOf(slices.DeleteFunc(slices.Clone(x.graph.at(c.at).wants), isEmpty), needs))
}

// ruleOnNeedsOfSale keeps a sale within the needs that one claim may have.
func (t rulebook) ruleOnNeedsOfSale(r *v1.ClaimRequest, v *claimVerdict) claimRuling {
	n := t.graph.at(v.base.at)
	bases := len(n.needs)
	for _, effect := range v.needs {
		bases += count(!t.hasBase(v.base.at, effect))
	}
	if max(bases, len(withWantsOf(n.wants, r.Needs))) <= limits.MaxNeeds {
		return claimGranted
	}
	return v.misstated(v1.Reason_REASON_CONFLICT, []*claim{v.base}, "the sale would need over %d effects; pay for these with a charge of their own", limits.MaxNeeds)
}

// needsOfCall returns what a granted call is shown as its needs. A follow-up that names its own is not shown the rest of its sale's.
func (t rulebook) needsOfCall(c *claim, r *v1.ClaimRequest) []*claim {
	if !requests.FollowsUp(r) || len(r.Needs) == 0 {
		return t.confirmedNeeds(c)
	}
	if named, unmet := t.findNeeds(r.Needs, nil); unmet == nil {
		return slices.DeleteFunc(named, func(effect *claim) bool {
			return effect.at == t.graph.amendedBy(c.at) || t.graph.original(effect.at) >= c.at
		})
	}
	return slices.DeleteFunc(t.confirmedNeeds(c), func(effect *claim) bool { // One has changed between the grant and its repeat.
		return !slices.ContainsFunc(r.Needs, func(need *v1.Need) bool {
			if need.Intent != nil {
				return effect.overlaps(new(slotOf(need.Intent)))
			}
			named := t.findClaimByText(need.Token)
			return named != nil && t.graph.original(named.at) == t.graph.original(effect.at)
		})
	})
}
