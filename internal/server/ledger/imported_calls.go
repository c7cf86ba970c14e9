package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/wire"
)

// A restore may forget that a step took its own effect away: it swapped its room, or released its hold. The imports of
// those calls go into the step's book, so that its retry is handed each of them and makes none again.

// tellsOfLostCall reports whether an import, which may be nil, is of a call that a step made in the history that was lost.
func (t rulebook) tellsOfLostCall(r *v1.ImportRequest) bool {
	if r == nil || r.Observed || r.Step == limits.DefaultImportStep || !t.env.Held {
		return false
	}
	route, isToken := taskstore.RouteOfToken(r.Token)
	return isToken && route == taskstore.RouteOf(r.Task)
}

// releasesOwnHold reports whether an import, which may be nil, is of a step's release of the whole of its own hold.
func (x *call) releasesOwnHold(sale *claim, r *v1.ImportRequest) bool {
	if !x.tellsOfLostCall(r) || r.Terms.GetPurpose() != purposeRelease || keyToStore(r.Terms) == r.Terms.Key {
		return false
	}
	s := x.findStep(r.Step)
	return sale.state == committed && sale.purpose() == purposeHold && sale.stepName == r.Step && !s.live() && !s.done() && x.mayEnter(s)
}

// bookImportedChange is for an import that takes away its step's own effect, while its attempt is live.
func (x *call) bookImportedChange(s *step, c, base *claim) {
	if s.entry(base.at) == nil || x.graph.amendedBy(base.at) != 0 || !x.takesCalls(s) {
		return
	}
	if !slices.ContainsFunc(s.book.all(), func(b *bookedCall) bool { return b.part == base.at }) {
		x.noteCall(s, base.at, &wire.CallNote{Kind: wire.CallNote_KIND_BUILT_ON})
	}
	// KIND_MADE would pass over the calls before it, which this attempt has not repeated.
	x.noteCall(s, c.at, &wire.CallNote{Kind: wire.CallNote_KIND_BUILT_ON, Base: uint64(base.at)})
}
