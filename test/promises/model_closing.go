package main

import "slices"

// How a task was closed. The agents give no retention, so none becomes a tombstone.
type closure struct{ closed, cancels bool }

func (t *task) close(req request) string {
	want := closure{true, req.Cancel}
	if t.closed && t.closure != want {
		return "CONFLICT"
	}
	t.closure = want
	for _, step := range stepNames {
		t.fence(step)
	}
	return ok
}

// windUp does for a closed task what no attempt is left to do.
func (t *task) windUp() {
	for i, c := range t.slots { // Only cancellations take turns.
		if c.state == found && (!t.cancels || c.providerKeeps) {
			t.enter(&t.slots[i], attempt{})
			t.slots[i].cancelRefused, t.slots[i].passed = c.cancelRefused || t.cancels, t.cancels
		}
	}
	if !t.cancels || t.any(func(c slot) bool { return c.state == cancelling }) {
		return
	}
	for i, c := range slices.Backward(t.slots) {
		switch c.state {
		case inDoubt:
			return
		case found:
			t.slots[i].state = cancelling
			return
		}
	}
	for _, e := range slices.Backward(t.effects) {
		switch c := t.first(func(c slot) bool { return c.commitSeq == e.commitSeq }); {
		case c.state != committed || c.passed:
		case c.providerKeeps:
			c.cancelRefused, c.passed = true, true
		default:
			c.state = cancelling
			return
		}
	}
}
