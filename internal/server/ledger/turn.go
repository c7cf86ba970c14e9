package ledger

import (
	"math"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/advice"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/requests"
)

// Rule 4: a turn is the calls that a model asks for at once. None is sent unless all pass a dry run, in
// which each is judged as if those before it had succeeded.

// A turnCall is one of them, with its verdict.
type turnCall struct {
	*v1.TurnCall
	wave    uint32
	request *v1.ClaimRequest // The dry run of a claim.
	// For a cancel or a keep, only the ruling and what explains it are set.
	verdict claimVerdict
	// The sale that it would make a new part of, if any, and what that has paid then.
	sale      *plannedSale
	paidAfter int64
}

// A turn is the judgement of all its calls.
type turn struct {
	rulebook
	step    *step
	seen    string
	calls   []turnCall
	dry     dryRun      // What the calls that were judged would do.
	planned []*turnCall // The claims among them that would be granted, or were refused.
	handed  []*claim    // The effects that the others would be handed.
	sales   []*plannedSale
	cost    turnCost
}

func (t rulebook) judgeTurn(s *step, r *v1.CheckTurnRequest) *turn {
	u := &turn{rulebook: t, step: s, seen: r.Seen, calls: make([]turnCall, len(r.Calls)), cost: t.newTurnCost()}
	for i, asked := range r.Calls {
		u.calls[i].TurnCall = asked
		if asked.Claim != nil {
			dry := asked.Claim.CloneVT()
			dry.Attempt, dry.Seen, dry.PricedOn, dry.Dry = r.Attempt, r.Seen, nil, &v1.DryRun{}
			dry.Seq = math.MaxUint64 // The call itself will come after all earlier requests.
			if dry.Follows != nil {
				dry.Follows.Seq = dry.Seq
			}
			u.calls[i].request = dry
		}
	}
	var previous *turnCall
	for _, c := range u.inOrder() {
		if u.cost.isPastLimits() {
			c.verdict.ruling = claimGroupNeedsTooMuch
			continue
		}
		u.judge(c)
		u.cost.needs += len(c.verdict.needs)
		if previous != nil {
			c.wave = previous.wave + uint32(count(!goTogether(previous, c)))
		}
		previous = c
	}
	return u
}

// goTogether reports whether two calls in a row may be sent at once: new bookings of one kind may.
func goTogether(a, b *turnCall) bool {
	isNew := func(c *turnCall) bool {
		return c.request != nil && c.verdict.ruling == claimGranted && c.verdict.base == nil && len(c.Claim.Needs)+len(c.Claim.After) == 0 && !c.verdict.plannedTwice && !requests.FollowsUp(c.Claim)
	}
	return isNew(a) && isNew(b) && a.verdict.slot.kind == b.verdict.slot.kind
}

// inOrder returns the calls in the model's order, with two exceptions. Those that only account for an earlier
// attempt's effects come first, or the drift guard would refuse the others. And a claim comes after those that it needs or follows up.
func (u *turn) inOrder() (ordered []*turnCall) {
	var rest []*turnCall
	cancels, owes := false, !u.owesNothing(u.step)
	for i := range u.calls {
		c := &u.calls[i]
		cancels = cancels || c.Cancel != ""
		if owes && (c.Keep != "" || !cancels && u.onlyAccounts(c)) {
			ordered = append(ordered, c)
		} else {
			rest = append(rest, c)
		}
	}
	waitsFor := map[*turnCall][]*turnCall{}
	for _, c := range rest {
		for _, other := range rest {
			isNamed := slices.ContainsFunc(c.Claim.GetNeeds(), other.meets) || slices.ContainsFunc(c.Claim.GetAfter(), other.precedes)
			if other != c && (isNamed || u.paysForOwed(c, other) || u.followsUpNew(c, other)) {
				waitsFor[c] = append(waitsFor[c], other)
			}
		}
	}
	placed := map[*turnCall]bool{}
	var place func(c *turnCall)
	place = func(c *turnCall) {
		if placed[c] {
			return
		}
		placed[c] = true
		for _, base := range waitsFor[c] {
			place(base)
		}
		ordered = append(ordered, c)
	}
	for _, c := range rest {
		place(c)
	}
	return ordered
}

// paysForOwed reports whether a call is a charge with no needs, and another may account for a booking that is owed.
func (u *turn) paysForOwed(c, other *turnCall) bool {
	if c.request == nil || u.owesNothing(u.step) || !paysForAll(c.request) {
		return false
	}
	if other.request == nil {
		effect := u.findClaimByText(other.Cancel)
		return effect != nil && u.owes(u.step, effect)
	}
	return !paysForAll(other.request) && slices.ContainsFunc(u.owedClaims(u.step, other.Claim.Intent.Kind, &dryRun{}), u.isBooking)
}

func (u *turn) onlyAccounts(c *turnCall) bool {
	if c.request == nil || len(c.request.Needs) > 0 || requests.Amends(c.request) {
		return false
	}
	v := u.judgeClaim(c.request)
	return v.ruling == claimExists && v.repeated != nil && u.step.awaitsRepeat(v.repeated)
}

// meets reports whether the call claims something that a need names.
func (c *turnCall) meets(need *v1.Need) bool {
	return c.Claim != nil && need.Intent != nil && requests.Overlap(c.Claim.Intent, need.Intent)
}

func (u *turn) judge(c *turnCall) {
	v := &c.verdict
	v.step = u.step
	if o := u.handedOutdated(); o != nil && c.Keep == "" {
		v.ruling, v.objection = claimObjected, o
		return
	}
	if c.request != nil {
		u.judgeClaimOfTurn(c)
		return
	}
	v.unknownToken = c.Cancel + c.Keep
	effect := u.findClaimByText(v.unknownToken)
	if effect == nil {
		v.ruling = claimCancelsUnknown
		return
	}
	if c.Cancel != "" {
		if sale := u.heir(effect); !u.dry.removes(sale) && !u.goesWithNeeds(&plannedSale{standing: sale}) {
			v.objection = u.objectionToUndoing(u.step, effect, false)
		}
		effect = u.partToCancel(u.step, effect)
		if p := u.onlyFollowedUp(func(sale *claim) bool { return sale.at == effect.at }); p != nil {
			u.dry.forgetFollowUps(p, true)
		}
	}
	v.base, v.others = effect, []*claim{effect}
	if c.Cancel != "" && v.objection == nil {
		v.objection = u.objectionToCancel(u.step, effect, u.seen, u.dry.cancelsNeedOf(u.rulebook, effect))
	}
	switch {
	case v.objection != nil:
		v.ruling = claimObjected
	case effect.awaitsFacts():
		v.ruling = claimBaseUnsettled
	case c.Cancel != "" && u.foundAmendment(effect) != nil:
		u.dry.cancelled = append(u.dry.cancelled, effect, u.foundAmendment(effect))
	case c.Cancel != "" && effect.stands() && u.openSuccessor(effect) != nil:
		v.ruling, v.others = claimBaseUnsettled, []*claim{u.openSuccessor(effect)}
	case effect.state == amended:
		v.ruling, v.others = claimBaseFollowed, []*claim{u.heir(effect)}
	case c.Cancel != "" && hasClaim(u.dry.amended, effect):
		v.ruling, v.unfit = claimBaseUnfit, "an earlier call of the turn amends it"
	case c.Keep != "" && (!effect.stands() || u.dry.cancels(effect)):
		v.ruling = claimKeepsNothing
	case c.Keep != "":
		u.dry.kept = append(u.dry.kept, u.partsOf(effect)...)
	case u.cannotCancel(u.step, effect):
		v.ruling = claimCancelsKept
	case !u.dry.cancels(effect):
		u.dry.cancelled = append(u.dry.cancelled, effect)
	}
}

func (u *turn) judgeClaimOfTurn(c *turnCall) {
	r, v := c.request, &c.verdict
	v.slot, v.unpriced, v.inTurn = slotOf(r.Intent), c.Unpriced, c.Claim
	if u.repeatsPlanned(r) {
		v.plannedTwice = true // It will be handed what the first makes.
		return
	}
	lost := u.dropLostSales(r, &v.slot)
	// An effect that rests on a need which the turn changes will be unfounded. A need that the turn books is left to judgeBookedNeeds.
	v.losesNeed = slices.ContainsFunc(r.Needs, u.changes)
	r.Needs, r.After = slices.DeleteFunc(r.Needs, u.books), slices.DeleteFunc(r.After, u.plans)
	v.dry = dryRun{cancelled: slices.Clone(u.dry.cancelled), amended: u.dry.amended, beside: u.dry.beside, kept: u.dry.kept}
	v.dry.refusedOver = u.dry.refusedOver
	if p := u.onlyFollowedUp(func(sale *claim) bool { return sale.overlaps(&v.slot) }); p != nil && !requests.FollowsUp(r) && !requests.Amends(r) {
		v.dry.forgetFollowUps(p, p.released())
	}
	v.ruling = u.ruleOnClaim(r, v)
	isHanded := v.ruling == claimExists && v.repeated != nil && v.retraces == nil && !requests.FollowsUp(r)
	if isHanded && !u.losesNeededToken(r) && u.outdates(v.claim, c.Claim.Needs) {
		*v = claimVerdict{step: v.step, slot: v.slot, inTurn: c.Claim, unpriced: v.unpriced, losesNeed: v.losesNeed, dry: v.dry, mends: true}
		v.ruling = u.ruleOnClaim(r, v)
	}
	if v.ruling == claimUnmet && requests.FollowsUp(r) && len(lost) > 0 {
		v.ruling = v.saleWouldBeLost(lost)
	}
	if v.ruling == claimGranted && requests.FollowsUp(r) && v.stated == nil {
		v.ruling = u.judgeFollowUpOfPlanned(c)
	}
	if passes := v.ruling == claimExists || v.ruling == claimCancelsFirst; (v.ruling == claimGranted || passes) && u.losesNeededToken(r) {
		v.dry = dryRun{cancelled: slices.Clone(u.dry.cancelled), beside: u.dry.beside, kept: u.dry.kept}
		v.ruling = u.ruleOnClaim(r, v)
	}
	if v.ruling == claimGranted {
		u.judgeNeedsOfMoved(c)
	}
	if v.ruling == claimGranted {
		v.ruling = u.judgeBookedNeeds(c)
	}
	if v.ruling == claimGranted && len(r.Needs) < len(c.Claim.Needs) && (v.stated != nil || !requests.FollowsUp(r)) {
		total := r.Amount
		if requests.FollowsUp(r) {
			total = v.atGrant.amount
		}
		v.ruling = u.judgeOwed(c, total)
	}
	if v.ruling == claimGranted {
		v.ruling = u.judgeBookedPrices(c)
	}
	if v.ruling == claimGranted && u.refundsFallBefore(c) {
		v.ruling = v.misstated(v1.Reason_REASON_CONFLICT, nil, refundsAFall)
	}
	if v.ruling == claimGranted {
		v.ruling = u.judgeCarriedRefunds(c)
	}
	if earlier := u.plannedFor(v.base); v.ruling == claimGranted && earlier != nil && earlier.verdict.slot != v.slot {
		v.ruling, v.unfit, v.others = claimBaseUnfit, "an earlier call of the turn takes its place", []*claim{v.base}
	}
	if v.ruling == claimExists && v.repeated != nil {
		u.dry.kept, u.handed = append(u.dry.kept, v.repeated), append(u.handed, v.claim)
		if !u.leavesEffectOwed(r, v) {
			u.dry.kept = append(u.dry.kept, v.claim)
		}
		return
	}
	u.planned = append(u.planned, c)
	if v.ruling == claimGranted {
		u.dry.cancelled, u.dry.amended = v.dry.cancelled, v.dry.amended
		u.dry.beside = append(slices.Clip(v.dry.beside), plannedClaim{v.slot, v.asJudged(r).Budget, u.amountHeld(v.asJudged(r), v.base), r.Terms.GetCurrency(), !asksForPayment(r)})
		u.planSale(c)
	} else {
		u.dry.refusedOver = append(u.dry.refusedOver, v.others...)
	}
}

// judgeNeedsOfMoved refuses a call whose need is met only by an effect that an earlier amendment moves out of it.
// An amendment that stays within the need has already taken that need off the call.
func (u *turn) judgeNeedsOfMoved(c *turnCall) {
	moved := func(effect *claim) bool {
		return slices.ContainsFunc(c.request.Needs, func(need *v1.Need) bool {
			return need.Intent != nil && effect.overlaps(new(slotOf(need.Intent)))
		})
	}
	if !slices.ContainsFunc(u.dry.amended, moved) {
		return
	}
	after := claimVerdict{step: u.step, slot: c.verdict.slot, inTurn: c.Claim, unpriced: c.Unpriced, losesNeed: c.verdict.losesNeed}
	after.dry = dryRun{cancelled: slices.Clone(u.dry.cancelled), amended: slices.DeleteFunc(slices.Clone(u.dry.amended), moved), beside: u.dry.beside, kept: u.dry.kept}
	if after.ruling = u.ruleOnClaim(c.request, &after); after.ruling != claimGranted {
		c.verdict = after
	}
}

// plannedFor returns the earlier call that would follow an effect, or nil.
func (u *turn) plannedFor(base *claim) *turnCall {
	for _, c := range u.planned {
		if base != nil && c.verdict.ruling == claimGranted && c.verdict.base != nil && c.verdict.base.at == base.at {
			return c
		}
	}
	return nil
}

// losesNeededToken reports whether an earlier call would give an effect that is needed by its token another amount or intent.
func (u *turn) losesNeededToken(r *v1.ClaimRequest) bool {
	return slices.ContainsFunc(r.Needs, func(need *v1.Need) bool { return u.alters(u.findClaimByText(need.Token)) })
}

// alters reports whether an earlier call would amend an effect to another amount or intent.
func (u *turn) alters(base *claim) bool {
	c := u.plannedFor(base)
	if c == nil {
		return false
	}
	change := c.verdict.asJudged(c.request)
	onlyMovesMoney := requests.FollowsUp(change) && change.Terms.Purpose != purposeAdd && u.isPayment(base)
	namesTotal := change.Amount != 0 || change.AmountIsZero
	return requests.Amends(change) && !onlyMovesMoney && (namesTotal && change.Amount != base.amount || c.verdict.slot != base.heldSlot())
}

func (u *turn) sameClaim(a, b *v1.ClaimRequest) bool {
	sameMaker := a.Provider == b.Provider && toolID{hashTool(a.Tool), a.ToolVariant}.sameTool(b)
	return a.Intent.EqualVT(b.Intent) && a.Spelling == b.Spelling && sameMaker && a.Amount == b.Amount && u.env.requests.Same(a.Request, b.Request, b.Decimals) && !requests.Amends(b) && a.Terms.EqualVT(b.Terms)
}

// changes reports whether the calls so far would book or cancel something that a need names.
func (u *turn) changes(need *v1.Need) bool {
	if need.Intent == nil {
		return false
	}
	wanted := slotOf(need.Intent)
	return u.books(need) || slices.ContainsFunc(u.dry.cancelled, func(c *claim) bool { return c.state.holds() && c.overlaps(&wanted) })
}

// books reports whether one of the calls so far claims something that a need names.
func (u *turn) books(need *v1.Need) bool {
	return slices.ContainsFunc(u.planned, func(c *turnCall) bool { return c.meets(need) })
}

// refuseOldPrices objects to each new claim that needs an overtaken effect, until a refusal has shown that effect. Its model
// may have priced it on the call that the turn repeats, unless it has no amount or that of its needs. This changes only the answer, so replicas of any release agree.
func (u *turn) refuseOldPrices() {
	for i := range u.calls {
		c := &u.calls[i]
		if c.request == nil || c.Unpriced || c.verdict.ruling != claimGranted || c.request.Amount == 0 || c.request.Amount == totalOf(c.verdict.needs) {
			continue
		}
		o := objection{kind: viewStale, view: u.viewOf(u.step, u.seen)}
		for _, need := range c.verdict.needs {
			if part := u.overtakenPart(need); part != nil && !slices.Contains(o.view.known, need.at) && len(o.claims) < limits.MaxRefusalClaims {
				o.claims, o.shown = append(o.claims, part), append(o.shown, need.at)
			}
		}
		if c.verdict.objection = o.ifAny(); c.verdict.objection != nil {
			c.verdict.ruling = claimObjected
		}
	}
}

// overtakenPart returns the last part of an effect that the turn repeats, if the effect now has another amount or slot.
func (u *turn) overtakenPart(effect *claim) (last *claim) {
	for i := range u.calls {
		v := &u.calls[i].verdict
		if v.ruling == claimExists && v.repeated != nil && v.claim.at == effect.at && (last == nil || v.repeated.at > last.at) {
			last = v.repeated
		}
	}
	if last == nil || last.amount == effect.amount && last.heldSlot() == effect.heldSlot() {
		return nil
	}
	return last
}

// waitable reports whether the turn is refused, and every refusal may pass.
func (u *turn) waitable() bool {
	waits := false
	for i := range u.calls {
		switch v := &u.calls[i].verdict; {
		case v.waitable():
			waits = true
		case !v.asAsked():
			return false
		}
	}
	return waits
}

// asAsked reports whether the caller would get exactly what it asks for.
func (v *claimVerdict) asAsked() bool {
	return v.ruling == claimGranted || v.ruling == claimExists && v.repeated != nil
}

func (t rulebook) turnWaits(r *v1.CheckTurnRequest) bool {
	s := t.findStep(r.Attempt.Step)
	if !s.runs(r.Attempt.Epoch) {
		return false
	}
	if o := t.outdated(s, r.Seen); o != nil {
		return o.waitable()
	}
	u := t.judgeTurn(s, r)
	return !u.cost.isPastLimits() && (u.gated() != nil || u.waitable())
}

// gated returns a call that an unresolved claim holds up, or nil.
func (u *turn) gated() *turnCall {
	for i := range u.calls {
		if ruling := u.calls[i].verdict.ruling; ruling == claimGated || ruling == claimBaseUnsettled {
			return &u.calls[i]
		}
	}
	return nil
}

func (x *call) checkTurn(r *v1.CheckTurnRequest) *v1.Result {
	s := x.findStep(r.Attempt.Step)
	if !s.runs(r.Attempt.Epoch) {
		return x.fenced(s, r.Attempt.Step, r.Attempt.Epoch)
	}
	if o := x.outdated(s, r.Seen); o != nil {
		return x.object(s, o)
	}
	u := x.judgeTurn(s, r)
	if u.cost.isPastLimits() {
		return x.refuseCostlyTurn()
	}
	if c := u.gated(); c != nil {
		x.waitable = true
		return x.answerClaim(c.request, &c.verdict)
	}
	waitable := u.waitable()
	if !waitable {
		u.refuseOldPrices()
	}
	if c := x.ruleOnTurnsAccounts(u); c != nil {
		x.waitable = true
		return x.answerClaim(c.request, &c.verdict)
	}
	waitable = u.waitable()
	response := &v1.CheckTurnResponse{Passes: true, View: x.viewText(x.with(x.viewOf(s, r.Seen), s.began))}
	for i := range u.calls {
		if u.cost.isPastLimits() {
			return x.refuseCostlyTurn()
		}
		c := &u.calls[i]
		if c.request.GetStrict() && !waitable && x.atOdds(c.request, &c.verdict) {
			x.holdAtOdds(s, c.verdict.others)
		}
		if c.request != nil && !waitable && !x.onlyAsks && !c.verdict.asAsked() { // Any other call is noted when it is claimed.
			x.notePreventedCall(&c.verdict)
		}
		response.Passes = response.Passes && c.verdict.asAsked()
		if x.answer {
			response.Verdicts = append(response.Verdicts, x.showVerdict(c))
		}
	}
	x.waitable = waitable
	if !x.answer {
		return nil
	}
	return &v1.Result{Response: &v1.Result_CheckTurn{CheckTurn: response}}
}

func (x *call) showVerdict(c *turnCall) *v1.TurnVerdict {
	shown := &v1.TurnVerdict{Wave: c.wave}
	if c.request == nil && c.verdict.ruling == claimGranted {
		return shown
	}
	result := x.answerCallOfTurn(c)
	if failure := result.GetError(); failure != nil {
		advice.Complete(failure, c.verdict.waitable())
		shown.Code, shown.Message, shown.Refusal = failure.Code, failure.Message, failure.Refusal
	}
	// The call itself brings the payloads. Here they could add up to more than a reply may hold.
	if answer := result.GetClaim(); answer != nil {
		for _, effect := range append([]*v1.Claim{answer.Claim, answer.AmendedTo, answer.Cancelled}, answer.Needs...) {
			if effect != nil {
				effect.Request, effect.Receipt, effect.Amended, effect.PayloadsLeftOut = nil, nil, nil, true
			}
		}
		shown.Answer = answer
	}
	return shown
}

// onlyCheckTurn is for a caller who opens no turn, and so gives nothing up when it is refused.
func (x *call) onlyCheckTurn(r *v1.CheckTurnRequest) *v1.Result {
	x.onlyAsks = true
	return x.checkTurn(r)
}
