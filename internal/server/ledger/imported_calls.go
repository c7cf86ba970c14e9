package ledger

import (
	"bytes"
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

// withOwnSwap gives a booking the base that no statement can name: the effect in its slot that its step had made, and that a statement
// has shown as cancelled. If its provider did that, a retry that is handed it is STALE before it can act. Of several, only the first
// is taken, since their order is not known. The step then stays UNDONE by the others.
func (t rulebook) withOwnSwap(r *v1.ImportRequest, wanted *slot) *v1.ImportRequest {
	s := t.findStep(r.Step)
	if !t.tellsOfLostCall(r) || r.Follows != nil || len(r.Request) == 0 || len(r.Needs) > 0 || s == nil || len(s.claims) > callsSearched {
		return r
	}
	var own []*claim
	for _, e := range s.claims {
		if c := t.claimAt(e.at); c.state != void && c.overlaps(wanted) {
			own = append(own, c)
		}
	}
	if len(own) != 1 {
		return r
	}
	old := own[0]
	change, request := t.lastChangeOf(old), t.payload(old.at)
	if !old.endedUnowned() || change == nil || change.by != wire.Change_CHANGE_BY_PERSON || t.successorOf(old) != nil ||
		t.isPayment(old) || t.graph.amendedBy(old.at) != 0 || len(request) == 0 || bytes.Equal(request, r.Request) {
		return r
	}
	r = r.CloneVT()
	r.Follows = &v1.Follows{Token: old.tokenText(), How: v1.Succession_SUCCESSION_REPLACE}
	return r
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
