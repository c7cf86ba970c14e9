package ledger

import (
	"slices"

	"intentledger/internal/server/ledger/naming"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/wire"
)

// A follow-up may turn up after it was taken never to have happened. Cancelling it would undo its whole sale.

// stateOfLatePart is FOUND if the part can still join its sale, which nothing has followed since. Otherwise it stands beside that sale.
func (t rulebook) stateOfLatePart(c *claim) state {
	base := t.baseOf(c)
	if requests.IsFollowUp(c.purpose()) && base.state == committed && t.graph.at(base.at).successor == c.at && c.heldSlot() == base.heldSlot() {
		return found
	}
	return duplicate
}

// partsBeside returns the stated follow-ups that have happened, and that a sale's totals leave out.
func (t rulebook) partsBeside(sale *claim) (late []*claim) {
	if t.graph == nil {
		return nil
	}
	for base, next := sale.at, offset(0); base != 0; base, next = t.graph.amendedBy(base), base {
		tries := t.graph.amenders[base]
		for _, at := range slices.DeleteFunc(slices.Clone(tries[max(len(tries)-salesSearched, 0):]), func(at offset) bool { return at == next }) {
			if c := t.claimAt(at); c.state == duplicate && c.commitSeq == 0 && requests.IsFollowUp(c.purpose()) {
				late = append(late, c)
			}
		}
	}
	return late
}

func (t rulebook) leavesOutAPart(sale *claim) bool {
	return sale.state == committed && len(t.partsBeside(sale)) > 0
}

// dropEchoOf follows the move in which a follow-up turns up beside its sale. Its provider's event may have come first, and have been
// recorded as a call that was made outside.
func (x *call) dropEchoOf(late *claim) {
	id, sale := string(idIn(x.payload(late.receipt))), x.heir(x.baseOf(late))
	echo := firstThat(x.partsOf(sale), func(part *claim) bool {
		return part.at > late.at && part.madeOutside() && !part.failed() && naming.SameKey(part.stated.key, id) &&
			moveOf(part.purpose(), part.details().own) == moveOf(late.purpose(), late.details().own)
	})
	if echo == nil || id == "" {
		return
	}
	owed := sale.flags & flagPartFailed
	x.endPart(echo, func(c *claim, to state) fact { return x.move(c, to, causeReport) })
	sale = x.claimAt(sale.at)
	x.setFlags(sale, sale.flags&^flagPartFailed|owed) // Nobody is to make it anew.
}

// afterLateParts returns a sale's totals once some of those follow-ups are counted.
func (totals saleTotals) afterLateParts(late []*claim) saleTotals {
	for _, part := range late {
		totals = totals.after(part.stated, part.details().own)
	}
	return totals
}

// withLateParts returns a sale's balance as its provider has it.
func (t rulebook) withLateParts(b balance, sale *claim) *balance {
	b.saleTotals = b.afterLateParts(t.partsBeside(sale))
	return &b
}

// countLateParts follows a move of any part. Budgets and accounts count a part beside its sale for what it adds to that sale as it is
// now. A late capture of 300 adds nothing while 700 is held, and 300 once that has been released.
func (x *call) countLateParts(moved *claim) {
	if moved.purpose() == unstated || moved.budget == "" && moved.stakes() == nil || x.graph == nil || x.env.Level < wire.EvidenceLevel {
		return
	}
	if moved.commitSeq == 0 {
		if moved.state != duplicate || x.graph.amendedBy(moved.at) == 0 {
			return
		}
		moved = x.baseOf(moved)
	}
	if x.graph.amendedBy(moved.at) == 0 && len(x.graph.amenders[moved.at]) == 0 {
		return
	}
	sale := x.heir(moved)
	var sums saleTotals
	var counted int64
	if sale.state.holds() {
		sums, counted = sale.sums(), sale.amount
	}
	for _, late := range oldestOf(x.partsBeside(sale), noLimit) {
		sums = sums.after(late.stated, late.details().own)
		adds := max(plus(max(sums.paid, 0), sums.held)-counted, 0)
		counted += adds
		if credit := max(late.amount-adds, 0); credit != x.graph.at(late.at).credit {
			x.note(0, late.at, &wire.Note{Credit: new(credit)})
		}
	}
}

// isOverdrawn reports whether a sale has given back more than it has taken, even with its late parts.
func (t rulebook) isOverdrawn(sale *claim) bool {
	return sale.details().overdrawn > 0 && sale.sums().afterLateParts(t.partsBeside(sale)).paid < 0
}

// listIfOverdrawn follows a move of a late part, on whose money its sale may have made refunds.
func (x *call) listIfOverdrawn(late *claim) {
	if sale := x.heir(x.baseOf(late)); x.isOverdrawn(sale) {
		x.setFlags(sale, sale.flags|flagContradicted)
	}
}

// tookFromHold is the event that a late part's entry has counted what it took from its hold. Up to 0.7.0 none did.
var tookFromHold = eventOf("took from hold", 0, nil)

func (t rulebook) enteredAgainstHold(sale *claim) []*claim {
	return slices.DeleteFunc(t.partsBeside(sale), func(late *claim) bool { return !late.remembers(tookFromHold) })
}

// heldByMove is what a claim's move does to the money that its provider holds. before and after are the claim's own totals, which leave out
// what a late capture or release has taken from the hold.
func (t rulebook) heldByMove(c *claim, next *status, before, after saleTotals) int64 {
	if !requests.IsFollowUp(c.purpose()) && c.purpose() != purposeHold {
		return after.held - before.held
	}
	if next.commitSeq != 0 || c.purpose() == purposeHold {
		if before.held == after.held {
			return 0
		}
		late := t.enteredAgainstHold(c)
		return after.afterLateParts(late).held - before.afterLateParts(late).held
	}
	if c.state != duplicate && next.state != duplicate {
		return 0
	}
	if c.state != duplicate && !next.remembers(tookFromHold) {
		next.remember(tookFromHold, false)
	}
	sale := t.heir(t.baseOf(c))
	others := slices.DeleteFunc(t.enteredAgainstHold(sale), func(late *claim) bool { return late.at == c.at })
	heldWith := func(s *status) int64 {
		totals := t.movedBy(sale, &sale.status).afterLateParts(others)
		if s.state == duplicate && s.remembers(tookFromHold) {
			totals = totals.after(c.stated, s.details().own)
		}
		return totals.held
	}
	return heldWith(next) - heldWith(&c.status)
}
