package ledger

import (
	"cmp"
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// A coverage is the long search for the effects that meet a deadline. A task with 200,000 holds and one capture has only
// the capture in its index, so no later command reads the holds.
type coverage struct {
	of       *v1.Deadline
	required []requirement
	meeting  slotIndex // The effects that count.
	effects  int       // In meeting.
	upTo     offset    // The facts before this have been looked at.
	lost     []slot    // Of effects that have left meeting, and may have left gaps.

	searched int         // How many of required have had all their holders read.
	unread   []slotEntry // Where the search for the next one's goes on, in each bucket that is left. Nil until it begins.
}

// A requirement has no gap before coveredTo.
type requirement struct {
	slot
	coveredTo int64
}

// weight is safe on nil.
func (v *coverage) weight() int {
	if v == nil {
		return 0
	}
	return 64*len(v.required) + 100*v.effects
}

// overdue returns what the task lacks of what its deadline requires.
func (t rulebook) overdue() []*v1.Intent {
	t.searchCoverage(noRation)
	lack := shortfall{rulebook: t}
	for i, r := range t.long.deadline.required {
		if r.coveredTo < r.to {
			lack.add(t.due.Deadline.Requires[i])
		}
	}
	return lack.missing
}

// searchCoverage brings the task's coverage up to date, as far as a ration goes.
func (t rulebook) searchCoverage(left ration) (complete bool) {
	long := t.searchesSoFar()
	if long.deadline == nil || long.deadline.of != t.due.Deadline {
		long.deadline = &coverage{of: t.due.Deadline, upTo: t.history.End()}
		for _, intent := range t.due.Deadline.Requires {
			wanted := slotOf(intent)
			long.deadline.required = append(long.deadline.required, requirement{wanted, wanted.from})
		}
	}
	v := long.deadline
	look := func(part offset) {
		left -= claimCost
		if c := t.claimAt(part); slices.ContainsFunc(v.required, func(r requirement) bool { return c.overlaps(&r.slot) }) {
			v.track(c, t.meetsDeadline(c))
		}
	}
	return t.readHolders(v, &left) && t.catchUp(&v.upTo, &left, look) && t.findGaps(v, &left)
}

// meetsDeadline is stricter than a Finish, which a pending effect lets pass.
func (t rulebook) meetsDeadline(c *claim) bool { return t.meets(c) && !t.awaitsResult(c) }

// track puts a claim in the index, or takes it out.
func (v *coverage) track(c *claim, meets bool) {
	first, indexed := c.entries(make([]slotEntry, 0, 2))[0], false
	v.meeting.ascend(first, func(e slotEntry) bool {
		indexed = e == first
		return false
	})
	change := count(meets) - count(indexed)
	if change == 0 {
		return
	}
	v.meeting.track(c, change)
	if v.effects += change; change < 0 {
		v.lost = append(v.lost, c.heldSlot())
	}
}

// readHolders goes on through the claims that hold the required slots.
func (t rulebook) readHolders(v *coverage, left *ration) (complete bool) {
	for ; v.searched < len(v.required); v.searched, v.unread = v.searched+1, nil {
		wanted := &v.required[v.searched].slot
		if v.unread == nil {
			v.unread = slices.Collect(t.searches(wanted))
		}
		for len(v.unread) > 0 {
			if *left <= 0 {
				return false
			}
			holders := t.holdersFrom(wanted, v.unread[0], claimsPerPiece)
			*left -= ration(1 + claimCost*len(holders))
			for _, c := range holders {
				v.track(c, t.meetsDeadline(c))
				v.unread[0].from, v.unread[0].at = c.from, c.at+1
			}
			if len(holders) < claimsPerPiece {
				v.unread = v.unread[1:]
			}
		}
	}
	return true
}

// holdersFrom returns a page of one bucket's claims that overlap a slot, in the order of the index.
func (t *taskState) holdersFrom(s *slot, first slotEntry, limit int) []*claim {
	holders := append(t.residentHolders(nil, s, first, limit, passesNone), t.archivedHolders(nil, s, first, limit, passesNone)...)
	slices.SortFunc(holders, func(a, b *claim) int { return cmp.Or(cmp.Compare(a.from, b.from), byAge(a, b)) })
	return holders[:min(len(holders), limit)]
}

// findGaps moves each requirement's coveredTo to its first gap, or to its end.
func (t rulebook) findGaps(v *coverage, left *ration) (complete bool) {
	for _, gone := range v.lost {
		for i := range v.required {
			r := &v.required[i]
			if !r.overlaps(&gone) {
				continue
			}
			end := min(gone.to, r.coveredTo)
			if gap, _ := t.firstGap(v, r.slot, max(gone.from, r.from), end, new(noRation)); gap < end {
				r.coveredTo = gap
			}
		}
	}
	v.lost = nil
	for i := range v.required {
		r := &v.required[i]
		if r.coveredTo, complete = t.firstGap(v, r.slot, r.coveredTo, r.to, left); !complete {
			return false
		}
	}
	return true
}

// firstGap returns the first point of [from, to) that the indexed effects leave open in a slot, or else to. If the slot
// has no span, any one effect covers all of it. If the ration runs out first, it returns how far it has come.
func (t rulebook) firstGap(v *coverage, s slot, from, to int64, left *ration) (gap int64, complete bool) {
	if !s.spanned {
		if _, isCovered := t.reachOf(v, &s); isCovered {
			return to, true
		}
		return s.from, true
	}
	for ; from < to; *left-- {
		s.from, s.to = from, from+1
		reach, isCovered := t.reachOf(v, &s)
		if !isCovered || *left <= 0 {
			return from, !isCovered
		}
		from = reach
	}
	return to, true
}

// reachOf returns the end of an indexed effect that overlaps a slot.
func (t rulebook) reachOf(v *coverage, s *slot) (reach int64, isCovered bool) {
	for first := range t.searches(s) {
		v.meeting.ascend(first, func(e slotEntry) bool {
			inRange := e.bucket == first.bucket && e.from < s.to
			reach, isCovered = e.to, inRange && e.to > s.from
			return inRange && !isCovered
		})
		if isCovered {
			break
		}
	}
	return reach, isCovered
}
