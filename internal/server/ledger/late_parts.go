package ledger

import "slices"

// A follow-up may turn up after it was taken never to have happened. Cancelling it would undo its whole sale.

// stateOfLatePart is FOUND if the part can still join its sale, which nothing has followed since. Otherwise it stands beside that sale.
func (t rulebook) stateOfLatePart(c *claim) state {
	base := t.baseOf(c)
	if isFollowUp(c.purpose()) && base.state == committed && t.graph.at(base.at).successor == c.at && c.heldSlot() == base.heldSlot() && t.atStrictLevel() {
		return found
	}
	return duplicate
}

// partsBeside returns the stated follow-ups that have happened, and that a sale's totals leave out.
func (t rulebook) partsBeside(sale *claim) (late []*claim) {
	if t.graph == nil || !t.atStrictLevel() {
		return nil
	}
	for base, next := sale.at, offset(0); base != 0; base, next = t.graph.amendedBy(base), base {
		tries := t.graph.amenders[base]
		for _, at := range slices.DeleteFunc(slices.Clone(tries[max(len(tries)-salesSearched, 0):]), func(at offset) bool { return at == next }) {
			if c := t.claimAt(at); c.state == duplicate && c.commitSeq == 0 && isFollowUp(c.purpose()) {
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
		return part.at > late.at && part.madeOutside() && !part.failed() && part.stated.key == id &&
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

// lessLateRefunds returns a sale's balance without what those follow-ups have given back.
func (t rulebook) lessLateRefunds(b balance, sale *claim) *balance {
	for _, late := range t.partsBeside(sale) {
		b.paid = signedPlus(b.paid, min(moveOf(late.purpose(), late.details().own), 0))
	}
	return &b
}
