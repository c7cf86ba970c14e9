package ledger

import (
	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// A new claim takes some things over from the effect whose place it will have. Otherwise a small
// refund would take a charge for no room off the list, and a new charge would undo the refund.

// recordNeeds follows a claim's grant, and the fact that says what it follows. bases are what its needs
// name. It returns the flags and loose ends that the claim starts with, and the attempt to blame if it is unfounded.
func (x *call) recordNeeds(c *claim, needs []*v1.Need, bases []*claim) (inherited flags, misfit ends, blamed offset) {
	x.joinLineage(c)
	n := x.graph.at(c.at)
	if len(needs) == 0 && n.follows == 0 {
		return 0, 0, 0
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
	var refunded int64
	if amends {
		rule := x.refundRule(c, base, len(needs) > 0)
		refunded, inherited = x.refundedWith(c, base, rule), inherited|rule
		if rule == flagRefundsUnlessPrice {
			x.note(0, c.at, &wire.Note{Price: new(x.priceAfter(c, base))})
		}
	} else {
		refunded = x.refundedBefore(c, base)
	}
	if refunded > 0 {
		x.note(0, c.at, &wire.Note{Refunded: refunded})
	}
	if amends && len(needs) == 0 {
		misfit = x.inheritBasis(c, base)
		if base.blamed != 0 && x.stepNameOf(base.blamed) != c.stepName { // The step that amends has dealt with it, and may finish.
			blamed = base.blamed
		}
	}
	return inherited, misfit, blamed
}
