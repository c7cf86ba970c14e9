package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

type claimRuling uint8

const (
	claimGranted claimRuling = iota
	claimFenced
	claimRepeated
	claimGated
	claimExists
	claimOverlaps
	claimDrifts
	claimUnknownBudget
	claimOverBudget
	claimNoRoom
	claimSucceeded // Another step owns the succession of an effect that this one would replace.
	claimUnmet
	claimVacated // The slot is kept for another step's replacement.
	// Of a claim that follows an effect, its base:
	claimCancelsFirst // It would be granted, once the base is cancelled.
	claimBaseUnsettled
	claimBaseFollowed
	claimBaseUnfit
	// Of those, of a dry run and of a group:
	claimOverlapsPlanned
	claimCancelsUnknown
	claimCancelsKept
	claimGroupNeedsTooMuch
)

type claimVerdict struct {
	ruling claimRuling
	step   *step
	slot   slot
	token  token
	claim  *claim   // The one that was repeated, or that exists.
	others []*claim // Those that overlap, that exist, or that are owed.

	dry          dryRun
	unknownToken string

	needs []*claim
	unmet *unmetNeed
	base  *claim
	unfit string // Why the base cannot be followed.
}

// judgeClaim changes nothing. The order of its tests is part of the protocol.
func (t *Task) judgeClaim(r *v1.ClaimRequest) (v claimVerdict) {
	v.step, v.slot = t.findStep(r.Attempt.Step), slotOf(r.Intent)
	v.ruling = t.ruleOnClaim(r, &v)
	return v
}

func (t *Task) ruleOnClaim(r *v1.ClaimRequest, v *claimVerdict) claimRuling {
	s := v.step
	if !s.runs(r.Attempt.Epoch) {
		return claimFenced
	}
	if r.Dry == nil {
		tokenInFormat1 := t.hashClaim(r.Attempt, r.ClaimId)
		v.token = t.routed(tokenInFormat1)
		v.claim = cmp.Or(t.findRepeat(s, v.token), t.findRepeat(s, tokenInFormat1))
	} else if ruling := t.planDryRun(r.Dry, v); ruling != claimGranted {
		return ruling
	}
	if v.claim != nil {
		return claimRepeated
	}
	if r.Follows != nil {
		if ruling := t.ruleOnBase(r, v); ruling != claimGranted {
			return ruling
		}
	}
	resolved, ownResolved := v.dry.resolves(s)
	if s.unresolved > ownResolved || t.active.unresolved > resolved && !t.stepGate {
		return claimGated
	}
	v.others = slices.DeleteFunc(t.firstHolders(&v.slot, MaxRefusalClaims+len(v.dry.cancelled)), v.dry.cancels)
	if slices.ContainsFunc(v.others, func(c *claim) bool { return c.state.unresolved() }) {
		return claimGated
	}
	if effects := effectsIn(&v.slot, v.others); len(effects) > 0 && v.base == nil {
		v.claim, v.others = t.closestEffect(effects, s, r), effects
		return claimExists
	}
	if len(v.others) > 0 {
		return claimOverlaps
	}
	if c := t.vacatedFor(&v.slot, s); c != nil {
		v.others = []*claim{c}
		return claimVacated
	}
	if v.dry.overlaps(&v.slot) {
		return claimOverlapsPlanned
	}
	v.others = t.lostSuccessions(s, v.slot.kind, &v.dry)
	if len(v.others) > 0 {
		return claimSucceeded
	}
	v.others = t.owedClaims(s, v.slot.kind, &v.dry)
	if len(v.others) == 0 && r.Strict {
		v.others = t.claimsAtOdds(s, &v.dry)
	}
	if len(v.others) > 0 {
		return claimDrifts
	}
	v.needs, v.unmet = t.findNeeds(r.Needs, v.leaving(r))
	if v.unmet != nil {
		return claimUnmet
	}
	if r.Budget != "" {
		if b := t.findBudget(r.Budget); b == nil {
			return claimUnknownBudget
		} else if !t.fitsBudget(b, r, v) {
			return claimOverBudget
		}
	}
	if !s.hasRoomFor(r.Decisions, true) {
		return claimNoRoom
	}
	if r.Follows.GetHow() == v1.Succession_SUCCESSION_REPLACE && v.base.state.holds() && r.Dry == nil {
		return claimCancelsFirst
	}
	return claimGranted
}

// leaving returns the effect that a claim replaces or swaps, or nil.
func (v *claimVerdict) leaving(r *v1.ClaimRequest) *claim {
	if r.Follows.GetHow() == v1.Succession_SUCCESSION_AMEND {
		return nil
	}
	return v.base
}

// effectsIn returns the COMMITTED claims that hold exactly a slot, oldest first. There are several
// only if format 1 took their spellings for different slots.
func effectsIn(s *slot, holders []*claim) []*claim {
	var effects []*claim
	for _, c := range holders {
		if c.state == committed && c.heldSlot() == *s {
			effects = append(effects, c)
		}
	}
	return effects
}

// closestEffect picks the effect to hand to a retry: its own step's before another's, then one
// that does not differ from the request, then the oldest.
func (t *Task) closestEffect(effects []*claim, s *step, r *v1.ClaimRequest) *claim {
	distance := func(c *claim) int { return 2*count(c.stepName != s.name) + count(t.differs(c, r)) }
	return slices.MinFunc(effects, func(a, b *claim) int { return distance(a) - distance(b) })
}

// waitable is false if a settled claim overlaps as well, since waiting could not help.
func (v claimVerdict) waitable() bool {
	return v.ruling == claimGated || v.ruling == claimBaseUnsettled || v.ruling == claimUnmet && v.unmet.waitable() ||
		v.ruling == claimOverlaps && !slices.ContainsFunc(v.others, func(c *claim) bool { return c.state != claimed })
}

func (t *Task) claimWaits(r *v1.ClaimRequest) bool { return t.judgeClaim(r).waitable() }

func (x *call) claim(r *v1.ClaimRequest) *v1.Result {
	v := x.judgeClaim(r)
	return x.actOnClaim(r, &v, 0)
}

// actOnClaim carries a verdict out. A claim that is granted gets the flags.
func (x *call) actOnClaim(r *v1.ClaimRequest, v *claimVerdict, flags flags) *v1.Result {
	x.waitable = v.waitable() || v.ruling == claimCancelsFirst
	switch s := v.step; {
	case r.Strict && x.atOdds(r, v):
		x.holdAtOdds(s, v.others)
	case r.Dry != nil:
	case v.ruling == claimGranted:
		x.grant(r, v, flags)
	case v.ruling == claimCancelsFirst:
		x.cancelForReplacement(s, v.base)
	case v.ruling == claimExists:
		for _, c := range v.others {
			x.accountFor(s, c)
		}
	}
	if !x.answer {
		return nil
	}
	return x.answerClaim(r, v)
}

func (x *call) grant(r *v1.ClaimRequest, v *claimVerdict, flags flags) {
	s := v.step
	for _, d := range r.Decisions {
		x.journal(s, d, true)
	}
	trace, _ := parseTraceID(r.TraceId) // Prepare has checked it.
	x.record(&fact{
		kind: factGranted, attempt: s.began, payload: r.Request, status: status{amount: r.Amount},
		terms: terms{token: v.token, fence: x.nextFence(), slot: v.slot, provider: r.Provider, budget: r.Budget, trace: trace},
	}, s, nil)
	c := s.claims[len(s.claims)-1].resident
	v.claim = c
	if r.CancelOnLoss {
		flags |= flagCancelOnLoss
	}
	if v.base != nil {
		how := relationOf[r.Follows.How]
		x.relate(c.at, how, v.base.at)
		if how == relAmends && len(r.Needs) == 0 {
			v.needs, flags = x.standingNeeds(v.base), flags|v.base.flags&flagCancelOnLoss
		}
	}
	for _, base := range v.needs {
		if v.base == nil || base.at != v.base.at { // An intent may match the very effect that it amends.
			x.relate(c.at, relNeeds, base.at)
		}
	}
	if lag := x.workerLagMs(r.WorkerTimeMs); lag > 0 || flags != 0 {
		f := x.move(c, claimed, causeNoted)
		f.status.flags, f.status.workerLagMs = flags, lag
		x.record(&f, nil, c)
	}
}

// atOdds reports whether a claim was refused over an effect that its attempt owes, or differs from one.
func (t *Task) atOdds(r *v1.ClaimRequest, v *claimVerdict) bool {
	if v.ruling != claimOverlaps && v.ruling != claimDrifts && (v.ruling != claimExists || !t.differs(v.claim, r)) {
		return false
	}
	return slices.ContainsFunc(v.others[:min(len(v.others), MaxRefusalClaims)], func(c *claim) bool {
		e := v.step.entry(c.at)
		return e != nil && e.owed()
	})
}

func (x *call) answerClaim(r *v1.ClaimRequest, v *claimVerdict) *v1.Result {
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
		return x.refuse(v1.Reason_REASON_DRIFT, v.others, "%v%s", v.others[0], driftAdvice)
	case claimUnknownBudget:
		return x.errorf(connect.CodeNotFound, "budget %s is not set for %s", r.Budget, x.key.Name)
	case claimOverBudget:
		b := x.findBudget(r.Budget)
		return x.refuse(v1.Reason_REASON_OVER_BUDGET, nil, "%d does not fit in budget %s of %s: %d reserved and %d spent of %d",
			r.Amount, b.name, x.key.Name, b.reserved.shown(), b.spent.shown(), b.amount)
	case claimNoRoom:
		return x.noRoom("decisions", s)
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
		return x.errorf(connect.CodeInvalidArgument, "needs: the claims of a group may need %d effects between them", MaxNeeds)
	case claimCancelsKept:
		return x.refuseKept(v.others[0])
	case claimGranted:
		if r.Dry != nil {
			return &v1.Result{Response: &v1.Result_Claim{Claim: &v1.ClaimResponse{Granted: true}}}
		}
	}
	a, granted := new(answer[v1.Result_Claim, v1.ClaimResponse, shownClaim]), c.state == claimed
	a.result.Response, a.kind.Claim = &a.kind, &a.response
	a.response.Granted, a.response.Claim, a.response.Differs = granted, x.showWhole(&a.part, c), !granted && x.differs(c, r)
	if granted && x.graph != nil {
		a.response.Needs = x.showList(x.confirmedNeeds(c), MaxListedClaims, MaxListedPayloadBytes)
	}
	return &a.result
}

// gatedBy returns the oldest unresolved claims that keep a claim from being granted.
func (t *Task) gatedBy(v *claimVerdict) []*claim {
	limit := MaxRefusalClaims + len(v.dry.cancelled)
	if !t.stepGate {
		return slices.DeleteFunc(take(t.activeClaims(anyUnresolved, oldestFirst), limit), v.dry.cancels)
	}
	inTheWay := append(t.concerning(v.step, anyUnresolved, limit), t.firstHolders(&v.slot, limit)...)
	harmless := func(c *claim) bool { return !c.state.unresolved() || v.dry.cancels(c) }
	return oldestOf(slices.DeleteFunc(inTheWay, harmless), MaxRefusalClaims)
}

// reusesID reports whether a repeated claim asks for something else. A grant would cover a call
// that the ledger has no record of.
func (t *Task) reusesID(r *v1.ClaimRequest, v *claimVerdict) bool {
	c := v.claim
	return c.heldSlot() != v.slot || c.state == claimed && (c.budget != r.Budget || t.differs(c, r))
}

// differs compares with what was claimed. The actual amount may be another, and would make an
// identical retry cancel a good effect.
func (t *Task) differs(c *claim, r *v1.ClaimRequest) bool {
	var granted fact
	t.readKind(c.at, factGranted, &granted)
	stale := c.state == committed && c.flags.has(flagUnfounded)
	return stale || c.provider != r.Provider || granted.status.amount != r.Amount || !bytes.Equal(granted.payload, r.Request)
}
