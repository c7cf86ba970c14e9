package ledger

import (
	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/wire"
)

// A cancellation gives back what the ledger has as paid, so it is proven only if that amount was right, and stays so.

// completeSaleDoubts is the part of completeMove for a stated part.
func (x *call) completeSaleDoubts(c *claim, next *status) {
	if c.purpose() == unstated {
		return
	}
	was, now := c.details(), next.details()
	switch {
	case c.isLeaving() && next.isLeaving() && next.sums().paid != c.sums().paid && !x.endedWhole(c):
		next.flags |= flagUnproven
	case next.state == compensated && c.state != compensated && next.commitSeq != 0 && (now.overdrawn > 0 || len(x.partsBeside(c)) > 0) && next.byHand == c.byHand:
		next.flags |= flagUnproven
	case c.state == void && next.state == stray && c.flags.has(flagContradicted) && was.events != "": // A follow-up was reported before its sale showed.
		next.flags |= flagUnproven
	case now.overdrawn > was.overdrawn && now.own != was.own:
		next.flags |= flagContradicted
	}
}

func (s *status) isLeaving() bool { return s.state == cancelling || s.state == compensated }

// endedWhole reports whether a provider has ended all of a sale, so that its amount no longer matters.
func (t rulebook) endedWhole(last *claim) bool {
	return last.flags.has(flagEnded) && !t.committedAmendment(last)
}

// staysPending reports whether a part is still checked in a status in which it no longer stands. The cancellation of its
// sale has counted on it, so its failure would leave the money wrong.
func (t rulebook) staysPending(c *claim, next *status) bool {
	return (requests.IsFollowUp(c.purpose()) || c.purpose() == purposeCharge) && next.commitSeq != 0 && !next.failed() &&
		(next.state == c.state || next.byHand == c.byHand || t.env.Held) // A person who has undone it has seen what was there, but a statement has not.
}

// mayHaveRefundedNothing is for word that a pending charge has ended. Its cancellation may have voided it, or may have refunded money
// that never came. Only the cancel function's own answer, or a person, can tell.
func (c *claim) mayHaveRefundedNothing(word *fact) bool {
	return c.isLeaving() && c.purpose() == purposeCharge && c.flags.has(flagPending) && !word.manual
}

// withoutVoidedDebit completes the flags that a finding leaves. Once a cancel function has found a pending charge ended, no result is to come.
func (c *claim) withoutVoidedDebit(s *wire.Settlement, next flags) flags {
	if s.FoundEnded && c.purpose() == purposeCharge {
		return next &^ flagPending
	}
	return next
}

// refuseOverdraft refuses a person's amount by which a sale would have given back more than it has taken.
func (x *call) refuseOverdraft(c *claim, finding *v1.Finding) (refusal *v1.Result, refused bool) {
	if !finding.Manual || finding.Outcome != v1.Outcome_OUTCOME_EXISTS || c.purpose() == unstated || !c.hasOtherAmount(finding.Amount) {
		return nil, false
	}
	next := c.status
	x.setAmount(c, &next, *finding.Amount)
	fall, paid := signedPlus(c.sums().paid, -next.sums().paid), x.heir(c).sums().paid
	if fall <= max(paid, 0) {
		return nil, false
	}
	return x.refuse(v1.Reason_REASON_CONFLICT, []*claim{c}, "%v, and with an amount of %d its sale would have given back %d more than it has taken; amounts are in minor units",
		c, *finding.Amount, signedPlus(fall, -paid)), true
}
