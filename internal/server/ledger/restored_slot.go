package ledger

import (
	"bytes"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
)

// An addition may move its sale from nights 1 to 3 to nights 2 to 4. If it fails, the provider still has nights 1 to 3. A claim's slot
// never changes, so the ledger adds a part of its own: an addition of 0 with the old slot and receipt, for which no call is made.

// restoringKey and the failed addition's token are the key of such a part.
const restoringKey = "undoes-"

func (c *claim) restoresSlot() bool {
	return c.purpose() == purposeAdd && c.stated.asked == 0 && strings.HasPrefix(c.stated.key, restoringKey) && c.madeOutside()
}

// restoreSlot follows each move of a part. It waits while another part of the sale is under way.
func (x *call) restoreSlot(c *claim) {
	if c.stated == nil || !x.committedAmendment(c) {
		return
	}
	sale := x.claimAt(c.at)
	if sale.state != committed || x.openSuccessor(sale) != nil || !sale.spanned && !sale.flags.has(flagPartFailed) {
		return
	}
	like, failure := x.slotLeftBy(x.partsOf(sale))
	if failure == nil || like.heldSlot() == sale.heldSlot() {
		return
	}
	resold := slices.ContainsFunc(x.holders(new(like.heldSlot())), func(other *claim) bool { return other.at != sale.at })
	if resold { // It may be held twice at the provider, and only a person can say which effect is to stay.
		x.setFlags(sale, sale.flags|flagDisputed)
		like = withinBoth(like, sale)
	}
	terms := &v1.Terms{Purpose: purposeAdd, Key: restoringKey + failure.tokenText(), ReleasesRest: true}
	x.recordPart(x.claimAt(sale.at), x.termsLike(sale, like, terms), terms, 0, bytes.Clone(x.payload(like.receipt)))
}

// awaitingSlot returns a sale that is to get some of a slot back once its open part or its cancellation has ended, or nil.
func (t rulebook) awaitingSlot(s *slot, dry *dryRun) *claim {
	if t.changeLog == nil {
		return nil
	}
	return firstThat(take(t.activeClaims(1<<committed|anyCancelling, oldestFirst), callsWeighed), func(sale *claim) bool {
		return !dry.cancels(sale) && t.isOwedSlot(sale, s)
	})
}

// isOwedSlot reports whether restoreSlot is waiting to give a sale some of a slot back.
func (t rulebook) isOwedSlot(sale *claim, s *slot) bool {
	if !sale.flags.has(flagPartFailed|flagUnproven) || sale.state != cancelling && t.openSuccessor(sale) == nil {
		return false
	}
	like, failure := t.slotLeftBy(t.partsOf(sale))
	return failure != nil && like.overlaps(s)
}

// slotLeftBy returns the part whose slot a sale has at its provider. failure is the latest part that has failed to change that, unless it has been undone.
func (t rulebook) slotLeftBy(parts []*claim) (like, failure *claim) {
	like = parts[0]
	for i, part := range parts[1:] {
		undoesIt := func(later *claim) bool {
			return later.restoresSlot() && later.stated.key == restoringKey+part.tokenText()
		}
		switch {
		case part.restoresSlot(), part.heldSlot() == parts[i].heldSlot():
		case part.purpose() != purposeAdd:
			like, failure = part, nil
		case !part.failed():
			like = movedLike(like, parts[i], part)
		case !slices.ContainsFunc(parts, undoesIt):
			failure = part
		}
	}
	return like, failure
}

// movedLike returns a copy of an addition with the span that it leaves at the provider, which had that of like. An end that
// the addition shares with the part before it has not moved.
func movedLike(like, before, add *claim) *claim {
	moved := *add
	if add.from == before.from {
		moved.from = like.from
	}
	if add.to == before.to {
		moved.to = like.to
	}
	if !like.spanned || !add.spanned || moved.from >= moved.to {
		return add
	}
	return &moved
}

// withinBoth returns a copy of an earlier part with only that of its span which its sale still has. If there is none, it returns the sale.
func withinBoth(earlier, sale *claim) *claim {
	cut, now := *earlier, sale.heldSlot()
	cut.from, cut.to, cut.spanned = max(cut.from, now.from), min(cut.to, now.to), cut.spanned || now.spanned
	if cut.from >= cut.to || cut.heldSlot().subject != now.subject {
		return sale
	}
	return &cut
}
