package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/requests"
)

// A call of a turn may be handed an effect that stands. Earlier calls can outdate that, and later ones count on it.

// outdates reports whether the calls so far would leave an effect unfit to be handed to a call with some needs.
func (u *turn) outdates(effect *claim, needs []*v1.Need) bool {
	if u.hasNeeds(effect) {
		outgrows := func(c *turnCall) bool {
			isWanted := func(wanted slot) bool { return wanted.overlaps(&c.verdict.slot) }
			return c.verdict.ruling == claimGranted && !requests.FollowsUp(c.request) && !requests.Amends(c.request) && slices.ContainsFunc(u.graph.at(effect.at).wants, isWanted)
		}
		return slices.ContainsFunc(u.standingNeeds(effect), u.loses) || slices.ContainsFunc(u.planned, outgrows)
	}
	_, unmet := u.findNeeds(slices.DeleteFunc(slices.Clone(needs), u.books), nil)
	return unmet == nil && slices.ContainsFunc(needs, u.books)
}

// handedOutdated is nil unless an earlier call is handed an effect that has changed since the view, as when its refund has failed.
// The step counts on it from then on, so whatever it asks next is STALE.
func (u *turn) handedOutdated() *objection {
	o := objection{kind: viewStale, view: u.viewOf(u.step, u.seen)}
	for _, effect := range u.handed {
		if ch := u.lastChangeOf(effect); ch != nil && effect.stands() {
			o.addIfUnseen(u.rulebook, u.step, ch, nil)
		}
	}
	return o.ifAny()
}

// repeatsPlanned reports whether a claim will be handed what an earlier call makes, or else take its place. One that would do
// neither differs from it: its needs name a booking that the first was not for, or one of those has gone since.
func (u *turn) repeatsPlanned(r *v1.ClaimRequest) bool {
	i := slices.IndexFunc(u.planned, func(c *turnCall) bool { return c.verdict.ruling == claimGranted && u.sameClaim(c.request, r) })
	if i < 0 || requests.FollowsUp(r) || r.IfDiffers != v1.IfDiffers_IF_DIFFERS_REFUSE && !decidesItself(r) {
		return i >= 0
	}
	first := u.planned[i]
	isNeeded := func(c *turnCall) bool { return slices.ContainsFunc(r.Needs, c.meets) }
	if slices.ContainsFunc(u.planned[i+1:], isNeeded) {
		return false
	}
	had := u.standingFor(first.Claim.Needs)
	isNew := func(base *claim) bool { return len(first.Claim.Needs) > 0 && !hasClaim(had, base) }
	goesSince := func(base *claim) bool { return u.dry.removes(base) && !first.verdict.dry.removes(base) }
	return !slices.ContainsFunc(u.standingFor(r.Needs), isNew) && !slices.ContainsFunc(had, goesSince)
}
