package ledger

import (
	"cmp"
	"slices"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/wire"
)

// A claim may need other effects, as a charge needs its bookings. When one of those bases goes,
// the claim is unfounded, and the step that ended the base must deal with it before it finishes.

// dependentsPerCommand bounds what the loss of a base costs at once. Upkeep commands do the rest.
const dependentsPerCommand = 64

// An unmetNeed says why a list of needs does not hold.
type unmetNeed struct {
	unknownToken string
	intent       *v1.Intent // It matches no effect, or too many.
	after        *v1.Need   // It is one of these, and no need.
	tooMany      bool
	inGroup      bool   // It matches another claim of the same group, which is not made yet.
	inTheWay     *claim // It does not stand, or is not final.
	leaving      bool   // The claim itself would take it away.
}

// waitable reports whether the need may yet be met with no help from the caller.
func (u *unmetNeed) waitable() bool {
	c := u.inTheWay
	return c != nil && !u.leaving && (c.state == claimed || c.state == inDoubt || c.flags.has(flagPending))
}

// findNeeds returns the effects that a list of needs names, in the order of their grants. leaving,
// which may be nil, is about to be replaced or swapped, and so meets no need.
func (t rulebook) findNeeds(needs []*v1.Need, leaving *claim) (bases []*claim, unmet *unmetNeed) {
	return t.findNeedsAfter(&dryRun{}, needs, leaving)
}

// findNeedsOf is findNeeds for a claim that is being judged, which may be dry or in a group.
func (t rulebook) findNeedsOf(r *v1.ClaimRequest, v *claimVerdict) ([]*claim, *unmetNeed) {
	for _, need := range r.Needs {
		booksIt := func(p plannedClaim) bool {
			return p.overlaps(new(slotOf(need.Intent))) && len(t.effectsFilling(&p.slot)) == 0
		}
		if v.grouped && need.Intent != nil && slices.ContainsFunc(v.dry.beside, booksIt) {
			return nil, &unmetNeed{intent: need.Intent, inGroup: true}
		}
	}
	return t.findNeedsAfter(&v.dry, r.Needs, v.leaving())
}

// findNeedsAfter leaves out what a dry run takes away, unless a claim beside it would meet that need in its place.
func (t rulebook) findNeedsAfter(dry *dryRun, needs []*v1.Need, leaving *claim) (bases []*claim, unmet *unmetNeed) {
	for _, need := range needs {
		metAgain := need.Intent != nil && len(dry.beside) > 0 && dry.overlaps(new(slotOf(need.Intent)))
		isLeaving := func(c *claim) bool { return leaving != nil && c.at == leaving.at || dry.removes(c) && !metAgain }
		var named []*claim
		if need.Intent != nil {
			wanted := slotOf(need.Intent)
			named = t.firstHolders(&wanted, limits.MaxNeeds-len(bases)+1)
			tooMany := len(bases)+len(named) > limits.MaxNeeds
			named = slices.DeleteFunc(named, func(c *claim) bool { return isLeaving(c) || c.flags.has(flagWrittenOff) })
			if len(named) == 0 || tooMany {
				return nil, &unmetNeed{intent: need.Intent, tooMany: tooMany}
			}
		} else if c := t.findClaimByText(need.Token); c != nil {
			named = []*claim{t.unchangedHeir(c)}
		} else {
			return nil, &unmetNeed{unknownToken: need.Token}
		}
		for _, c := range named {
			if !c.meetsNeeds() || isLeaving(c) {
				return nil, &unmetNeed{inTheWay: c, leaving: isLeaving(c)}
			}
		}
		bases = append(bases, named...)
	}
	slices.SortFunc(bases, byAge)
	return slices.CompactFunc(bases, func(a, b *claim) bool { return a.at == b.at }), nil
}

// meetsNeeds reports whether a claim's effect stands, and is final.
func (c *claim) meetsNeeds() bool {
	return c.state == committed && !c.assumed() && !c.flags.has(flagPending|flagDisputed|flagAmountUnknown)
}

func (x *call) refuseUnmet(u *unmetNeed) *v1.Result {
	switch c := u.inTheWay; {
	case u.after != nil:
		return x.refuseAsEarly(u)
	case u.tooMany:
		return x.errorf(connect.CodeInvalidArgument, "needs: with those that match the intent %q they name over %d effects; split the claim, and give each part a subject or a span to need",
			u.intent.Kind, limits.MaxNeeds)
	case u.inGroup:
		return x.refuse(v1.Reason_REASON_UNMET, nil, "it needs an effect of the kind %q that its own group claims; claim it once that is committed", u.intent.Kind)
	case u.intent != nil:
		return x.refuse(v1.Reason_REASON_UNMET, nil, "it needs an effect of the kind %q, and none stands that matches", u.intent.Kind)
	case c == nil:
		return x.unknownToken(u.unknownToken)
	case u.leaving:
		return x.refuse(v1.Reason_REASON_UNMET, []*claim{c}, "it needs the effect that it would take away: %v", c)
	case c.flags.has(flagDisputed):
		return x.refuse(v1.Reason_REASON_UNMET, []*claim{c}, "it needs an effect that a person must look at: %v, and a part of it has ended", c)
	case c.state == committed && c.flags.has(flagAmountUnknown):
		return x.refuse(v1.Reason_REASON_UNMET, []*claim{c}, "it needs an effect whose amount is unknown, until a person gives it: %v", c)
	case c.state == committed && c.assumed():
		return x.refuse(v1.Reason_REASON_UNMET, []*claim{c}, "it needs an effect that is only assumed, until a person settles that as EXISTS: %v; for mere order, use after", c)
	case c.state == duplicate:
		return x.refuse(v1.Reason_REASON_UNMET, []*claim{c}, "it needs an effect that should not stand, until a person settles that as CANCELLED or KEPT: %v", c)
	case c.state == committed:
		return x.refuse(v1.Reason_REASON_UNMET, []*claim{c}, "it needs an effect that is not final: %v, and its provider has yet to confirm it", c)
	}
	return x.refuse(v1.Reason_REASON_UNMET, []*claim{u.inTheWay}, "it needs an effect that does not stand: %v", u.inTheWay)
}

// standingNeeds returns a claim's bases, as amended since, that have not gone.
func (t *taskState) standingNeeds(c *claim) (bases []*claim) {
	for _, at := range t.graph.at(c.at).needs {
		if base := t.unchangedHeir(t.claimAt(at)); !base.gone() {
			bases = append(bases, base)
		}
	}
	return bases
}

// confirmedNeeds is standingNeeds for a tool, which must not count on an amendment that has failed, or may yet.
// One can come between a grant and its repeat.
func (t rulebook) confirmedNeeds(c *claim) []*claim {
	bases := t.standingNeeds(c)
	for i, base := range bases {
		at := t.graph.amendedBy(base.at)
		if at != 0 && base.flags.has(flagPending|flagEnded) && !t.claimAt(at).flags.has(flagChanged) {
			bases[i] = t.claimAt(at)
		}
	}
	return bases
}

// gone reports whether an effect has been cancelled, replaced, ended or changed.
func (s *status) gone() bool {
	switch s.state {
	case amended:
		return s.flags.has(flagChanged)
	case compensated, duplicate:
		return s.commitSeq != 0
	}
	return false
}

// loseIfGone records the loss of an effect, and of those that it had amended without a change.
func (x *call) loseIfGone(c *claim) {
	if !c.gone() {
		return
	}
	by := c.cancelledBy
	if c.state == amended {
		by = x.attemptOf(x.graph.at(c.at).successor)
	}
	for at := c.at; at != 0; at = x.graph.amendedBy(at) {
		if len(x.graph.at(at).dependents) > 0 && !x.graph.isLost(at) {
			x.relate(at, relLost, by)
		}
	}
}

func (x *call) tellDependent(l loss) {
	dependents := x.graph.at(l.base).dependents
	c := x.claimAt(dependents[len(dependents)-1])
	x.followLostBases(c) // First, or the slot of an amendment would pass for a need by intent.
	x.wantAmendedBases(c)
	f := x.move(c, c.state, causeBaseLost)
	// This one fact deals with all of its lost bases, so a step that ended a later one must not be let off.
	for _, other := range x.graph.losses {
		if other.by != 0 && slices.Contains(x.graph.at(c.at).needs, other.base) {
			l = other
		}
	}
	f.attempt = l.by
	f.status.ends = c.ends&^endsOfBasis | endBaseLost
	if !c.flags.has(flagKept) {
		f.status.blamed = cmp.Or(l.by, c.blamed)
	}
	x.record(&f, nil, c)
}

// wantAmendedBases is for a claim that is about to lose bases. One that named a booking by token, or is from before level 2, has no
// want for it, and would forget that it still stands as amended. So it is given that slot.
func (x *call) wantAmendedBases(c *claim) {
	had := x.graph.at(c.at).wants
	wants := slices.Clone(had)
	for _, at := range x.graph.at(c.at).needs {
		if !x.graph.isLost(at) {
			continue
		}
		base := x.unchangedHeir(x.claimAt(at))
		if base.state == amended && !slices.ContainsFunc(had, func(wanted slot) bool { return base.overlaps(&wanted) }) {
			wants = append(wants, x.heir(base).heldSlot())
		}
	}
	x.noteWantedSlots(c, wants)
}

// noteUnfounded follows each moved fact, so that a Finish can tell whether its view shows the claim as unfounded.
func (x *call) noteUnfounded(c *claim, was *status, why cause) {
	if c.unfounded() && (!was.unfounded() || why == causeBaseLost) {
		x.note(0, c.at, &wire.Note{Unfounded: true})
	}
}

func (x *call) cancelIfUnfounded(c *claim) {
	x.cancelIfPassed(c)
	asked := c.ends.has(endBaseLost) && c.flags.has(flagCancelOnLoss)
	closeWill := x.closure != nil && x.closure.cancel
	if !asked || closeWill || c.state != committed && c.state != found || x.openSuccessor(c) != nil {
		return
	}
	if x.mayRestOnLaterNeeds(c) {
		x.setFlags(c, c.flags&^flagCancelOnLoss)
		return
	}
	if x.kept(c) {
		x.unblame(c)
		return
	}
	f := x.move(c, cancelling, causeCancel)
	f.attempt, f.status.cancelledBy = c.blamed, c.blamed
	f.status.want = wantedForNeeds
	x.record(&f, nil, c)
}

// unblame lets the step that made an effect unfounded finish, because the effect cannot be undone.
// It stays listed for a person.
func (x *call) unblame(c *claim) {
	if c.blamed != 0 {
		f := x.move(c, c.state, causeNoted)
		f.status.blamed = 0
		x.record(&f, nil, c)
	}
}

// unfoundedBy returns claims that a step has left without a base, and has yet to deal with.
func (t rulebook) unfoundedBy(s *step) []*claim {
	if t.graph == nil {
		return nil
	}
	unfounded := t.blamedOn(s, limits.MaxRefusalClaims)
	for _, l := range t.graph.losses {
		if len(unfounded) == 0 && l.by != 0 && t.stepNameOf(l.by) == s.name {
			unfounded = append(unfounded, t.claimAt(t.graph.at(l.base).dependents[0]))
		}
	}
	return unfounded
}

// rebase keeps an effect, on the given bases in place of those that it had.
func (x *call) rebase(s *step, c *claim, needs []*v1.Need, bases []*claim) {
	watched := x.inPlaceOfLostBases(c)
	if c.ends&endsOfBasis == endPresumed && x.hasBases(c, bases) && slices.ContainsFunc(watched, x.leftUnpaidBy(c)) {
		x.noteWants(c, needs) // It stays listed, and a repeat records nothing.
		return
	}
	x.setBases(c, bases)
	x.noteWants(c, needs)
	if c.ends.has(endsOfBasis) {
		unpaid := x.goOnWatching(c, watched)
		f := x.move(c, c.state, causeRebased)
		f.attempt, f.status.ends, f.status.blamed = s.began, c.ends&^endsOfBasis|unpaid, 0
		x.record(&f, nil, c)
	}
	x.relistAll(x.followersOfNeeds(c))
}

func (t rulebook) hasBases(c *claim, bases []*claim) bool {
	return slices.EqualFunc(t.graph.at(c.at).needs, bases, func(at offset, base *claim) bool { return at == base.at })
}

// setBases says that a claim fits these effects as they are now.
func (x *call) setBases(c *claim, bases []*claim) {
	bases = slices.DeleteFunc(bases, func(base *claim) bool { return base.at == c.at })
	same := x.hasBases(c, bases)
	if !same || c.ends.has(endsOfBasis) {
		x.noteBasis(c, basis{since: x.history.End()})
	}
	if !same {
		x.relate(c.at, relNoNeeds, 0)
		for _, base := range bases {
			x.relate(c.at, relNeeds, base.at)
		}
	}
}
