package audit

import (
	"cmp"
	"slices"
)

// excuseLateEffects marks the one exception to the rules on duplicates and budgets: a woken
// zombie's call that acted at a lookup provider although its claim was resolved as absent.
// A client does not always see that resolution, so the evidence is a check that missed the
// token, and no sign that the ledger ever held the effect for real.
func (j *judge) excuseLateEffects(open map[Token]OpenClaim) {
	for _, b := range j.bookings {
		c := b.claim
		held := c.committed() || c.seen[Found] || c.seen[Cancelling] || open[c.token].State == InDoubt || open[c.token].State == Found
		cancelledOnRequest := c.cancelSince < b.undoneAt && c.seen[Compensated] && !c.seen[Void] && !c.seen[Stray]
		b.late = b.zombie && j.opt.Providers[b.provider].Lookup && c.missed && !held && !cancelledOnRequest
		if b.late && !b.standing() {
			j.tally.LateEffects = append(j.tally.LateEffects, b.undoneAt-b.at)
		}
	}
}

// checkDuplicates counts each effect that was made while another stood on its intent.
// An amendment's intent is to change its base, so a second one of the same base is a duplicate.
func (j *judge) checkDuplicates(open map[Token]OpenClaim) {
	type cell struct {
		number int64
		night  bool
	}
	// Two are enough, since a swap is excused only one rival.
	lastToLeave := map[cell][2]*booking{}
	lastAmendment := map[*claim]*booking{}
	for _, b := range j.bookings {
		if b.late {
			continue
		}
		var rival *booking
		cells := max(b.intent.Nights, 1)
		if base := b.claim.amends; base != nil {
			cells = 0
			if other := lastAmendment[base]; other != nil && other.until > b.from {
				rival = other
			} else {
				lastAmendment[base] = b
			}
		}
		for n := range cells {
			at := cell{b.intent.First + n, b.intent.Nights > 0}
			others := lastToLeave[at]
			for _, other := range others {
				if other != nil && other.until > b.from && !b.rightlySwaps(other, open) {
					rival = other
				}
			}
			if others[0] == nil || others[0].until < b.until {
				lastToLeave[at] = [2]*booking{b, others[0]}
			} else if others[1] == nil || others[1].until < b.until {
				lastToLeave[at] = [2]*booking{others[0], b}
			}
		}
		if rival != nil {
			j.tally.MoneyLost += max(b.amount, 0)
			j.find(Duplicates, stepsOf(b.claim, rival.claim), "%s was booked while %s stood", j.name(b), j.name(rival))
		}
	}
}

// checkBudget counts each effect that took the standing amounts above the budget.
func (j *judge) checkBudget() {
	if j.task.budget == 0 {
		return
	}
	leaving := slices.SortedFunc(slices.Values(j.bookings), func(a, b *booking) int { return cmp.Compare(a.until, b.until) })
	var standing int64
	for _, b := range j.bookings {
		for ; leaving[0].until < b.from; leaving = leaving[1:] {
			if leaving[0].budgeted() {
				standing -= leaving[0].amount
			}
		}
		if !b.budgeted() {
			continue
		}
		standing += b.amount
		if b.amount > 0 && standing > j.task.budget {
			j.find(Overspend, stepsOf(b.claim), "with %s, %d stood against a budget of %d", j.name(b), standing, j.task.budget)
		}
	}
}

// budgeted leaves out the charge, which only passes the bookings' cost on.
func (b *booking) budgeted() bool { return !b.late && b.intent != Charge }

func (j *judge) checkStrays(open map[Token]OpenClaim, parked map[Step]bool) {
	for _, b := range j.bookings {
		c := b.claim
		o, unsettled := open[c.token]
		switch {
		case !b.standing():
		case slices.ContainsFunc(c.bookings, func(other *booking) bool { return other.from < b.from && other.standing() }):
			j.find(Strays, stepsOf(c), "%s stands, and is the second effect under its token", j.name(b))
		case c.compensated() || c.heir().compensated():
			j.find(Strays, stepsOf(c), "%s stands, though the ledger said that it was cancelled", j.name(b))
		case c.committed():
			j.restless = j.restless || o.State == Cancelling
		case b.late && c.amends != nil && o.ForPerson: // To cancel it would undo the whole effect.
		case !unsettled || !parked[o.Step] || b.late:
			j.find(Strays, stepsOf(c), "%s stands, neither committed nor behind a parked step", j.name(b))
		}
	}
}

func (j *judge) checkLost(f *Final) {
	listed := map[Token]bool{}
	if f != nil {
		for _, e := range f.List {
			listed[e.Token] = true
		}
	}
	for _, c := range j.claims {
		switch {
		case !c.committed(), c.assumed && len(c.bookings) == 0:
		case len(c.bookings) == 0:
			j.find(Lost, stepsOf(c), "%s is committed, but no provider ever acted on it", c.token)
		case !c.standing() && c.bookings[0].failed:
			if f != nil && !c.unlisted {
				j.find(Lost, stepsOf(c), "%s has failed at its provider, but the final read lists it as standing", j.name(c.bookings[0]))
			}
		case !c.standing() && c.bookings[0].undoneAt < c.cancelSince:
			j.find(Lost, stepsOf(c), "%s is committed, and was cancelled though no client had asked", j.name(c.bookings[0]))
		case c.standing() && f != nil && !listed[c.token]:
			j.find(Lost, stepsOf(c), "%s is committed, but the final read does not list it", j.name(c.bookings[0]))
		}
	}
}

// checkRelied finds an item that a finished step has gone without, as a loop may without one that was declined.
func (j *judge) checkRelied() {
	for _, e := range j.relied {
		assumed := slices.ContainsFunc(j.list, func(listed Entry) bool { return listed.Assumed == e.Intent })
		if !assumed && !slices.ContainsFunc(j.bookings, func(b *booking) bool { return b.intent == e.Intent && b.standing() }) {
			j.find(Lost, []Step{e.Step}, "step %s is done, but its item %s does not stand", e.Step, e.Intent)
		}
	}
}
