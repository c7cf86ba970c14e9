package ledger

import (
	"cmp"
	"strings"

	v1 "intentledger/api/intentledger/v1"
)

// looseEndNames come gravest first.
var looseEndNames = []struct {
	flag flags
	ends ends
	name v1.LooseEnd
}{
	{flag: flagUnproven, name: v1.LooseEnd_LOOSE_END_CANCEL_UNPROVEN},
	{flag: flagContradicted, name: v1.LooseEnd_LOOSE_END_CONTRADICTED},
	{flag: flagDisputed, name: v1.LooseEnd_LOOSE_END_DISPUTED},
	{flag: flagPartFailed, name: v1.LooseEnd_LOOSE_END_PART_FAILED},
	{flag: flagRefundUnclear, name: v1.LooseEnd_LOOSE_END_REFUND_UNCLEAR},
	{flag: flagAmountUnknown, name: v1.LooseEnd_LOOSE_END_AMOUNT_UNKNOWN},
	{flag: flagCancelRefused, name: v1.LooseEnd_LOOSE_END_CANCEL_REFUSED},
	{flag: flagTwin, name: v1.LooseEnd_LOOSE_END_TWIN},
	{flag: flagUncompared, name: v1.LooseEnd_LOOSE_END_UNCOMPARED},
	{flag: flagLeftOut, name: v1.LooseEnd_LOOSE_END_LEFT_OUT},
	{ends: endsOfBasis, name: v1.LooseEnd_LOOSE_END_UNFOUNDED},
	{ends: endUnpaid, name: v1.LooseEnd_LOOSE_END_UNPAID},
	{ends: endLost, name: v1.LooseEnd_LOOSE_END_LOST},
	{ends: endStopped, name: v1.LooseEnd_LOOSE_END_STEP_DIED},
	{ends: endOverdue, name: v1.LooseEnd_LOOSE_END_OVERDUE},
}

// showLooseEnds is the part of showBare for what is unknown or loose.
func (t presenter) showLooseEnds(shown *v1.Claim, c *claim) {
	shown.Refunded = t.graph.at(c.at).refundedAsOf(c.last)
	shown.AmountUnknown, shown.RequestUnknown = c.flags.has(flagAmountUnknown), c.origin == importedWithoutRequest
	shown.WrittenOff = c.flags.has(flagWrittenOff)
	shown.SearchOnly = shown.SearchOnly || shown.AmountUnknown && c.checkable()
	shown.Lineage = t.showLineage(c)
	said, computed := c.looseEnds(), c.listedEnds()
	if said.has(flagUnproven) {
		said &^= flagDisputed // No part was reported as ended. The flag only keeps claims from building on it.
	}
	if c.state == duplicate && !shown.WrittenOff {
		said |= flagCancelRefused
	}
	if said == 0 && computed == 0 {
		return
	}
	for _, end := range looseEndNames {
		if said.has(end.flag) || computed.has(end.ends) {
			shown.LooseEnds = append(shown.LooseEnds, end.name)
		}
	}
}

// showForPerson adds what holds only of a claim as it is now.
func (t presenter) showForPerson(shown *v1.Claim, c *claim) {
	shown.Version = t.versionOf(c)
	if c.listedEnds().has(endStopped) {
		shown.StoppedStep = t.stoppedStepOf(c)
	}
}

// ExplainLooseEnds says why a claim is listed for a person, and what takes it off the list. Both are
// empty if it has no loose end.
func ExplainLooseEnds(c *v1.Claim) (why, remedy string) {
	var whys, remedies []string
	for _, end := range c.LooseEnds {
		why, remedy := explainLooseEnd(c, end)
		whys, remedies = append(whys, why), append(remedies, remedy)
	}
	return strings.Join(whys, " "), strings.Join(remedies, " ")
}

func explainLooseEnd(c *v1.Claim, end v1.LooseEnd) (why, remedy string) {
	p, stands := c.Provider, state(c.State).holds()
	switch end {
	case v1.LooseEnd_LOOSE_END_STEP_DIED:
		step := cmp.Or(c.StoppedStep, c.Step)
		why = "The step " + step + " died or gave up after it had acted, and no retry has finished it."
		remedy = "Retry the step " + step + ", or reopen it if it is undone. If its retries were refused, the task's history says why. "
		if !stands {
			return why + " This effect has been cancelled.", remedy + "If nothing more is to be done, settle this as KEPT, or close the task."
		}
		return why, remedy + "If the effect is right as it is, settle it as KEPT, or close the task."
	case v1.LooseEnd_LOOSE_END_OVERDUE:
		return "Its task has passed its deadline, and lacks an effect that the deadline requires.",
			"Have a step make that effect, or close the task and cancel. If this effect is to stay all the same, settle it as KEPT."
	case v1.LooseEnd_LOOSE_END_LOST:
		remedy = "Have a step book another in its place, or cancel it to do without. To accept the loss, settle it as CANCELLED."
		if c.Ended {
			return "It has failed, lapsed or been cancelled at " + p + ", and nothing has taken its place.", remedy
		}
		return "It was cancelled for a replacement which has not been made, or it was a replacement and has been rolled back.", remedy
	case v1.LooseEnd_LOOSE_END_UNPAID:
		return "It has failed or been cancelled, and nothing has taken its place, but some of the effects that it was for still stand.",
			"Have a step make it again, or cancel those effects. To accept the loss, settle it as CANCELLED."
	case v1.LooseEnd_LOOSE_END_UNFOUNDED:
		if !c.Unfounded {
			return "It is a charge that states no needs, and a booking that stood when it was made has been cancelled or changed. Or it leaves out a booking that the charge before it paid for, or its amount may be out of date.",
				"Have a step replace it, cancel it or change its amount. If it is still right, settle it as KEPT. State the needs of charges, so that only their own bookings list them."
		}
		return "The effects that it needs are no longer those that it was made for: one has been added, cancelled or changed, or has ended.",
			"Have a step replace it, cancel it, amend it with its needs named, or keep it on a new base. Or put it right at " + p +
				", and settle it as CANCELLED or KEPT."
	case v1.LooseEnd_LOOSE_END_CANCEL_REFUSED:
		remedy = "Get it undone some other way, then settle it as CANCELLED, with any fee. To accept the loss, settle it as KEPT: needs then ignore it."
		if c.State == v1.ClaimState_CLAIM_STATE_COMMITTED {
			remedy += " To go on using it, settle it as EXISTS."
		}
		return "The effect should no longer stand, and it could not be undone at " + p + ".", remedy
	case v1.LooseEnd_LOOSE_END_PART_FAILED:
		return "A capture, an addition or a refund of it has failed at " + p + ". Its totals no longer count that call.",
			"Have a step make the call again, with the same key. To do without it, settle this as KEPT."
	case v1.LooseEnd_LOOSE_END_REFUND_UNCLEAR:
		return "This charge may count a refund twice, or not at all. The refunds of the charges before it have changed, were split or merged, or may have been a capture or a new price.",
			"If its amount is wrong, have a step add or refund the difference. Then settle it as KEPT."
	case v1.LooseEnd_LOOSE_END_UNCOMPARED:
		return "A retry made or cancelled this effect, and the first attempt may have gone another way: not all of its refusals are on record.",
			"See whether the step was meant to do that. " + settleUnmeant(stands)
	case v1.LooseEnd_LOOSE_END_LEFT_OUT:
		return "The step " + c.Step + " finished without asking for this effect again, and another of its attempts sent one of the same kind. That may be this one under another name.",
			"See whether anybody got two, and put that right. Then settle this one as KEPT."
	case v1.LooseEnd_LOOSE_END_TWIN:
		return "Another task has this one's name in another Unicode form, so the job may have run twice. The task's history has that name.",
			"Compare the effects of the two tasks, and undo any that was made twice. " + settleUnmeant(stands)
	case v1.LooseEnd_LOOSE_END_AMOUNT_UNKNOWN:
		return "Nobody has said what it cost, so no step can amend it or need it.",
			"Look it up at " + p + ", and settle it as EXISTS with its amount, which may be 0."
	case v1.LooseEnd_LOOSE_END_CANCEL_UNPROVEN:
		if stands {
			return "It was amended, and its cancel function did not say that it undid every part.",
				"Undo the rest at " + p + ", then settle it as CANCELLED. If it is to stay, correct its amount and settle it as KEPT."
		}
		return "Its cancellation is not known to have undone all of it: it was amended, or its amount was unknown.",
			"See that nothing of it is left at " + p + ", then settle it as CANCELLED."
	case v1.LooseEnd_LOOSE_END_CONTRADICTED:
		if stands {
			return "Its tool returned without reading its token, or it was assumed before its caller said how it failed, so the call may not have been made. Or a report from " + p +
					" gave another amount or id than was on record, or told of a lost dispute. Or it cost more than a person approved, or took an amount although it has needs and no purpose. " +
					"Or it was imported with the token of another task's claim. " + orByAFault,
				"Look it up at " + p + ". If it stands, correct its amount if need be, put right what needs it, and settle it as KEPT. " +
					"Otherwise settle it as CANCELLED."
		}
		return "It was reported as ended, and also as confirmed, or its cancellation as failed. Or it ended unclearly in observe-only mode, and a later call took its place. " + orByAFault,
			"Look it up at " + p + ". Settle it as CANCELLED if it does not stand, or is one effect with that later call. Otherwise settle it as EXISTS, and it is cancelled."
	}
	return "The effect was amended, and " + p + " has reported that a part of it has ended. Or an observe-only worker has followed it up in a way that could not be recorded. " +
			"Or, after a restore, the import of a later call for its slot was refused: import that again, and say what it replaces.",
		"Look it up at " + p + ". Settle it as CANCELLED if nothing is left, and otherwise correct its amount and settle it as KEPT."
}

func settleUnmeant(stands bool) string {
	if stands {
		return "Then settle this one as KEPT, or as CANCELLED if you have undone it."
	}
	return "Then settle this one as CANCELLED."
}

const orByAFault = "Or the ledger could not carry out a request for this task, by a fault of its own: the task's history then says so."
