package ledger

import (
	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// A step that cancels a charge may mean to do without it, or to pay anew. Only the Finish of an attempt that asked for
// the cancellation shows which. Until then the charge is unpaid, so it stays listed if a retry knows nothing of either.

// withdrawal returns the flag, if any, of an effect that a step begins to cancel. A step that stands alone has no Finish
// to wait for. An older client says that only in its claims.
func (t rulebook) withdrawal(c *claim, r *v1.ResolveRequest) flags {
	standsAlone := r.StandsAlone || c.flags.has(flagStandsAlone)
	n := t.graph.at(c.at)
	hadNeeds := len(n.needs)+len(n.wants) > 0 || c.flags.has(flagUnfounded|flagCancelOnLoss)
	if !standsAlone && hadNeeds && c.provider != shadowProvider {
		return flagWithdrawn
	}
	return 0
}

// withdrawIfGoing is for a step's cancel of a charge that cancel_on_loss has begun to cancel in its name. It counts as if it had come first.
func (x *call) withdrawIfGoing(s *step, c *claim, r *v1.ResolveRequest) {
	wentWithItsBase := c.flags.has(flagCancelOnLoss) && c.flags.has(flagUnpaid|flagMoot)
	if wentWithItsBase && x.cancellerOf(c) == s.name {
		x.setFlags(c, c.flags|x.withdrawal(c, r))
	}
}

// askToDoWithout is what a step's cancel does to the listing of an effect as lost or unpaid.
func (x *call) askToDoWithout(s *step, c *claim) {
	if !c.flags.has(flagWithdrawn) || c.cancelledBy == 0 {
		x.doWithout(c)
		return
	}
	switch {
	case !c.flags.has(flagUnpaid | flagMoot):
	case x.cancellerOf(c) == s.name && c.cancelledBy != s.began:
		f := x.moveBy(s, c, c.state, causeNoted)
		f.status.cancelledBy = s.began
		x.record(&f, nil, c)
		if x.lastChangeOf(c).order != s.order() { // The step was reopened, and its Finish must still find the change.
			x.note(s.began, c.at, &wire.Note{Change: wire.Change_CHANGE_BY_STEP})
		}
	case !x.stepOf(c.cancelledBy).live():
		x.doWithout(c)
	}
}

// doWithoutWithdrawn comes just before the fact that finishes a step.
func (x *call) doWithoutWithdrawn(s *step) {
	if x.changeLog == nil {
		return
	}
	for _, ch := range x.changeLog.byStep[s.order()] {
		c := x.activeAt(ch.claim)
		if c == nil && x.graph.at(ch.claim).wantsIn == wantsOfTroubled {
			c = x.claimAt(ch.claim)
		}
		if c != nil && (c.flags.has(flagMoot) || c.flags.has(flagWithdrawn) && c.cancelledBy == s.began) {
			x.doWithout(c)
		}
	}
}

// mootIfWithdrawn returns the flag, if any, of a cancelled charge none of whose needs stands. They may yet be booked anew.
func (t rulebook) mootIfWithdrawn(c *claim) flags {
	wentWithItsBase := c.flags.has(flagCancelOnLoss) && c.flags.has(flagUnpaid) && !c.flags.has(flagStandsAlone)
	byStep := c.flags.has(flagWithdrawn) || wentWithItsBase || t.graph.at(c.at).vacated
	if byStep && t.cancellerMayPayAnew(c) || wentWithItsBase && t.awaitsRebooking(c) {
		return flagMoot
	}
	return 0
}

// awaitsRebooking reports whether no step has cancelled a charge, and something that it needs is listed as lost.
func (t rulebook) awaitsRebooking(c *claim) bool {
	return c.cancelledBy == 0 && len(t.lostNeeds(c)) > 0
}

// cancellerMayPayAnew reports whether a step has cancelled a claim, and has not finished since.
func (t rulebook) cancellerMayPayAnew(c *claim) bool {
	ch := t.lastChangeOf(c)
	if ch == nil || c.cancelledBy == 0 {
		return false
	}
	by := t.findStep(t.cancellerOf(c))
	return by != nil && !by.done() && by.order() == ch.order
}

// listMootCharges lists as unpaid the withdrawn charges that would need an effect which has just been committed.
func (x *call) listMootCharges(added *claim) {
	if x.graph == nil {
		return
	}
	for _, at := range take(x.wanting(added, wantsOfTroubled), dependentsPerCommand) {
		if c := x.claimAt(at); c.flags.has(flagMoot) {
			x.setFlags(c, c.flags&^flagMoot|flagUnpaid)
		}
	}
}
