package ledger

import (
	v1 "intentledger/api/intentledger/v1"
)

// A claim may follow an effect, its base. A replacement cancels the base first. A swap books first,
// and its commit begins to cancel the base. An amendment changes the base in place, and its commit
// takes the base's slot. In no case are both COMMITTED at once.

var relationOf = map[v1.Succession]relation{
	v1.Succession_SUCCESSION_REPLACE: relReplaces,
	v1.Succession_SUCCESSION_SWAP:    relSwaps,
	v1.Succession_SUCCESSION_AMEND:   relAmends,
}

var successionOf = [relLost + 1]v1.Succession{
	relReplaces: v1.Succession_SUCCESSION_REPLACE,
	relSwaps:    v1.Succession_SUCCESSION_SWAP,
	relAmends:   v1.Succession_SUCCESSION_AMEND,
}

// amendedBy returns the effect that a claim amends, or 0.
func (g *graph) amendedBy(claim offset) offset {
	if n := g.at(claim); n.how == relAmends {
		return n.follows
	}
	return 0
}

// amendmentOf returns the latest claim to follow an effect, if that amends it, or else 0.
func (g *graph) amendmentOf(base offset) offset {
	if next := g.at(base).successor; g.amendedBy(next) != 0 {
		return next
	}
	return 0
}

// successorOf is nil unless a claim follows c that has happened, or may yet.
func (t *Task) successorOf(c *claim) *claim {
	at := t.graph.at(c.at).successor
	if at == 0 {
		return nil
	}
	if next := t.claimAt(at); next.commitSeq != 0 || next.state.holds() && !next.state.late() {
		return next
	}
	return nil
}

// openSuccessor is nil unless a claim is on its way to take c's place. c cannot be cancelled
// meanwhile, or two changes could each leave a booking.
func (t *Task) openSuccessor(c *claim) *claim {
	if next := t.successorOf(c); next != nil && next.commitSeq == 0 {
		return next
	}
	return nil
}

// unchangedHeir follows the amendments that changed neither the amount nor the intent.
func (t *Task) unchangedHeir(c *claim) *claim {
	for c.state == amended && !c.flags.has(flagChanged) {
		c = t.successorOf(c)
	}
	return c
}

// heir follows all amendments.
func (t *Task) heir(c *claim) *claim {
	for c.state == amended {
		c = t.successorOf(c)
	}
	return c
}

// ruleOnBase judges what a claim follows. If that passes, the claim is judged as if its base were gone.
func (t *Task) ruleOnBase(r *v1.ClaimRequest, v *claimVerdict) claimRuling {
	base, how := t.findClaimByText(r.Follows.Token), relationOf[r.Follows.How]
	if base == nil {
		v.unknownToken = r.Follows.Token
		return claimCancelsUnknown
	}
	v.base, v.others = base, []*claim{base}
	if next := t.successorOf(base); next != nil {
		next = t.heir(next)
		v.others = []*claim{next}
		switch {
		case next.state.pending() && next.commitSeq == 0:
			return claimBaseUnsettled
		case next.state == committed && next.heldSlot() == v.slot:
			v.claim = next
			return claimExists
		}
		return claimBaseFollowed
	}
	v.unfit = t.whyUnfit(base, how, r)
	switch {
	case t.succeededByOther(base, v.step):
		return claimSucceeded
	case base.state.pending() && (base.state != found || how != relReplaces):
		return claimBaseUnsettled
	case v.unfit != "":
		return claimBaseUnfit
	case how != relAmends && base.state.holds() && t.kept(base):
		return claimCancelsKept
	case how == relReplaces && base.state.holds() && r.Follows.Seq < v.step.seq(base):
		v.unfit = "this attempt has asked something else of it since"
		return claimBaseUnfit
	}
	if !v.dry.cancels(base) {
		v.dry.cancelled = append(v.dry.cancelled, base)
	}
	return claimGranted
}

// whyUnfit is empty if a settled claim can be followed in that way.
func (t *Task) whyUnfit(base *claim, how relation, r *v1.ClaimRequest) string {
	switch {
	case base.state == void || base.state == duplicate || how == relAmends && base.state != committed:
		return "it does not stand"
	case how != relAmends:
		return ""
	case base.flags.has(flagPending):
		return "its provider has yet to confirm it"
	case base.provider != r.Provider || base.budget != r.Budget || base.heldSlot().kind != r.Intent.Kind:
		return "an amendment must have its provider, its budget and its kind"
	case len(t.chainOf(base)) >= MaxAmendments:
		return "it has been amended as often as is allowed"
	}
	return ""
}

// fitsBudget counts both amounts of a swap, and lets an amendment lower its amount in any case.
func (t *Task) fitsBudget(b *budget, r *v1.ClaimRequest, v *claimVerdict) bool {
	change := t.budgetChange(&v.dry, r.Budget)
	switch how := r.Follows.GetHow(); {
	case how == v1.Succession_SUCCESSION_AMEND && r.Amount <= v.base.amount:
		return true
	case how == v1.Succession_SUCCESSION_SWAP && v.base.budget == r.Budget && v.base.state.holds():
		change.add(sumOf(v.base.amount))
	}
	return b.allows(r.Amount, change)
}

// cancelForReplacement is the first half of a replacement that would be granted.
func (x *call) cancelForReplacement(s *step, base *claim) {
	f := x.moveBy(s, base, cancelling, causeCancel)
	f.status.cancelledBy = s.began
	x.record(&f, nil, base)
	x.relate(base.at, relVacated, 0)
}

// makeWayFor must come just before the fact that commits c with an amount.
func (x *call) makeWayFor(c *claim, amount int64) {
	n := x.graph.at(c.at)
	if n.follows == 0 {
		return
	}
	base := x.claimAt(n.follows)
	if n.how == relAmends && (base.state != committed || base.flags.has(flagDisputed)) {
		// The call has changed an effect that ended meanwhile, wholly or in part.
		f := x.move(c, c.state, causeNoted)
		f.status.flags |= flagDisputed
		x.record(&f, nil, c)
	}
	if base.state != committed {
		return // It was cancelled first, or has ended at its provider.
	}
	f := x.move(base, amended, causeSucceeded)
	f.attempt = x.attemptOf(c.at)
	switch {
	case n.how != relAmends:
		f.status.state, f.status.cancelledBy = cancelling, f.attempt
		f.status.flags |= flagSwapped
	case amount != base.amount || c.heldSlot() != base.heldSlot():
		f.status.flags |= flagChanged
	}
	x.record(&f, nil, base)
}

// attemptOf returns the attempt that was granted a claim.
func (t *Task) attemptOf(claim offset) offset {
	var granted fact
	t.readKind(claim, factGranted, &granted)
	return granted.attempt
}

// chainOf lists the effects that an amendment has changed, the original first.
func (t *Task) chainOf(c *claim) (chain []*v1.Amended) {
	for at := t.graph.amendedBy(c.at); at != 0; at = t.graph.amendedBy(at) {
		base := t.claimAt(at)
		chain = append([]*v1.Amended{{Token: base.tokenText(), Receipt: t.payload(base.receipt), Amount: base.amount}}, chain...)
	}
	// The original's receipt and the latest are the likeliest to be needed.
	room := MaxPayloadBytes
	for i := len(chain) - 1; i > 0; i-- {
		room -= len(chain[i].Receipt)
		if room < 0 {
			chain[i].Receipt = nil
		}
	}
	return chain
}
