package main

import (
	"fmt"
	"time"
)

// The search would try each request with no answer, and each lease's end, at every place, and
// learn only much later that it was wrong. Hindsight rules such places out at once. It only takes
// orders away, so a mistake here gives a false alarm and hides nothing.
type hindsight struct {
	granted  map[string]bool           // Claims that some answer shows, by name.
	unvoided map[string]bool           // Those that one shows as neither CLAIMED nor VOID.
	begunBy  map[attempt]string        // Attempt ids.
	liveAt   map[attempt]time.Duration // The last sending of a request whose answer needs it live.
	finished map[attempt]bool
	// neverLanded has each Fail of which a copy was FENCED. The repeat of one that has landed succeeds.
	neverLanded map[string]bool
	// cutShort says that the task never ended, so a claim may have been granted that no answer shows.
	cutShort bool
}

func lookBack(events []event) *hindsight {
	h := &hindsight{map[string]bool{}, map[string]bool{}, map[attempt]string{}, map[attempt]time.Duration{}, map[attempt]bool{}, map[string]bool{}, false}
	for _, e := range events {
		for _, c := range e.Reply.everyClaim() {
			h.granted[nameOf(*c)] = true
			if c.State != claimed && c.State != void {
				h.unvoided[nameOf(*c)] = true
			}
		}
		switch by := e.Request.Attempt; {
		case e.Method == taskNeverEnded:
			h.cutShort = true
		case e.Outcome == "FENCED" && e.Method == "Fail":
			h.neverLanded[sameRequestKey(&e)] = true
		case e.Outcome == unknown || e.Outcome == "FENCED":
		case e.Outcome == "BUSY" && e.Method == "Begin":
			h.noteBusy(&e)
		case e.Reply.Attempt.Epoch != 0:
			h.begunBy[e.Reply.Attempt], h.liveAt[e.Reply.Attempt] = e.Request.AttemptID, e.Sent
		case e.Reply.Finished || e.Method == "Finish" && e.Outcome == ok:
			h.finished[by] = true
		case e.Method == "Claim" || e.Method == "Resolve" || e.Method == "Decide" || e.Method == "Finish" || e.Method == "Release":
			h.liveAt[by] = e.Sent
		}
	}
	return h
}

// noteBusy takes the live attempt from a refusal's message. That may be the only sign that its Finish had not landed.
func (h *hindsight) noteBusy(e *event) {
	live := attempt{Task: e.Task, Step: e.Request.Step}
	if _, err := fmt.Sscanf(e.Message, "BUSY: epoch %d of", &live.Epoch); err == nil {
		h.liveAt[live] = e.Sent
	}
}

// rulesOut reports whether some answer contradicts this change by a request with no answer.
func (h *hindsight) rulesOut(name string, before, after *task) bool {
	if n := len(before.slots); len(after.slots) > n && !h.cutShort && !h.granted[nameOf(after.slots[n].shown())] {
		return true // It would have fallen in doubt, and come up as a chore.
	}
	for i, was := range before.slots {
		if !was.read && after.slots[i].read && !h.cutShort && !h.unvoided[nameOf(was.shown())] {
			return true // Likewise. Only a token that is still unread goes straight to VOID.
		}
	}
	for i, was := range before.steps {
		is, by := after.steps[i], attempt{name, stepNames[i], was.epoch}
		if id, known := h.begunBy[attempt{name, by.Step, is.epoch}]; known && id != is.attemptID {
			return true
		}
		ended := was.live && (!is.live || is.epoch != was.epoch)
		if ended && (before.latest < h.liveAt[by] || h.finished[by] && !is.done) {
			return true
		}
	}
	return false
}
