package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
)

// A claim is shown with its chain: the earlier parts of its sale, with their receipts. 100 parts may have 100 MiB of
// those, so a chain has a room. An answer's is 1 MiB. A cancellation needs every receipt, so a chore's is all that fits in one message.

// chainOf lists the effects that an amendment has changed, the original first.
func (t presenter) chainOf(c *claim) []*v1.Amended {
	return t.chainWith(c, t.asItStands, limits.MaxPayloadBytes)
}

func (t presenter) asItStands(base, _ offset) *claim { return t.claimAt(base) }

// chainForChore leaves a receipt out only if the claim's payloads would pass MaxPageBytes.
func (t presenter) chainForChore(c *claim) []*v1.Amended {
	if t.graph.amendedBy(c.at) == 0 {
		return nil
	}
	original, room := t.claimAt(t.graph.original(c.at)), limits.MaxPageBytes
	for _, alwaysShown := range [...]offset{c.at, c.receipt, original.at, original.receipt} {
		room -= len(t.payload(alwaysShown))
	}
	return t.chainWith(c, t.asItStands, room)
}

// chainIsCut reports whether a cancellation's chore lacks the receipt of some amendment.
func (t presenter) chainIsCut(c *claim) bool {
	return slices.ContainsFunc(t.chainForChore(c), (*v1.Amended).GetReceiptLeftOut)
}

// whenAmended returns a claim as it was when its amendment committed, since a receipt or an amount may come for it later.
func (t presenter) whenAmended(base, amendment offset) *claim {
	now := t.claimAt(base)
	// Its entry comes just before the amendment's, unless it ended during that call.
	for seq := t.claimAt(amendment).commitSeq; seq > 2; seq-- {
		entry := t.effectsAfter(seq-2, 1)[0]
		if entry < amendment {
			break
		}
		if then := t.claimAsOf(entry); then.at == base {
			return then
		}
	}
	return now
}

// chainWith is chainOf, with each part as baseOf finds it, and so many bytes for the receipts after the original's.
func (t presenter) chainWith(c *claim, baseOf func(base, amendment offset) *claim, room int) []*v1.Amended {
	n := t.graph.amendments(c.at)
	if n == 0 {
		return nil
	}
	chain, parts := make([]*v1.Amended, n), make([]v1.Amended, n)
	at := c.at
	for i := n - 1; i >= 0; i-- {
		base, part := baseOf(t.graph.amendedBy(at), at), &parts[i]
		at = base.at
		chain[i], part.Token, part.Amount, part.Part = part, base.tokenText(), base.amount, t.showPart(base)
		// The original's receipt and the latest are the likeliest to be needed. Those that cannot fit are not read.
		if i == 0 || room >= 0 {
			part.Receipt = t.payload(base.receipt)
			room -= len(part.Receipt)
		}
		if i > 0 && room < 0 {
			part.Receipt, part.ReceiptLeftOut = nil, base.receipt != 0
		}
	}
	chain[0].Request = t.payload(at)
	return chain
}
