package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// healWithin bounds each stage of a healed cluster's recovery. The longest honest wait is for
// a chore that has backed off to its limit of a minute.
const healWithin = 90 * time.Second

// audit demands that all work ends, and then compares the ledger with the providers' books
// and the replicas with each other.
func (a *actor) audit() {
	a.demand(healWithin, a.unfinishedWork)
	// A late call is looked for each time that the age of its voided claim doubles.
	a.demand(healWithin+a.now, a.unsettledClaim)
	a.auditRetention()
	for _, t := range a.trips {
		a.auditTrip(t)
		a.auditClosure(t)
		a.auditKeys(t)
	}
	a.auditTours()
	a.auditBills()
	a.auditStays()
	a.auditBooks()
	a.closed = true
	a.demand(healWithin, a.unansweredCall)
	a.demand(healWithin, a.levelToRise)
	a.demand(healWithin, a.laggingReplica)
	a.demand(healWithin, func() string {
		if status := a.try(pick(a.dice, a.machines...), statusCommand(), 3*patience).GetStatus(); !status.GetServing() || !status.Directory.Serving {
			return sprintf("the status is %v", status)
		}
		return ""
	})
}

func (w *world) unfinishedWork() string {
	if w.busy > 0 {
		return fmt.Sprintf("%d clients have not ended their work", w.busy)
	}
	return ""
}

func (w *world) unsettledClaim() string {
	if n := len(w.model.leases); n > 0 {
		return fmt.Sprintf("%d attempts that nobody renews have not expired", n)
	}
	for _, t := range w.trips {
		task := w.model.task(t.task)
		for _, c := range task.Read(wire.OpOf(&v1.GetTaskRequest{Task: t.task})).GetGetTask().GetOpen() {
			if len(c.LooseEnds) == 0 || slices.ContainsFunc(c.LooseEnds, func(end v1.LooseEnd) bool { return !w.staysListed(c, end) }) {
				return sprintf("%v is not settled: %s", c, c.Why)
			}
		}
		if what := w.unfinishedClosure(task); what != "" {
			return what
		}
		for _, b := range t.bookings {
			if c := task.Claim(b.token); b.late && c.GetState() == v1.ClaimState_CLAIM_STATE_VOID {
				return sprintf("the late call of %v has not been found", c)
			}
		}
	}
	return ""
}

// staysListed reports whether the providers' books show why only a person can mend a loose end of a trip.
func (w *world) staysListed(c *v1.Claim, end v1.LooseEnd) bool {
	order := w.orderOf(c)
	switch end {
	case v1.LooseEnd_LOOSE_END_CANCEL_REFUSED:
		return c.State == v1.ClaimState_CLAIM_STATE_DUPLICATE || order.provider.books[c.Token].firm
	case v1.LooseEnd_LOOSE_END_LOST: // It had taken the place of another, and was rolled back.
		return c.State == v1.ClaimState_CLAIM_STATE_COMPENSATED && slices.ContainsFunc(order.trip.rolledBack, func(r rollback) bool {
			return r.token == c.Token && w.followsEarlierRequest(c, r.reopened)
		})
	case v1.LooseEnd_LOOSE_END_LEFT_OUT:
		return w.loopWentPast(c, order.slot)
	case v1.LooseEnd_LOOSE_END_UNFOUNDED: // A trip's payments state no needs, so any booking that it may be for lists one by going.
		return w.keptBeforeBooking(c) || order.slot.kind == "payment" && isSettled(c.State) && slices.ContainsFunc(order.trip.bookings, func(b *booking) bool {
			gone := w.model.task(c.Task).Claim(b.token)
			paidInAdvance := c.CommitSeq == 1 && gone.GetStep() == c.Step
			return b.slot.kind != "payment" && b.cancelled && gone.GetCommitSeq() != 0 && (gone.GetFence() < c.Fence || paidInAdvance)
		})
	}
	return false
}

// followsEarlierRequest reports whether the books have a cancelled booking in a claim's lineage that another step made, or its own
// step before it was reopened, and no later one that makes up for it.
func (w *world) followsEarlierRequest(c *v1.Claim, reopened uint64) bool {
	var earlier *v1.Claim
	var later []*v1.Claim
	for _, b := range w.orderOf(c).trip.bookings {
		other := w.model.task(c.Task).Claim(b.token)
		if other.GetCommitSeq() == 0 || cmp.Or(other.Lineage, other.Token) != c.Lineage {
			continue
		}
		if other.Fence > c.Fence && other.State == v1.ClaimState_CLAIM_STATE_COMMITTED {
			later = append(later, other)
		}
		if other.Fence < c.Fence && b.cancelled && (other.Step != c.Step || other.Epoch <= reopened) {
			earlier = other
		}
	}
	ownStep := slices.ContainsFunc(later, func(l *v1.Claim) bool { return l.Step == c.Step })
	return earlier != nil && !ownStep && !cover(later, c) && !restore(later, earlier)
}

// restore reports whether some claims bring back what a rolled-back one had replaced. A flight for day 1 does not bring back one with no span.
func restore(some []*v1.Claim, earlier *v1.Claim) bool {
	if earlier.Intent.Span == nil {
		return slices.ContainsFunc(some, func(l *v1.Claim) bool { return l.Intent.Span == nil })
	}
	return cover(some, earlier)
}

// cover reports whether some claims have all the days of another between them. Days 4 to 6 do not make up for 5 to 7.
func cover(some []*v1.Claim, c *v1.Claim) bool {
	days := c.Intent.Span
	for day := days.GetFrom(); day < days.GetTo(); day++ {
		if !slices.ContainsFunc(some, func(l *v1.Claim) bool {
			return l.Intent.Span == nil || l.Intent.Span.From <= day && day < l.Intent.Span.To
		}) {
			return false
		}
	}
	return len(some) > 0
}

func (w *world) unansweredCall() string {
	for _, m := range w.machines {
		if p := m.process; p != nil && p.openCalls > 0 {
			return fmt.Sprintf("%v has left %d calls unanswered", m, p.openCalls)
		}
	}
	return ""
}

// laggingReplica returns nothing only once every replica has been compared at the end of its log.
func (w *world) laggingReplica() string {
	dir := w.history.dir
	if len(directory.Plan(dir.Directory, nil)) > 0 || slices.ContainsFunc(dir.Placements, (*wire.Placement).Moving) {
		return sprintf("replicas are still to move: %v", &wire.Directory{Placements: dir.Placements})
	}
	if slices.ContainsFunc(dir.Present(), (*v1.Member).GetLost) {
		return "a member that runs is thought to be lost"
	}
	members := slices.DeleteFunc(slices.Clone(w.machines), w.history.removed)
	for _, m := range members {
		p := m.process
		if !w.history.member(p) || !p.inGoodStanding() {
			return fmt.Sprintf("%v is not in good standing", m)
		}
		if p.dir.Version != dir.Version || len(p.views) != len(m.groups()) {
			return fmt.Sprintf("%v does not follow the newest directory", m)
		}
		for _, v := range p.views {
			if v.applied != v.history.last() || !v.InStep() {
				return fmt.Sprintf("%v has not caught up in group %d", m, v.Group())
			}
		}
	}
	for _, m := range members {
		for _, v := range m.process.views {
			if err := storage.CatchDamage(func() error { w.history.compare(m.process, v); return nil }); err != nil {
				m.died(err)
				return fmt.Sprintf("%v is damaged", m)
			}
		}
	}
	return ""
}

// auditTrip reads a task as a client, and holds it to the providers' books. A tombstone is
// held to them by what it had just before it shrank.
func (a *actor) auditTrip(t *trip) {
	var held []*booking
	effects := a.do(&v1.ListEffectsRequest{Task: t.task, Limit: limits.MaxListLimit}).GetListEffects()
	for _, e := range cmp.Or(effects, a.model.task(t.task).lastEffects).Effects {
		c := e.Claim
		b := a.orderOf(c).provider.books[c.Token]
		switch {
		case b == nil || !b.made || b.price != c.Amount || !bytes.Equal(b.receipt(), c.Receipt):
			a.fail(checkNoGuess, "%v is listed, but its provider made no such effect", c)
		case c.State == v1.ClaimState_CLAIM_STATE_COMPENSATED:
			held = slices.DeleteFunc(held, func(other *booking) bool { return other == b })
		case slices.ContainsFunc(held, func(other *booking) bool { return other.slot.overlaps(b.slot) }):
			a.fail(checkOneEffect, "%v was committed into a slot that held an effect", c)
		default:
			held = append(held, b)
		}
	}
	task := a.do(&v1.GetTaskRequest{Task: t.task}).GetGetTask()
	task = cmp.Or(task, a.model.task(t.task).lastState)
	var spent, reserved int64
	for _, b := range t.bookings {
		listed := slices.Contains(held, b)
		duplicate := b.late && b.firm && slices.ContainsFunc(task.Open, func(c *v1.Claim) bool { return c.Token == b.token })
		switch {
		case b.stands() != (listed || duplicate):
			a.fail(checkOneEffect, "%s of %s: stands at %v: %v; committed in the ledger: %v", b.token, t.task, b.provider, b.stands(), listed)
		case listed:
			spent += b.price
		case duplicate:
			reserved += b.price
		default:
			spent += b.fee
		}
	}
	if want := (&v1.Budget{Name: budgetName, Limit: t.limit, Spent: spent, Reserved: reserved}); t.limit != 0 && (len(task.Budgets) != 1 || !task.Budgets[0].EqualVT(want)) {
		a.fail(checkBudget, "%s reads %v, but the providers' books come to %v", t.task, task, want)
	}
}
