package ledger

import (
	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/budgets"
	"intentledger/internal/server/wire"
)

// A new claim takes some things over from the effect whose place it will have. Otherwise a small
// refund would take a charge for no room off the list, and a new charge would undo the refund.

// recordNeeds follows a claim's grant, and the fact that says what it follows. bases are what its needs
// name. It returns the flags that the claim starts with, and the attempt to blame if it is unfounded.
func (x *call) recordNeeds(c *claim, needs []*v1.Need, bases []*claim) (inherited flags, blamed offset) {
	n := x.graph.at(c.at)
	if len(needs) == 0 && n.follows == 0 {
		return 0, 0
	}
	var base *claim
	if n.follows != 0 {
		base = x.claimAt(n.follows)
	}
	amends := n.how == relAmends
	if amends {
		inherited = base.flags & (flagCancelRefused | flagWrittenOff | flagContradicted)
	}
	if amends && len(needs) == 0 {
		bases, inherited = x.standingNeeds(base), inherited|base.flags&flagCancelOnLoss
		x.noteWantedSlots(c, x.graph.at(base.at).wants)
	} else {
		x.noteWants(c, needs)
	}
	for _, needed := range bases {
		if needed.at != n.follows { // An intent may match the very effect that it amends.
			x.relate(c.at, relNeeds, needed.at)
		}
	}
	if !x.notes() {
		return inherited, 0
	}
	if refunded := x.refundedBefore(c, base, amends); refunded > 0 {
		x.note(0, c.at, &wire.Note{Refunded: refunded})
	}
	if amends && len(needs) == 0 {
		inherited |= base.flags & (flagUnfounded | flagOutgrown)
		if base.blamed != 0 && x.stepNameOf(base.blamed) != c.stepName { // The step that amends has dealt with it, and may finish.
			blamed = base.blamed
		}
	}
	return inherited, blamed
}

// refundedBefore is a new claim's refunded. base may be nil.
func (t rulebook) refundedBefore(c, base *claim, amends bool) int64 {
	if base == nil {
		held := c.heldSlot()
		return t.refundedIn(&held)
	}
	n := t.graph.at(base.at)
	total := budgets.SumOf(n.refunded)
	// What is taken off an unfounded charge is the price of the booking that has gone, and no refund.
	if amends && len(n.needs) > 0 && !base.flags.has(flagUnfounded) {
		total.Add(budgets.SumOf(max(base.amount-c.amount, 0)))
	}
	return total.Shown()
}

// refundedFor is what a dry run shows, so that the claim can be priced: the refunds so far of the
// effect that it names, or that has its slot, or had it.
func (t rulebook) refundedFor(r *v1.ClaimRequest, s *slot) int64 {
	if t.graph == nil {
		return 0
	}
	if base := t.findClaimByText(r.Follows.GetToken()); base != nil {
		return t.graph.at(t.heir(base).at).refunded
	}
	if effects := t.effectsFilling(s); len(effects) > 0 {
		return t.graph.at(effects[0].at).refunded
	}
	return t.refundedIn(s)
}

// refundedSince is what the amendments of an AMENDED claim have given back.
func (t rulebook) refundedSince(c *claim) int64 {
	return t.graph.at(t.heir(c).at).refunded - t.graph.at(c.at).refunded
}

// refundedIn returns the refunds of an unpaid effect whose place a claim for a slot would take.
func (t rulebook) refundedIn(s *slot) (refunded int64) {
	for _, lost := range t.lostIn(s) {
		refunded = max(refunded, t.graph.at(lost.at).refunded)
	}
	return refunded
}
