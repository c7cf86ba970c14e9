package ledger

import (
	"cmp"
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// An attempt may ask for one thing, and go on with another that stands in its slot. It may then go on with the wrong price too.

// A keptEffect stands in place of a dearer or cheaper one that a call asked for.
type keptEffect struct {
	effect *claim
	asked  int64 // 0 if nothing on record says.
}

// keptUnasked returns those of the live attempt. It was handed each by if_differs, or was refused over it and has left it standing.
func (t rulebook) keptUnasked(s *step, mayCount func(effect offset, kind uint64) bool) (kept []keptEffect) {
	add := func(c *claim, asked *int64) {
		isKnown := func(k keptEffect) bool { return k.effect.at == c.at }
		if c.amount != 0 && (asked == nil || *asked != c.amount) && t.heir(c).state == committed && !slices.ContainsFunc(kept, isKnown) {
			kept = append(kept, keptEffect{c, *cmp.Or(asked, new(int64))})
		}
	}
	for _, b := range s.book.all() {
		if b.reachedBy == s.began && b.base == 0 && b.part != 0 && b.place > b.part && mayCount(b.part, b.topic.kind) {
			if n := t.noteOf(b); wasKept(n) || n.Refused == v1.Reason_REASON_DIFFERS && n.AskedAmount != nil && !n.FollowsUp && s.hasLink(linkRelies, b.part) {
				add(t.claimAt(b.part), n.AskedAmount)
			}
		}
	}
	for _, at := range s.linked(linkAtOdds) {
		if c := t.claimAt(at); c.state == committed && !t.owes(s, c) && mayCount(at, regionOf(c.heldSlot()).topic.kind) {
			add(c, nil)
		}
	}
	return kept
}

// doubtKeptCharges is for an attempt that is about to finish. It asked to charge 900, has kept an earlier charge of 450 that names no
// needs, and has booked a room of 900. Nothing else ties that room to the charge.
func (x *call) doubtKeptCharges(s *step) {
	if s.links == nil && (s.book == nil || !s.isRetry()) {
		return
	}
	isEarlier := func(at offset, _ uint64) bool { return at < s.began || s.entry(at) == nil }
	for _, k := range x.keptUnasked(s, isEarlier) {
		charge := x.heir(k.effect)
		if x.firstPart(charge).purpose() != purposeCharge || x.hasNeeds(charge) || charge.ends.has(endsOfBasis) {
			continue
		}
		price, bookedSince := int64(0), false
		for _, ch := range x.priceChangesOf(s, nil) {
			if ch.after != nil && x.leftUnpaidBy(charge)(ch.after) {
				price, bookedSince = plus(price, ch.price()), bookedSince || x.attemptOf(ch.after.at) > charge.at
			}
		}
		if bookedSince && price != plus(charge.totals().paid, x.refundedOf(charge)) && !x.hasPaidSince(s, charge) {
			for part := charge; part != nil; part = x.openSuccessor(part) { // Another step's follow-up may be under way.
				x.doubtAmount(part)
				x.setEnds(part, part.ends|endPresumed)
			}
		}
	}
}

// hasPaidSince reports whether a step has made another payment after a charge, which may be for what that leaves open.
func (t rulebook) hasPaidSince(s *step, charge *claim) bool {
	return slices.ContainsFunc(lastOf(s.claims, callsSearched), func(e stepClaim) bool {
		return e.at > charge.at && e.state == committed && t.isStatedPayment(t.claimOf(&e))
	})
}
