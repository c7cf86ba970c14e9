package ledger

import (
	"fmt"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/advice"
	"intentledger/internal/server/ledger/budgets"
	"intentledger/internal/server/ledger/limits"
)

// answerClaim words a verdict. r is nil for the cancel or the keep of a turn.
func (x *call) answerClaim(r *v1.ClaimRequest, v *claimVerdict) *v1.Result {
	if !x.answer {
		return nil
	}
	r = v.asJudged(r)
	if refusal := x.refuseClaim(r, v); refusal != nil {
		if detail := refusal.GetError().Refusal; detail != nil && v.base != nil && x.cancellerOf(v.base) == v.step.name {
			detail.Cancelled = x.showMadeRoom(x.claimAt(v.base.at))
		}
		return refusal
	}
	result := x.env.Room.Claim()
	response, c := result.GetClaim(), v.claim
	switch {
	case v.ruling == claimGranted && r.Dry != nil:
		response.Granted, response.Refunded = !r.Dry.NeedsOnly, x.refundedFor(r, v)
		response.Needs = x.showList(v.needs, limits.MaxListedClaims, limits.MaxListedPayloadBytes)
	case c.state == claimed:
		response.Granted, response.Claim, response.Unread = true, x.showInAnswer(c), c.flags.has(flagUnread)
		if x.graph != nil {
			response.Needs = x.showList(x.needsOfCall(c, r), limits.MaxListedClaims, limits.MaxListedPayloadBytes)
			response.Cancelled = advice.Summarize(x.showMadeRoom(x.baseOf(c)))
		}
	case v.ruling == claimRepeated:
		response.Claim, response.Differs = advice.Summarize(x.show(c)), x.differs(c, r)
	case v.repeated == nil && decidesItself(r):
		response.Claim, response.Differs = x.show(c), true
	case v.repeated == nil:
		response.Claim, response.Differs = x.show(c), true
		response.Advice = advice.Kept(response.Claim)
		if opening := x.beforeFollowUps(c); opening.at != c.at && !r.ByModel && r.Turn == nil && !isTurnsDryRun(r) { // A model chooses from what stands.
			response.Claim, response.AmendedTo = x.show(opening), advice.Summarize(response.Claim)
		}
	case decidesItself(r):
		response.Claim = x.show(c)
	case v.repeated.at == c.at:
		response.Claim = advice.Summarize(x.show(c))
	default:
		response.Claim, response.AmendedTo = advice.Summarize(x.show(v.repeated)), advice.Summarize(x.show(c))
	}
	return result
}

// refuseClaim is nil for a claim that is granted, or handed an effect.
func (x *call) refuseClaim(r *v1.ClaimRequest, v *claimVerdict) *v1.Result {
	s, c := v.step, v.claim
	switch v.ruling {
	case claimFenced:
		return x.fenced(s, r.Attempt.Step, r.Attempt.Epoch)
	case claimRepeated:
		if x.reusesID(r, v) {
			return x.refuse(v1.Reason_REASON_CONFLICT, []*claim{c}, "this claim_id was used for another request: %v", c)
		}
		if c.state != claimed && c.state != committed {
			return x.refuse(v1.Reason_REASON_CONFLICT, []*claim{c}, "%v, and cannot be granted again; a new call needs a new claim_id", c)
		}
	case claimGated:
		unresolved := x.gatedBy(v)
		return x.refuse(v1.Reason_REASON_UNRESOLVED, unresolved, "%v; it must be resolved before this claim", unresolved[0])
	case claimOverlaps:
		return x.refuse(v1.Reason_REASON_CONFLICT, v.others, "the slot overlaps one that is held: %v", v.others[0])
	case claimDrifts:
		return x.refuse(v1.Reason_REASON_DRIFT, v.others, "%v%s%s", v.others[0], driftAdvice, x.adviceOnLoops(r, v))
	case claimOwesBooking:
		return x.refuse(v1.Reason_REASON_DRIFT, v.others, "%v%s, before you pay for it or build on it", v.others[0], driftAdvice)
	case claimPaysOtherPrice:
		return x.refuse(v1.Reason_REASON_DRIFT, v.others, "the amount is that of a booking which was asked for, and this was kept in its place: %v; "+
			"work the amount out from the call's needs, or replace that booking", v.others[0])
	case claimNeedReplaced:
		return x.refuse(v1.Reason_REASON_UNMET, v.others, "it needs an effect whose replacement has yet to be claimed: %v", v.others[0])
	case claimUnknownBudget:
		return x.errorf(connect.CodeNotFound, "budget %s is not set for %s", r.Budget, x.key.Name)
	case claimOverBudget, claimAwaitsBudget:
		return x.refuseOverBudget(r, v)
	case claimNoRoom:
		return x.noRoom("decisions", s)
	case claimTooManyCalls:
		return x.errorf(connect.CodeResourceExhausted, "an attempt may have %d calls under way; commit or fail some of those of %s/%s first",
			limits.MaxCallsUnderWay, x.key.Name, s.name)
	case claimSucceeded:
		result := x.refuse(v1.Reason_REASON_CONFLICT, v.others, "%v, and step %s cancelled it first, so only that step may claim what follows it; "+
			"to change the outcome, cancel what stands now, in a new step", v.others[0], x.cancellerOf(v.others[0]))
		result.GetError().Refusal.Standing = x.showStanding(v.others)
		return result
	case claimUnmet:
		return x.refuseUnmet(v.unmet)
	case claimVacated:
		return x.refuse(v1.Reason_REASON_CONFLICT, v.others, "the slot is kept for step %s, which is replacing an effect: %v", x.cancellerOf(v.others[0]), v.others[0])
	case claimCancelsFirst:
		return x.refuse(v1.Reason_REASON_UNRESOLVED, []*claim{v.base}, "%v; ask again once it has moved on", v.base)
	case claimBaseUnsettled:
		return x.refuse(v1.Reason_REASON_UNRESOLVED, v.others, "%v; it must be resolved before this claim", v.others[0])
	case claimBaseFollowed:
		return x.refuse(v1.Reason_REASON_CONFLICT, v.others, "claim %s has a successor already, and can have no other: %v", v.base.tokenText(), v.others[0])
	case claimBaseUnfit:
		return x.refuse(v1.Reason_REASON_CONFLICT, v.others, "%v, and cannot be followed: %s", v.base, v.unfit)
	case claimOverlapsPlanned:
		return x.refuse(v1.Reason_REASON_CONFLICT, nil, "the slot overlaps that of a claim beside it")
	case claimCancelsUnknown:
		return x.unknownToken(v.unknownToken)
	case claimGroupNeedsTooMuch:
		return x.errorf(connect.CodeInvalidArgument, "needs: the claims of a group may need %d effects between them", limits.MaxNeeds)
	case claimCancelsKept:
		return x.refuseKept(v.others[0])
	case claimObjected:
		if (x.onlyAsks || r.GetDry() != nil && !isTurnsDryRun(r)) && v.objection.kind == laterEffect {
			return x.wordObjection(s, v.objection) // Its caller has only asked, and gives nothing up.
		}
		return x.object(s, v.objection)
	case claimDiffers:
		return x.refuseDiffering(c, v)
	case claimDeclinedBefore:
		return x.refuseAsDeclined(v)
	case claimDisputed:
		return x.refuse(v1.Reason_REASON_CONFLICT, []*claim{c}, "%v, but a part of it has ended at its provider; a person must settle that first", c)
	case claimRepeatsGone:
		return x.refuse(v1.Reason_REASON_CONFLICT, []*claim{c}, "this claim_id was handed an effect, and %v; a new call needs a new claim_id", c)
	case claimRefusedBefore:
		return x.refuseLateCopy()
	case claimOverrunsBook:
		return x.refuseOverFullBook(s)
	case claimPaused:
		return x.refusePaused(r, v.pause)
	case claimInGap:
		return x.refuseInGap(v)
	case claimMisstated:
		return x.refuseMisstated(v)
	case claimStoppedByAccount:
		return x.refuseAtAccount(v)
	case claimKeepsNothing:
		return x.refuse(v1.Reason_REASON_CONFLICT, v.others, "%v, or is cancelled by this turn, so it cannot be kept", v.others[0])
	}
	return nil
}

func (x *call) refuseDiffering(c *claim, v *claimVerdict) *v1.Result {
	how := "with another provider, request or amount"
	if v.unfounded(c) {
		how = "but what it needs has changed"
	} else if v.unfit == onlyTheToolDiffers {
		how = "made by another tool"
	} else if v.unfit == spelledInAnotherWay {
		how = "for a name that is the same only once it is folded"
	}
	if v.unfit != "" {
		return x.refuse(v1.Reason_REASON_DIFFERS, []*claim{c}, "%v, %s; it is not cancelled unasked, because %s", c, how, v.unfit)
	}
	return x.refuse(v1.Reason_REASON_DIFFERS, []*claim{c}, "%v, %s; keep it or replace it", c, how)
}

func (x *call) refuseOverBudget(r *v1.ClaimRequest, v *claimVerdict) *v1.Result {
	b := x.budgets.Find(r.Budget)
	result := x.refuse(v1.Reason_REASON_OVER_BUDGET, nil, "%d does not fit in budget %s of %s: %d reserved and %d spent of %d",
		r.Amount, b.Name, x.key.Name, b.Reserved.Shown(), b.Spent.Shown(), b.Amount)
	if v.keptShares != (budgets.Sum{}) {
		result.GetError().Message += fmt.Sprintf(", and %d kept for replacements that are under way", v.keptShares.Shown())
	}
	return result
}
