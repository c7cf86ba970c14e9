package audit

import (
	"cmp"
	"slices"
)

// A swap or an amendment names the effect that it follows, its base, in its order. So these rules
// take the relation from the providers' records, and not from the ledger.

// base is nil for a claim that follows nothing.
func (c *claim) base() *claim { return cmp.Or(c.swaps, c.amends) }

// heir returns the last committed amendment of an effect, or else the effect.
func (c *claim) heir() *claim {
	for c.amendedBy != nil {
		c = c.amendedBy
	}
	return c
}

// original returns the effect that a chain of amendments began with.
func (c *claim) original() *claim {
	for c.amends != nil {
		c = c.amends
	}
	return c
}

// followSuccessions works out the cancellations that were asked for indirectly: a swap's commit asks
// for its base's, and an amendment's cancellation for that of its whole chain.
func (j *judge) followSuccessions() {
	for _, b := range j.bookings {
		c := b.claim
		if c.amends != nil && c.committed() {
			c.amends.amendedBy = c
		}
		if c.swaps == nil || !c.committed() {
			continue
		}
		for _, r := range c.requests {
			if r.mayHaveLanded() {
				c.swaps.cancelSince = min(c.swaps.cancelSince, r.since)
			}
		}
	}
	for _, b := range j.bookings {
		b.claim.cancelSince = min(b.claim.cancelSince, b.claim.heir().cancelSince)
	}
}

// rightlySwaps is true if b was booked to take old's place, and the two do not both stand at the end
// without the ledger saying so.
func (b *booking) rightlySwaps(old *booking, open map[Token]OpenClaim) bool {
	base := b.claim.swaps
	if base == nil || base.original() != old.claim || old.claim.bookings[0] != old {
		return false
	}
	undecided := !b.claim.committed() && open[b.claim.token].State != NoState
	givenUp := !b.claim.committed() && !b.standing()
	return !old.standing() || givenUp || undecided || open[base.token].State == Duplicate
}

// checkSwaps finds the swaps that gave the old effect up before the new one was certain.
func (j *judge) checkSwaps() {
	for _, b := range j.bookings {
		c := b.claim
		if c.swaps == nil || !c.committed() {
			continue
		}
		tooEarly := func(old *booking) bool { return !old.failed && old.undoneAt < b.finalAt }
		if slices.ContainsFunc(c.swaps.bookings, tooEarly) {
			j.find(Lost, stepsOf(c, c.swaps), "%s was cancelled before %s, which swaps it, was final", c.swaps.token, j.name(b))
		}
	}
}

// followsItsBase is true if the list's entry k commits a successor, and the one before has its base
// give way as the successor's order asked.
func (j *judge) followsItsBase(k int) bool {
	if k == 0 || k >= len(j.list) || !j.list[k].commit() {
		return false
	}
	c, before := j.claim(j.list[k].Token), j.list[k-1]
	base := j.claim(before.Token)
	return before.GaveWay == Cancelling && c.swaps == base || before.GaveWay == Amended && c.amends == base
}

// whyNotGivenWay is empty if the list's entry k can rightly say that an effect gave way.
func (j *judge) whyNotGivenWay(k int, stands bool) string {
	switch {
	case !stands:
		return "it gives way there, and does not stand"
	case !j.followsItsBase(k + 1):
		return "it gives way there, and the next place is not the commit of its swap or amendment"
	}
	return ""
}
