package main

import "slices"

// The rules that the later request wins, and that only the first step to cancel an effect books what follows
// it. The agents' effects change only by a step's cancel, so no view of theirs is ever stale.

// A cancellation is the last that a step began of an effect. It is zero if there was none.
type cancellation struct {
	serial int // Among the task's cancellations.
	order  int // That of the step, at the time.
	// How many orders had been given out, and how many claims granted.
	orders, slots int
}

// makeLatest is for a step's first attempt, and for one that reopens it.
func (t *task) makeLatest(step string) {
	t.orders++
	t.step(step).order = t.orders
}

func (t *task) beginCancelling(c *slot, step string) {
	t.cancellations++
	c.state, c.cancelledBy = cancelling, step
	c.cancellation = cancellation{t.cancellations, t.step(step).order, t.orders, len(t.slots)}
}

func (c slot) stands() bool { return c.state == committed || c.state == found }

// cancelledSince reports whether the effect has gone or is going, by a cancel from after a step took its order.
func (c slot) cancelledSince(s *stepState) bool {
	return c.cancellation.orders >= s.order && !c.stands()
}

// undoes reports whether a step counts on an effect that another has cancelled.
func (t *task) undoes(step string, c slot) bool {
	s, i := t.step(step), stepIndex(step)
	countsOn := c.owner.Step == step || c.countedOnBy[i] == s.epoch
	return countsOn && !c.rivals[i] && c.cancelledSince(s) && c.cancellation.order != s.order
}

// undoneAs is ok unless another step has cancelled an effect that an unfinished step counts on.
func (t *task) undoneAs(step string) string {
	taken := func(c slot) bool { return t.undoes(step, c) }
	switch {
	case t.any(func(c slot) bool { return taken(c) && c.state != cancelling }):
		return "UNDONE"
	case t.any(taken):
		return "UNRESOLVED"
	}
	return ok
}

// goOnCounting has a step's next attempt count on the effects of others that its last one was handed.
func (t *task) goOnCounting(step string) {
	epoch, i := t.step(step).epoch, stepIndex(step)
	for n, c := range t.slots {
		if c.owner.Step != step && c.holds() && epoch > 0 && c.countedOnBy[i] == epoch {
			t.slots[n].countedOnBy[i]++
		}
	}
}

// reopenUnfinished keeps the step's claims, ranks and attempt ids, and the successions that it has lost.
func (t *task) reopenUnfinished(step string) {
	clear(t.step(step).choices[:])
	t.step(step).refusedAsUndone = false
	t.makeLatest(step)
}

func atAnyTime(in intent) intent { return intent{Kind: in.Kind, Subject: in.Subject} }

// changedByLaterStep looks at the last overlapping effect that one step took from another.
func (t *task) changedByLaterStep(step string, want intent) bool {
	var last cancellation
	for _, c := range t.slots {
		taken := c.cancelledSince(t.step(step)) && c.cancelledBy != c.owner.Step
		if taken && overlap(c.intent, want) && c.cancellation.serial > last.serial {
			last = c.cancellation
		}
	}
	return last.order > t.step(step).order
}

// mayCancel is ok, or the refusal of a step's cancel.
func (t *task) mayCancel(step string, c *slot) string {
	if !c.stands() {
		if c.cancelledBy != step && t.hasSuccessor(c) {
			return "CONFLICT"
		}
		return ok
	}
	if outcome := t.undoneAs(step); outcome != ok {
		return outcome
	}
	inherited := c.owner.Step == step && c.owner.Epoch < t.step(step).epoch
	s, maker := t.step(step), t.step(c.owner.Step)
	switch finishedOn := (inherited || c.owner.Step != step) && c.finishedOnBy > s.order; {
	case !finishedOn && maker.order <= s.order:
		return ok
	case !finishedOn && !maker.done:
		return "BUSY"
	}
	s.refusedAsUndone = true
	t.listDelegated(step, c)
	return "UNDONE"
}

// finishOn has each effect that a finishing step was handed remember the latest such step.
func (t *task) finishOn(step string) {
	s := t.step(step)
	for n, c := range t.slots {
		if c.countedOnBy[stepIndex(step)] == s.epoch && c.owner.Step != step {
			t.slots[n].finishedOnBy = max(c.finishedOnBy, s.order)
		}
	}
}

// overtaken reports whether a later step has changed an effect of another.
func (t *task) overtaken(step string) bool {
	return t.any(func(c slot) bool {
		return c.cancellation.order > t.step(step).order && !c.stands() && c.cancelledBy != c.owner.Step
	})
}

// hasSuccessor reports whether the step that cancelled an effect has since claimed its kind and subject, and
// still holds such a slot with no cancellation under way.
func (t *task) hasSuccessor(c *slot) bool {
	return c.cancellation.serial != 0 && slices.ContainsFunc(t.slots[c.cancellation.slots:], func(next slot) bool {
		stays := next.holds() && next.state != cancelling && next.state != stray && next.state != duplicate
		return next.owner.Step == c.cancelledBy && stays && overlap(atAnyTime(c.intent), next.intent)
	})
}
