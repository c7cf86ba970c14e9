package ledger

import (
	"cmp"
	"fmt"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/requests"
)

// All the calls of a sale share a slot, so a success in that slot does not show that a failed follow-up was made good.
// These rules judge that from what stands.

func isFailedFollowUp(outcome *v1.CallOutcome) bool {
	return outcome.End == v1.CallEnd_CALL_END_FAILED && requests.IsFollowUp(outcome.Terms.GetPurpose())
}

// partFollowUps takes the failed follow-ups out of a Finish's outcomes. owed are those that are not made good.
func (u stepTurns) partFollowUps(outcomes []*v1.CallOutcome) (others, owed []*v1.CallOutcome) {
	grantedSince := u.history.End()
	for _, outcome := range slices.Backward(outcomes) {
		if c := u.findClaimByText(outcome.Token); c != nil && outcome.Granted {
			grantedSince = min(grantedSince, c.at)
		} else if c != nil && outcome.End != v1.CallEnd_CALL_END_FAILED && u.isOwnSecondSale(u.firstPart(c)) {
			grantedSince = min(grantedSince, u.graph.original(c.at))
		}
		if isFailedFollowUp(outcome) && !u.hasFollowedUp(outcome.Intent, outcome.Terms, grantedSince) {
			owed = append(owed, outcome)
		}
	}
	return slices.DeleteFunc(slices.Clone(outcomes), isFailedFollowUp), owed
}

// isOwnSecondSale reports whether an earlier attempt opened a sale in place of one that it had cancelled, and the live one has had no
// follow-up of it declined. A retry that is handed that sale is where the attempt was when it made it.
func (u stepTurns) isOwnSecondSale(c *claim) bool {
	before := u.graph.at(c.at).predecessor()
	if before == 0 || u.graph.amendedBy(c.at) != 0 || c.stepName != u.step.name || u.cancellerOf(u.claimAt(before)) != u.step.name {
		return false
	}
	first, _ := u.step.place(u.step.began)
	return !slices.ContainsFunc(u.step.claims[max(first, len(u.step.claims)-callsSearched):], func(e stepClaim) bool {
		return e.state == void && u.graph.original(e.at) == c.at
	})
}

// hasFollowedUp reports whether a capture, release, addition or refund that failed before an offset is no longer to be made.
// Either some step has made that very call, or its sale has gone in a way that leaves nothing to do.
func (u stepTurns) hasFollowedUp(intent *v1.Intent, terms *v1.Terms, failedBefore offset) bool {
	wanted := slotOf(intent)
	meant := u.findClaimByText(terms.Of)
	if meant != nil {
		meant = u.heir(meant)
		wanted = meant.heldSlot()
	}
	sale := meant
	if sale == nil || !sale.state.holds() {
		sale = u.oldestSale(&wanted)
	}
	if sale == nil {
		gone := cmp.Or(meant, u.lastGone(&wanted))
		if gone == nil || terms.Purpose == purposeCapture && u.leavesUnpaid(gone) {
			return false
		}
		return u.cancellerOf(gone) == u.step.name || terms.Purpose == purposeRelease && u.onlyHeld(gone)
	}
	if u.hasMade(sale, terms) {
		return true
	}
	isNew := meant != nil && meant.at != sale.at || u.firstPart(sale).at >= failedBefore
	switch terms.Purpose {
	case purposeRefund: // It is owed on the new sale too.
		return false
	case purposeCapture:
		return isNew && !u.onlyHeld(sale)
	}
	return isNew
}

func (t rulebook) hasMade(sale *claim, followUp *v1.Terms) bool {
	part := t.partWithKey(sale, followUp)
	return part != nil && part.commitSeq != 0 && !part.failed()
}

// oldestSale returns the last part of the sale that has held a slot longest, or nil. A follow-up that names no sale is
// refused if it matches several, so any other came after it.
func (t rulebook) oldestSale(s *slot) *claim {
	sales := slices.DeleteFunc(t.firstHolders(s, limits.MaxRefusalClaims), func(c *claim) bool { return c.state != committed })
	if len(sales) == 0 {
		return nil
	}
	return slices.MinFunc(sales, func(a, b *claim) int { return cmp.Compare(t.firstPart(a).at, t.firstPart(b).at) })
}

// lastGone returns the effect that has left a slot last, or nil.
func (t rulebook) lastGone(s *slot) *claim {
	if t.changeLog == nil {
		return nil
	}
	around := t.changesAround(s, 0)
	for _, ch := range slices.Backward(inOrder(slices.Concat(around[:]...))) {
		if c := t.claimAt(ch.claim); c.overlaps(s) && c.state == compensated {
			return c
		}
	}
	return nil
}

// nameFollowUp adds a follow-up that is owed, which may be nil, to a Finish's refusal. Its slot alone would read as a charge to make.
func nameFollowUp(failure *v1.Error, owed *v1.CallOutcome) {
	if owed == nil {
		return
	}
	failure.Message += fmt.Sprintf("; the %s with the key %q has not been made", requests.PurposeName(owed.Terms.Purpose), owed.Terms.Key)
	failure.Refusal.Advice = "Not finished: a capture, release, addition or refund has failed. Try it again, or tell the user."
}
