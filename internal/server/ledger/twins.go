package ledger

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
)

// An import's twin is a claim that may be the same effect under another token: it was made in exactly that
// slot, at that provider. It may have been corrected, amended or cancelled since, so only the history shows it.

// sightings index each receipt and amount that a task's effects have ever had. Few tasks take imports, so this
// is neither stored nor kept by the fold. Each import reads on in the history from where the last one stopped.
type sightings struct {
	byPlace  map[uint64][]sighting // By placeHash, oldest first.
	payments map[uint64][]offset   // The charges, holds and captures, by paymentHash.
	count    int
	// The sales that a person has settled as cancelled before any commit.
	undoneUncommitted []offset
	next              offset // The first fact that has not been read.
}

type sighting struct {
	claim    offset
	receipt  uint64 // Hashed.
	amount   int64
	imported bool
}

var noReceipt = xxhash.Sum64(nil)

func (s *sightings) weight() int {
	const sightingBytes = 96
	if s == nil {
		return 0
	}
	return s.count * sightingBytes
}

func (t *factLog) placeHash(s slot, provider string) uint64 {
	c, place := t.env.encoder(), terms{slot: s, provider: provider}
	place.code(&c)
	return xxhash.Sum64(t.env.encoded(c))
}

// readSightings reports whether it has reached the end of the history. In a big task that takes several calls.
func (t *taskState) readSightings() (all bool) {
	if t.sightings == nil {
		t.sightings = &sightings{byPlace: map[uint64][]sighting{}, payments: map[uint64][]offset{}}
	}
	index := t.sightings
	for index.next < t.history.End() && !t.env.chunks.HasRead(t.env.tuning().ImportReads) {
		var f fact
		next := t.read(index.next, &f)
		if f.kind == factMoved && f.status.reachedProvider() {
			c := t.claimAsOf(f.at)
			seen := sighting{c.at, xxhash.Sum64(t.payload(c.receipt)), c.amount, c.imported()}
			if c.state == compensated && c.commitSeq == 0 && f.manual && t.graph.amendedBy(c.at) == 0 {
				index.undoneUncommitted = withOffset(index.undoneUncommitted, c.at)
			}
			place := t.placeHash(c.heldSlot(), c.provider)
			if list := index.byPlace[place]; len(list) == 0 || list[len(list)-1] != seen {
				index.byPlace[place] = append(list, seen)
				index.count++
				index.addIfPayment(c, t.payload(c.receipt))
			}
		}
		index.next = next
	}
	return index.next == t.history.End()
}

func (s *sightings) addIfPayment(c *claim, receipt []byte) {
	if purpose := c.purpose(); len(receipt) > 0 && (purpose == purposeCharge || purpose == purposeHold || purpose == purposeCapture) {
		id := paymentHash(receipt)
		s.payments[id] = withOffset(s.payments[id], c.at)
		s.count++
	}
}

// reachedProvider reports whether a claim's call is known to have been made.
func (s *status) reachedProvider() bool {
	return s.flags.has(flagPending) || s.state != claimed && s.state != inDoubt && s.state != void
}

// wasSighted reports whether a claim has ever had an import's receipt and amount. All sightings must have been read.
func (t *taskState) wasSighted(c *claim, r *v1.ImportRequest, wanted slot) bool {
	receipt := xxhash.Sum64(r.Receipt)
	return slices.ContainsFunc(t.sightings.byPlace[t.placeHash(wanted, r.Provider)], func(seen sighting) bool {
		return seen.claim == c.at && seen.receipt == receipt && (seen.amount == r.Amount || r.AmountUnknown)
	})
}

// findTwin returns nil if the import has none. same says that the twin is taken for the import's effect. If
// searched is false, some of the history is still to be read, and a later call may find one.
func (t *taskState) findTwin(r *v1.ImportRequest, wanted slot) (twin *claim, same, searched bool) {
	if r.Observed && r.Token != "" { // Its worker has just seen the call made.
		return nil, false, true
	}
	if !t.readSightings() {
		return nil, false, false
	}
	var base, alike offset
	if c := t.findClaimByText(r.Follows.GetToken()); c != nil {
		base = c.at
	}
	receipt, amends := xxhash.Sum64(r.Receipt), r.Follows.GetHow() == v1.Succession_SUCCESSION_AMEND
	for _, seen := range slices.Backward(t.sightings.byPlace[t.placeHash(wanted, r.Provider)]) {
		switch {
		case seen.claim == base:
		case seen.claim < base && (amends || receipt == noReceipt || seen.receipt != receipt):
			// An amendment often keeps the slot and the receipt of what came before it.
		case r.Token != "":
			// Two tokens are two calls, unless the ledger made the first up for an import that had none.
			if seen.imported && seen.receipt == receipt && receipt != noReceipt {
				return t.claimAt(seen.claim), false, true
			}
		case seen.receipt == receipt && (seen.amount == r.Amount || r.AmountUnknown):
			// With no receipt to go by, the import may as well be a later booking that took the twin's place.
			c := t.claimAt(seen.claim)
			return c, c.isOnRecord() && (receipt != noReceipt || seen.imported || c.state.holds()), true
		case alike != 0:
		case seen.receipt == receipt, receipt == noReceipt, seen.receipt == noReceipt && t.claimAt(seen.claim).receipt == 0:
			alike = seen.claim
		}
	}
	if alike == 0 {
		return nil, false, true
	}
	return t.claimAt(alike), false, true
}

// isOnRecord reports whether an import of the claim's effect has nothing left to do.
func (c *claim) isOnRecord() bool { return c.commitSeq != 0 || c.imported() }
