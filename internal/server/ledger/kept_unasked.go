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

// doubtIfKeptApart is for an attempt that is about to finish. Only its step ties a payment with no needs to its bookings, and a retry
// may have kept the one and chosen the other anew. It asks to charge 900, keeps the charge of 450, and books a room of 900.
func (x *call) doubtIfKeptApart(s *step) {
	if s.links == nil && (s.book == nil || !s.isRetry()) {
		return
	}
	kept := x.keptUnasked(s, func(at offset, _ uint64) bool { return at < s.began || s.entry(at) == nil })
	if len(kept) == 0 {
		return
	}
	payments := x.silentPaymentsOf(s)
	if len(payments) == 0 || payments[0].ends.has(endsOfBasis) || !x.wasKeptApart(s, payments, kept) {
		return
	}
	for part := payments[0]; part != nil; part = x.openSuccessor(part) { // Another step's follow-up may be under way.
		x.doubtAmount(part)
		x.setEnds(part, part.ends|endPresumed)
	}
}

// silentPaymentsOf returns the latest payments with no needs that a step has made or been handed, oldest first.
func (t rulebook) silentPaymentsOf(s *step) (payments []*claim) {
	add := func(c *claim) {
		if sale := t.heir(c); sale.state == committed && t.isStatedPayment(sale) && !t.onlyHeld(sale) && !t.hasNeeds(sale) && !hasClaim(payments, sale) {
			payments = append(payments, sale)
		}
	}
	for _, e := range lastOf(s.claims, callsSearched) {
		add(t.claimOf(&e))
	}
	for _, at := range lastOf(s.linked(linkRelies), callsSearched) {
		add(t.claimAt(at))
	}
	slices.SortFunc(payments, func(a, b *claim) int { return cmp.Compare(t.graph.original(a.at), t.graph.original(b.at)) })
	return payments
}

// wasKeptApart reports whether the first of a step's payments may be for another choice than its bookings are, and is not their price.
func (t rulebook) wasKeptApart(s *step, payments []*claim, kept []keptEffect) bool {
	sale, paidBy := payments[0], t.attemptOf(t.graph.original(payments[0].at))
	isKept := func(c *claim) bool {
		return slices.ContainsFunc(kept, func(k keptEffect) bool { return t.graph.original(k.effect.at) == t.graph.original(c.at) })
	}
	var total, paidInAll int64
	for _, payment := range payments {
		paidInAll = plus(paidInAll, plus(payment.totals().paid, t.refundedOf(payment)))
	}
	paid := []int64{paidInAll, plus(sale.totals().paid, t.refundedOf(sale)), t.firstPart(sale).totals().paid}
	var bookedLater, keptWithIt, keptApart, paysForOne bool
	for _, ch := range t.priceChangesOf(s, nil) {
		if ch.after == nil || !t.leftUnpaidBy(sale)(ch.after) {
			continue
		}
		bookedBy := t.attemptOf(t.graph.original(ch.after.at))
		total, paysForOne = plus(total, ch.price()), paysForOne || slices.Contains(paid, ch.price())
		bookedLater = bookedLater || t.attemptOf(ch.after.at) > paidBy
		keptWithIt, keptApart = keptWithIt || isKept(ch.after) && bookedBy <= paidBy, keptApart || isKept(ch.after) && bookedBy != paidBy
	}
	if isKept(sale) {
		return bookedLater && !keptWithIt && !slices.Contains(paid, total)
	}
	return keptApart && !paysForOne && !slices.Contains(paid, total)
}
