package ledger

import (
	"cmp"
	"slices"

	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/wire"
)

// A charge fitted its bookings at one point in the history: its grant, or when a step or a person last kept it.
// misfitOf compares them as they were then with what they are now. A charge of 300 is granted at 5, and its room is
// corrected from 300 to 450 at 9. The charge is unfounded until the room costs 300 again, or somebody keeps it.

// A basis is what that comparison needs besides a claim's bases and wants. See wire.Basis.
type basis struct {
	since              offset
	lineages, presumed []offset
}

func (b *basis) code(c *codec) {
	history.Number(c, &b.since)
	codeOffsets(c, &b.lineages)
	codeOffsets(c, &b.presumed)
}

func converted[To, From ~uint64](numbers []From) (list []To) {
	for _, n := range numbers {
		list = append(list, To(n))
	}
	return list
}

func basisIn(b *wire.Basis) basis {
	return basis{offset(b.Since), converted[offset](b.Lineages), converted[offset](b.Presumed)}
}

// basisOf returns a copy.
func (g *graph) basisOf(claim offset) basis {
	b := g.at(claim).trouble().basis
	return basis{cmp.Or(b.since, claim), slices.Clone(b.lineages), slices.Clone(b.presumed)}
}

func (x *call) noteBasis(c *claim, b basis) {
	x.note(0, c.at, &wire.Note{Basis: &wire.Basis{Since: uint64(b.since), Lineages: converted[uint64](b.lineages), Presumed: converted[uint64](b.presumed)}})
}

func (g *graph) setBasis(claim offset, b basis) {
	g.trackBasis(claim, -1)
	g.editTroubles(claim).basis = b
	g.trackBasis(claim, +1)
}

// forgetBasis is for a claim that has gone, and is not wanted.
func (g *graph) forgetBasis(claim offset) {
	if g.at(claim).trouble().basis.since != 0 {
		g.setBasis(claim, basis{})
	}
}

// trackBasis adds a claim to the followers of the lineages that its basis names, or takes it out.
func (g *graph) trackBasis(claim offset, sign int) {
	for _, first := range g.at(claim).trouble().basis.lineages {
		if g.nodes[first] == nil { // A claim that was rebased may need a later one, which is loaded after it.
			g.edit(first)
		}
		if n := g.nodes[first]; sign > 0 {
			n.followers = withOffset(n.followers, claim)
		} else {
			n.followers = withoutOffset(n.followers, claim)
		}
	}
}

// followersOf returns the first claims that needed an effect of some claim's lineage by its token, and have lost it.
func (g *graph) followersOf(member offset) []offset {
	all := g.at(g.lineageOf(member)).followers
	return slices.Clone(all[:min(len(all), dependentsPerCommand)])
}

// misfitOf says whether a claim that holds its slot still fits its bookings.
func (t rulebook) misfitOf(c *claim) ends {
	n, b := t.graph.at(c.at), t.graph.basisOf(c.at)
	repriced := func(base offset) bool { return t.repricedSince(base, b.since) }
	changed := func(booking offset) bool { return t.unchangedHeir(t.claimAt(booking)).gone() || repriced(booking) }
	switch {
	case c.ends.has(endBaseLost): // What has gone never comes back, so it is no longer among the claim's bases.
		return endBaseLost
	case slices.ContainsFunc(n.needs, repriced), t.isOutgrown(c), c.ends.has(endOutgrown) && t.hasUnknownWants(c):
		return endOutgrown
	case t.firstDoubted(c, b) != 0, slices.ContainsFunc(b.presumed, changed), slices.ContainsFunc(t.inPlaceOfLostBases(c), t.leftUnpaidBy(c)):
		return endPresumed
	}
	return 0
}

// repricedSince reports whether corrections have left an effect at another amount than it had at a point in the history.
func (t rulebook) repricedSince(effect, since offset) bool {
	correction := t.firstCorrection(effect, since)
	return correction != nil && t.unchangedHeir(t.claimAt(effect)).amount != correction.before
}

// amountAsOf is an effect's amount without the corrections since a point in the history.
func (t rulebook) amountAsOf(effect, since offset) int64 {
	if correction := t.firstCorrection(effect, since); correction != nil {
		return correction.before
	}
	return t.claimAt(effect).amount
}

func (t rulebook) firstCorrection(effect, since offset) *recount {
	for at := effect; at != 0; at = t.graph.amendmentOf(at) {
		for _, correction := range t.graph.at(at).trouble().corrections {
			if correction.move > since {
				return &correction
			}
		}
	}
	return nil
}

// isOutgrown reports whether a claim's wants name an effect that it was not made for.
func (t rulebook) isOutgrown(c *claim) bool {
	for effect := range t.namedByNeeds(c) {
		// A room that is back because its cancellation failed is listed itself, and is not to be paid for.
		isBack := effect.state == duplicate && effect.flags.has(flagUndoFailed)
		if effect.commitSeq != 0 && !t.hasBase(c.at, effect) && !isBack && effect.at != t.graph.amendedBy(c.at) {
			return true
		}
	}
	return false
}

// watchDroppedNeeds follows the grant of a charge. If it leaves out a flight that the one before it paid for, it is listed
// for as long as that stands with no charge of its own.
func (x *call) watchDroppedNeeds(c *claim, priced bool) ends {
	earlier := x.graph.at(c.at).predecessor()
	if earlier == 0 || c.books() || !x.hasNeeds(c) {
		return 0
	}
	paidFor, _ := x.unpaidBy(x.claimAt(earlier))
	if x.isStatedPayment(x.claimAt(earlier)) {
		paidFor = append(paidFor, x.droppedSilently(c, x.claimAt(earlier), priced)...)
	}
	return x.watchUnpaid(c, paidFor, basis{since: c.at})
}

// goOnWatching is for a charge that is amended or kept, and so fits the needs that it has now. watched were in the lineages
// of its old basis. A flight among them stays unpaid, unless the charge's total has come to cover it.
func (x *call) goOnWatching(c *claim, watched []*claim) ends {
	if c.books() || x.watchUnpaid(c, watched, basis{since: x.history.End()}) == 0 {
		return 0
	}
	if x.paysExactly(c, x.refundedOf(c)) {
		x.needWhatMatchesNow(c)
		return 0
	}
	return endPresumed
}

// watchUnpaid gives a charge a basis with the lineages of those bookings that it leaves unpaid, if there are any.
func (x *call) watchUnpaid(c *claim, bookings []*claim, b basis) ends {
	for _, booking := range bookings {
		if len(b.lineages) < limits.MaxRefusalClaims && booking.state != duplicate && x.leftUnpaidBy(c)(booking) {
			b.lineages = withOffset(b.lineages, x.graph.lineageOf(booking.at))
		}
	}
	if len(b.lineages) == 0 {
		return 0
	}
	x.noteBasis(c, b)
	return endPresumed
}

// stopWatchingPaid lets a charge forget the bookings that it has dropped, once another pays for them. That one answers for them from then on.
func (x *call) stopWatchingPaid(c *claim) {
	if c.ends.has(endBaseLost) {
		return
	}
	for _, booking := range x.inPlaceOfLostBases(c) {
		if booking.amount > 0 && !x.hasBase(c.at, booking) && !x.leftUnpaidBy(c)(booking) {
			b := x.graph.basisOf(c.at)
			b.lineages = withoutOffset(b.lineages, x.graph.lineageOf(booking.at))
			x.noteBasis(c, b)
		}
	}
}

// leftUnpaidBy tells the bookings with a price that neither a charge needs, nor any claim outside its lineage.
func (t rulebook) leftUnpaidBy(charge *claim) func(*claim) bool {
	isAnother := func(at offset) bool {
		return t.graph.lineageOf(at) != t.graph.lineageOf(charge.at) && t.claimAt(at).state.holds()
	}
	return func(booking *claim) bool {
		return booking.amount > 0 && !t.hasBase(charge.at, booking) && t.isBooking(booking) && !slices.ContainsFunc(t.dependentsOfChain(booking), isAnother)
	}
}

// namedNow returns the claims that a claim's needs name, by intent or through their lineages, oldest first.
func (t rulebook) namedNow(c *claim) []*claim {
	named := append(take(t.firstNamedByNeeds(c, limits.MaxNeeds), 2*limits.MaxNeeds), t.inPlaceOfLostBases(c)...)
	return oldestOf(slices.DeleteFunc(named, func(other *claim) bool { return other.at == t.graph.at(c.at).follows }), limits.MaxNeeds)
}

// followLostBases is for a claim that is about to lose bases. It goes on needing the lineages of those that it named by token.
func (x *call) followLostBases(c *claim) {
	n, b := x.graph.at(c.at), x.graph.basisOf(c.at)
	had := len(b.lineages)
	for _, at := range n.needs {
		if !x.graph.isLost(at) {
			continue
		}
		if base := x.claimAt(at); !slices.ContainsFunc(n.wants, func(wanted slot) bool { return base.overlaps(&wanted) }) {
			b.lineages = withOffset(b.lineages, x.graph.lineageOf(at))
		}
	}
	if len(b.lineages) > had {
		x.noteBasis(c, b)
	}
}

// inPlaceOfLostBases returns what stands in the lineages that a claim's basis names.
func (t rulebook) inPlaceOfLostBases(c *claim) (effects []*claim) {
	for _, first := range t.graph.at(c.at).trouble().basis.lineages {
		last := t.lastMade(t.graph.latestOf(first))
		if last != nil && (last.state == committed || last.state == cancelling) && !last.flags.has(flagWrittenOff) && last.at != c.at {
			effects = append(effects, last)
		}
	}
	return effects
}

// needWhatMatchesNow is for an unfounded claim that fits its bookings as they are now. It is listed again when any of these changes.
func (x *call) needWhatMatchesNow(c *claim) {
	x.setBases(c, slices.DeleteFunc(x.namedNow(c), func(base *claim) bool { return base.state != committed }))
}

// addsToNeeds reports whether a claim that is being committed may leave another unfounded. An amendment
// that takes over its base's slot adds nothing: if it changes the amount, the base has gone.
func (t rulebook) addsToNeeds(c *claim) bool {
	if t.graph == nil {
		return false
	}
	if at := t.graph.amendedBy(c.at); at != 0 {
		if base := t.claimAt(at); base.state == amended && base.heldSlot() == c.heldSlot() {
			return false
		}
	}
	return len(take(t.wanting(c, wantsOfFounded), 1)) > 0
}

// corrected reports whether a move changes the amount of an effect that stands.
func (t rulebook) corrected(was, next *status) bool {
	return was.state == committed && next.state == committed && was.amount != next.amount
}

// correctsNeeds reports whether a move changes the amount of an effect that other claims need.
func (t rulebook) correctsNeeds(c *claim, next *status) bool {
	return t.corrected(&c.status, next) && len(t.dependentsOfChain(c)) > 0
}

// noteCorrection follows a move.
func (x *call) noteCorrection(c *claim, was *status) {
	if x.corrected(was, &c.status) && (len(x.dependentsOfChain(c)) > 0 || len(x.silentChargesFor(c)) > 0) {
		x.note(0, c.at, &wire.Note{AmountWas: new(was.amount)})
	}
}

// nextUntold returns an added or corrected effect that may have dependents left to compare, or nil.
func (t *taskState) nextUntold() *claim {
	if t.active.loose == nil {
		return nil
	}
	return t.active.loose.untold.Next(0, oldestFirst)
}

// tellOfChange lists one claim that an added effect leaves unfounded, or some whose fit a correction has changed. Or else
// it notes that none is left.
func (x *call) tellOfChange(effect *claim) {
	x.told++
	for at := range x.wanting(effect, wantsOfFounded) {
		if !effect.gone() && !x.hasBase(at, effect) && !x.hasBase(at, x.heir(effect)) {
			c := x.claimAt(at)
			x.setEnds(c, c.ends&^endsOfBasis|endOutgrown)
			return
		}
	}
	if x.listUnpaid(effect) && x.relistForCorrection(effect) {
		x.setFlags(effect, effect.flags&^flagUntold)
	}
}

// relistForCorrection reports whether it has come to the last of an effect's dependents.
func (x *call) relistForCorrection(effect *claim) bool {
	if len(x.graph.at(effect.at).trouble().corrections) == 0 {
		return true
	}
	for base := effect.at; base != 0; base = x.graph.amendedBy(base) {
		for _, at := range slices.Clone(x.graph.at(base).dependents) {
			listed := x.activeAt(at) // One that is listed is in memory, so those that are done cost no read.
			if (listed != nil && listed.unfounded()) == x.repricedSince(base, x.graph.basisOf(at).since) {
				continue
			}
			if !x.relistInTime(at) {
				return false
			}
		}
	}
	return true
}

// tellSilentCharges follows a move. A charge that states no needs is presumed to be for the bookings that stood at its basis.
func (x *call) tellSilentCharges(booking *claim, was *status) {
	wentNow := booking.gone() && !was.gone()
	if !wentNow && !x.corrected(was, &booking.status) || x.closure != nil && x.closure.cancel {
		return
	}
	for _, c := range x.silentChargesFor(booking) {
		b := x.graph.basisOf(c.at)
		if len(b.presumed) < limits.MaxRefusalClaims && !slices.Contains(b.presumed, booking.at) {
			b.presumed = withOffset(b.presumed, booking.at)
			x.noteBasis(x.claimAt(c.at), b)
		}
		x.relist(c.at)
	}
}

// silentChargesFor returns the first charges that state no needs, and were made or kept after a booking, or paid for it in advance.
// If some are for
// the booking's subject, or for none, those of other subjects are left out.
func (t rulebook) silentChargesFor(booking *claim) (charges []*claim) {
	if t.isPayment(booking) || booking.provider == shadowProvider {
		return nil
	}
	unrelated := func(c *claim) bool {
		switch {
		case !t.isPayment(c) || c.state.late():
			return true
		case t.hasNeeds(c):
			return !t.paidSilentlyFor(c, booking)
		}
		return t.graph.basisOf(c.at).since < t.graph.original(booking.at) && !t.paidInAdvance(c, booking)
	}
	for _, kind := range t.chargeKinds() {
		scope := slot{kind: kind, subject: booking.heldSlot().subject}.atAnyTime()
		near := t.holders(&scope)
		if len(near) == 0 && scope.subject != "" {
			scope.subject = ""
			near = t.holders(&scope)
		}
		if len(near) == limits.MaxRefusalClaims {
			near = t.holdersBut(&scope, limits.MaxNeeds, func(at offset) bool {
				n := t.graph.at(at)
				return len(n.needs)+len(n.wants) > 0 && n.how != relAmends
			})
		}
		charges = append(charges, slices.DeleteFunc(near, unrelated)...)
	}
	return charges
}

// paidSilentlyFor reports whether a sale has needs, and one of its parts may be for a booking that it did not name: the charge or a
// capture that opened it with none, or an add by the booking's own step of at least its price.
func (t rulebook) paidSilentlyFor(sale, booking *claim) bool {
	if t.graph.amendedBy(sale.at) == 0 || t.hasBase(sale.at, booking) {
		return false
	}
	booked := t.firstPart(booking)
	return slices.ContainsFunc(t.partsOf(sale), func(part *claim) bool {
		switch purpose := part.purpose(); {
		case part.failed() || !booked.books() || booked.amount == 0:
			return false
		case (purpose == purposeAdd || purpose == purposeCapture) && part.at > booked.at && part.stepName == booked.stepName && part.details().own >= booked.amount:
			return len(t.dependentsOfChain(booking)) == 0 && t.lastChangeOf(booking) != nil && len(t.newNeedsOf(part)) == 0
		case purpose == purposeCharge || purpose == purposeCapture:
			return (part.at > t.graph.lineageOf(booked.at) || t.paidInAdvance(part, booking)) && len(t.partsNeededAtGrant(part)) == 0
		}
		return false
	})
}

// newNeedsOf returns the first parts of the effects that a part was granted for, and the part before it was not.
func (t rulebook) newNeedsOf(part *claim) []offset {
	needs := t.needsAtGrant(part)
	if t.graph.amendedBy(part.at) == 0 || t.onlyHeld(t.baseOf(part)) {
		return needs
	}
	had := t.needsAtGrant(t.baseOf(part))
	return slices.DeleteFunc(needs, func(at offset) bool { return slices.Contains(had, at) })
}

func (t rulebook) wasFirstFor(part, booking *claim) bool {
	return slices.Contains(t.newNeedsOf(part), t.graph.original(booking.at))
}

// paidInAdvance reports whether a step made a charge when nothing stood that it could be for, and then a booking.
// A hold leaves it to its capture to say what it is for.
func (t rulebook) paidInAdvance(payment, booking *claim) bool {
	first := t.firstPart(payment)
	return first.purpose() == purposeCharge && first.commitSeq == 1 && first.stepName == t.firstPart(booking).stepName
}

// maxChargeKinds bounds the searches that follow the change of a booking.
const maxChargeKinds = 32

// chargeKinds returns the kinds that may have charges with no needs.
func (t *taskState) chargeKinds() []string {
	if t.graph == nil {
		return []string{paymentKind}
	}
	return append(slices.Clip(t.graph.chargeKinds), paymentKind)
}

// noteChargeKind follows the grant of a claim that states no needs.
func (x *call) noteChargeKind(c *claim) {
	if c.purpose() != purposeCharge && c.purpose() != purposeHold {
		return
	}
	if kinds := x.chargeKinds(); len(kinds) < maxChargeKinds && !slices.Contains(kinds, c.kind) {
		x.note(0, c.at, &wire.Note{ChargeKind: true})
	}
}
