package ledger

import "slices"

// An effect is lost when it goes although nobody asked to do without it: its provider ended it, its
// replacement was never made, or it was cancelled because something that it needs had gone. It is
// listed until another effect takes its place, a step cancels it, or a person accepts the loss.
//
// A lost effect with needs, such as a charge, is unpaid instead. That matters only while some of those stand.

// lossOf returns the flag, if any, for a claim that is about to become COMPENSATED. unasked says that its provider ends it.
func (t rulebook) lossOf(c *claim, unasked bool) flags {
	onlyDropped := c.flags&(flagCancelDropped|flagKept) == flagCancelDropped // No provider refused, and its step went on with it.
	n := t.graph.at(c.at)
	hasNeeds := len(n.needs)+len(n.wants) > 0 || c.flags.has(flagUnfounded) // A step that cancels a charge may mean to pay anew.
	unwanted := c.flags.has(flagCancelRefused) && !onlyDropped && !hasNeeds || c.flags.has(flagWrittenOff)
	ended := c.state == committed && unasked && !unwanted
	meantToReturn := c.state == cancelling && (c.flags.has(flagUnpaid|flagWithdrawn) || n.vacated)
	switch {
	case !ended && !meantToReturn, t.closure != nil && t.closure.cancel:
		return 0
	case !hasNeeds:
		return flagLost
	case t.needsStand(c) || t.needsAreBeingReplaced(c):
		return flagUnpaid
	}
	return t.mootIfWithdrawn(c)
}

// needsStand reports whether a claim's needs name any effect now.
func (t rulebook) needsStand(c *claim) bool {
	return len(take(t.namedByNeeds(c), 1)) > 0
}

// needsAreBeingReplaced reports whether a claim's needs match an effect that was cancelled for a
// replacement which is still to come.
func (t rulebook) needsAreBeingReplaced(c *claim) bool {
	return slices.ContainsFunc(t.lostNeeds(c), func(gone *claim) bool { return !gone.flags.has(flagEnded) })
}

// lostNeeds returns the other lost effects that a claim's needs match.
func (t rulebook) lostNeeds(c *claim) (lost []*claim) {
	for _, wanted := range t.graph.at(c.at).wants {
		lost = append(lost, t.lostIn(&wanted)...)
	}
	return slices.DeleteFunc(lost, func(gone *claim) bool { return gone.at == c.at })
}

// lostIn returns the first lost or unpaid effects whose slots overlap s.
func (t rulebook) lostIn(s *slot) (lost []*claim) {
	index := t.active.loose
	if index == nil {
		return nil
	}
	for first := range t.searches(s) {
		for at := range index.lostSlots.reaching(first, s.from, s.to) {
			if len(lost) == dependentsPerCommand {
				break
			}
			if c := index.lost.get(at); c.overlaps(s) {
				lost = append(lost, c)
			}
		}
	}
	return lost
}

// mendLosses stops listing the lost effects whose place a claim has just taken.
func (x *call) mendLosses(c *claim) {
	held := c.heldSlot()
	for _, lost := range x.lostIn(&held) {
		x.doWithout(lost)
	}
	n := x.graph.at(c.at)
	if len(n.needs)+len(n.wants) > 0 && n.how != relAmends {
		for _, withdrawn := range x.withdrawnWithRefundsIn(&held) {
			x.doWithout(withdrawn)
		}
	}
	base := x.activeAt(n.follows)
	if x.graph.at(n.follows).refunded > 0 {
		base = x.claimAt(n.follows) // It has passed its refunds on, listed or not.
	}
	if base != nil && base.state == compensated {
		x.doWithout(base)
	}
}

// dropMootCharge stops listing an unpaid claim once nothing is left to pay for.
func (x *call) dropMootCharge(c *claim) {
	if c.looseEnds().has(flagUnpaid) && !x.needsStand(c) && !x.needsAreBeingReplaced(c) {
		x.setFlags(c, c.flags&^(flagLost|flagUnpaid)|x.mootIfWithdrawn(c))
	}
	if c.flags.has(flagMoot) && c.cancelledBy == 0 && !x.awaitsRebooking(c) {
		x.doWithout(c)
	}
}

// doWithout stops listing an effect as lost or unpaid.
func (x *call) doWithout(c *claim) {
	x.setFlags(c, c.flags&^(flagLost|flagUnpaid|flagWithdrawn|flagMoot))
}
