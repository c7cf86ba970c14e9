package ledger

import (
	"cmp"
	"slices"

	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/requests"
)

// One night makes up for no lost week, and a tip for no lost charge, although each lies in its slot.

// onlyPartlyMadeUp reports whether all that has come in place of a wanted effect is less, and may have been made with no thought of it.
func (t rulebook) onlyPartlyMadeUp(gone *claim, w want) bool {
	later := slices.DeleteFunc(t.firstHolders(new(gone.heldSlot()), limits.MaxNeeds), func(c *claim) bool { return c.state != committed || c.at == gone.at })
	if last := t.lastInPlaceOf(gone); last != nil && !hasClaim(later, last) {
		later = append(later, last)
	}
	if slices.ContainsFunc(later, func(c *claim) bool { return t.wasMeantFor(gone, c) }) {
		return false
	}
	if w == wantedItself {
		return gone.spanned && leavesAGap(gone.heldSlot(), later) && !t.restoresWhatItReplaced(gone, later)
	}
	unpaid, _ := t.unpaidBy(gone)
	otherCurrency := func(c *claim) bool { return !requests.SameCurrency(c.currency(), gone.currency()) }
	unpriced := func(c *claim) bool { return c.amount == 0 }
	return totalOf(later) < min(gone.amount, totalOf(unpaid)-t.refundedOf(gone)) &&
		!slices.ContainsFunc(later, otherCurrency) && !slices.ContainsFunc(later, unpriced)
}

// restoresWhatItReplaced reports whether later effects cover the room whose place a rolled-back one had taken: May is booked again,
// after a move to June that was taken back.
func (t rulebook) restoresWhatItReplaced(gone *claim, later []*claim) bool {
	before := t.earlierInPlaceOf(gone)
	rolledBack := gone.cancelledBy != 0 && t.cancellerOf(gone) == gone.stepName && !t.graph.at(gone.at).vacated
	return before != nil && rolledBack && !leavesAGap(before.heldSlot(), later)
}

// wasMeantFor reports whether a later effect names the one that has gone, says what it pays for, or is of a step that dealt with it.
func (t rulebook) wasMeantFor(gone, later *claim) bool {
	first := t.firstPart(later)
	return t.graph.at(first.at).follows == gone.at || t.hasNeeds(later) ||
		first.stepName == t.cancellerOf(gone) || first.stepName == t.firstPart(gone).stepName
}

// leavesAGap reports whether some of a slot's span lies in none of some effects'.
func leavesAGap(s slot, effects []*claim) bool {
	slices.SortFunc(effects, func(a, b *claim) int { return cmp.Compare(a.from, b.from) })
	for _, c := range effects {
		if c.from <= s.from {
			s.from = max(s.from, c.to)
		}
	}
	return s.from < s.to
}
