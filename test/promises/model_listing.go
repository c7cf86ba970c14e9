package main

import "slices"

// The loose ends that the agents can cause: a step that dies or gives up after it has acted, and a refused cancel.

func (c slot) listed() bool {
	return c.holds() && c.state != committed || c.diedIn != "" || c.state == committed && c.cancelRefused
}

// actedOn reports whether a step is the one that last made or cancelled an effect, or may have made it.
func (t *task) actedOn(step string, c slot) bool {
	if c.state == cancelling || c.state == compensated {
		return c.cancellation.serial != 0 && c.cancellation.order == t.step(step).order
	}
	return c.owner.Step == step && (c.stands() || c.state == inDoubt)
}

func (t *task) listAsDead(step string) {
	for i, c := range t.slots {
		if t.actedOn(step, c) || t.takenFrom(step, c) {
			t.slots[i].diedIn = c.state
		}
	}
}

// takenFrom reports whether another step has cancelled an effect of a step, and a newer one stands in its place.
func (t *task) takenFrom(step string, c slot) bool {
	taken := c.owner.Step == step && !c.leftBehind && c.cancelledSince(t.step(step)) && c.cancelledBy != step
	return taken && slices.ContainsFunc(t.slots[c.cancellation.slots:], func(next slot) bool {
		return next.state == committed && overlap(atAnyTime(c.intent), next.intent)
	})
}

// listUndoneBy follows the end of any attempt. It lists the work of each stopped step whose effect that one has cancelled.
func (t *task) listUndoneBy(step string) {
	for _, cancelled := range t.slots {
		maker := cancelled.owner.Step
		s := t.step(maker)
		if t.closed || maker == step || s.done || s.live || cancelled.cancellation.order != t.step(step).order || !cancelled.cancelledSince(s) {
			continue
		}
		for i, c := range t.slots {
			if c.owner.Step == maker && c.state == committed && !c.leftBehind || t.takenFrom(maker, c) {
				t.slots[i].diedIn = c.state
			}
		}
	}
}

// listStoppedOnChangesOf is listUndoneBy for the steps that were only handed the effect.
func (t *task) listStoppedOnChangesOf(step string) {
	for _, c := range t.slots {
		for i, stopped := range stepNames {
			if c.stoppedOnIt[i] && !t.closed && !c.stands() && c.cancellation.order == t.step(step).order && !t.step(stopped).done && t.undoneAs(stopped) != ok {
				t.listRefusedRetry(stopped)
			}
		}
	}
}

// listRefusedRetry lists, once, the work of a stopped step that was only handed the effect that it has lost.
func (t *task) listRefusedRetry(step string) {
	s := t.step(step)
	noneHasGone := t.undoneAs(step) != "UNDONE"
	lostItsOwn := t.any(func(c slot) bool {
		return c.owner.Step == step && t.undoes(step, c) && (c.state != cancelling || noneHasGone)
	})
	if s.live || s.refusedAsUndone || lostItsOwn {
		return
	}
	for i, c := range t.slots {
		if c.owner.Step == step && c.state == committed && !c.leftBehind && c.diedIn == "" {
			t.slots[i].diedIn, s.refusedAsUndone = c.state, true
		}
	}
}

// listGivenUp is for a step that was released. Its caller knows all but how its unresolved calls ended.
// One that has been overtaken, or refused as UNDONE, may never be retried, so its release counts as a death.
func (t *task) listGivenUp(step string) {
	if s := t.step(step); t.overtaken(step) || s.refusedAsUndone || t.undoneAs(step) != ok {
		t.listAsDead(step)
		return
	}
	hasWork := t.any(func(c slot) bool { return c.owner.Step == step && c.state == committed && !c.leftBehind })
	for i, c := range t.slots {
		if hasWork && c.owner.Step != step && c.countedOnBy[stepIndex(step)] == t.step(step).epoch {
			t.slots[i].stoppedOnIt[stepIndex(step)] = true
		}
		if c.owner.Step == step && (c.state == inDoubt || c.state == found) {
			t.slots[i].diedIn = c.state
		}
	}
}

func (t *task) unlistRetried(step string) {
	for i, c := range t.slots {
		takenForGood := c.owner.Step == step && !c.leftBehind && c.state == compensated && c.cancelledBy != "" && (t.step(c.cancelledBy).done || t.step(c.cancelledBy).live)
		if t.actedOn(step, c) || takenForGood {
			t.slots[i].diedIn = ""
		}
	}
}

// listDelegated is for a step that may not cancel a later step's effect. If that was made during its attempt, and a call of
// its own has failed, it may be a planner that could not pay for what its sub-agent booked.
func (t *task) listDelegated(step string, c *slot) {
	madeMeanwhile := slices.Contains(t.slots[t.step(step).slotsAtBegin:], *c)
	hasFailed := t.any(func(own slot) bool { return own.owner.Step == step && own.state == void && !own.leftBehind })
	if madeMeanwhile && hasFailed && c.state == committed {
		c.diedIn, c.listedFor = c.state, step
	}
}

// unlistDelegated follows that step's next Begin, or its Finish. The effect of a maker that has itself stopped stays listed.
func (t *task) unlistDelegated(step string) {
	for i, c := range t.slots {
		if c.listedFor != step || c.state != committed {
			continue
		}
		if maker := t.step(c.owner.Step); maker.done || maker.live {
			t.slots[i].diedIn = ""
		}
	}
}

// followDeadSteps keeps a dead step's claim listed only while its moves complete what that step began.
func (t *task) followDeadSteps() {
	for i, c := range t.slots {
		completed := c.diedIn == cancelling && c.state == compensated || c.diedIn != cancelling && c.stands()
		switch {
		case c.diedIn == "":
		case t.closed || c.state != c.diedIn && !completed:
			t.slots[i].diedIn = ""
		default:
			t.slots[i].diedIn = c.state
		}
	}
}
