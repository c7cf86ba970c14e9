package ledger

import (
	"slices"

	"intentledger/internal/server/wire"
)

// A step holds a card, is declined its hotel, releases the hold and gives up. Its retry hopes for better, and wants the hold
// anew. So a book forgets a sale that its own step made and undid, if the attempt or a call in between has failed.

// forgetRolledBack is for an attempt that is about to end.
func (x *call) forgetRolledBack(s *step, why cause) {
	if why == causeFinished {
		return
	}
	gaveUp := why == causeReleased && !s.pausedBy(s.began)
	for _, b := range slices.Clone(s.book.from(s.began)) {
		sale := x.graph.original(b.part)
		if b.base == 0 || s.entry(sale) == nil || !b.isCancel() && !x.endsItsSale(b.part) {
			continue
		}
		refilled := slices.ContainsFunc(s.book.from(b.place+1), func(later *bookedCall) bool {
			return later.overlaps(b.region) && x.claimAt(later.part).state != void
		})
		wentOn := slices.ContainsFunc(s.book.from(b.place+1), x.putsAnotherInPlace)
		if !refilled && (gaveUp && !wentOn || s.failedBetween(max(sale, s.began), b.place)) {
			x.noteCall(s, sale, &wire.CallNote{Kind: wire.CallNote_KIND_ROLLED_BACK})
		}
	}
}

// putsAnotherInPlace is true of a replacement or a swap that has happened. No rollback makes one.
func (t rulebook) putsAnotherInPlace(b *bookedCall) bool {
	return b.base != 0 && !b.isCancel() && t.graph.amendedBy(b.part) == 0 && t.claimAt(b.part).commitSeq != 0
}

// failedBetween reports whether one of the last claims that a step made between two offsets is void.
func (s *step) failedBetween(from, to offset) bool {
	first, _ := s.place(from)
	end, _ := s.place(to)
	return slices.ContainsFunc(s.claims[max(first, end-callsSearched):end], func(e stepClaim) bool { return e.state == void })
}

// makesAnew reports whether a claim is for the slot of a sale that was forgotten, and needs nothing. It is then on the book's way.
func (b *callBook) makesAnew(v *claimVerdict) bool {
	return len(v.needs) == 0 && v.unmet == nil && slices.ContainsFunc(b.rolledBack, regionOf(v.slot).overlaps) &&
		!slices.ContainsFunc(b.calls, func(call *bookedCall) bool { return call.misleads && call.overlaps(regionOf(v.slot)) })
}
