package main

import (
	"cmp"
	"encoding/json"
	"slices"
)

// A request with no answer may take effect at any later time. Left at that, each one doubles
// porcupine's search. But most are soon spent: some answer proves that from then on, by the
// model's own rules, the request can change nothing. This file finds that answer.

// timesEffective says how many copies of one request can each change something, if more than one.
// A Claim can account for an effect, and be granted later. A Resolve can note its seq, and act later.
// A Begin can be granted again once its step has been reopened.
var timesEffective = map[string]int{"Claim": 2, "Resolve": 2, "Begin": 2}

func sameRequestKey(e *event) string {
	body, _ := json.Marshal(e.Request)
	return e.Method + string(body)
}

// spentBy returns the earliest answer after which request e can change nothing, or nil.
func spentBy(e *event, events []event) (first *event) {
	key, by := sameRequestKey(e), e.Request.Attempt
	step := cmp.Or(e.Request.Step, by.Step)
	reopened := slices.ContainsFunc(events, func(other event) bool { return other.Request.Reopen != 0 && other.Request.Step == step })
	if reopened && by.Step == "" {
		return nil // The step has forgotten its attempt ids, so an old Begin may be granted anew, with a lease.
	}
	if e.Method == leaseEnds && by.Step == "" {
		for i := range events {
			if a := &events[i]; a.Request.AttemptID == e.Request.AttemptID && a.Reply.Attempt.Epoch != 0 {
				by = a.Reply.Attempt
			}
		}
	}
	for i := range events {
		a := &events[i]
		if a.Outcome == unknown || first != nil && first.Answered < a.Answered {
			continue
		}
		needsLiveAttempt := by.Step != "" && e.Method != "Commit"
		if needsLiveAttempt && showsEnded(a, by, reopened) || a.Method == e.Method && isFinal(a) && sameRequestKey(a) == key {
			first = a
		}
	}
	return first
}

func showsEnded(a *event, by attempt, reopened bool) bool {
	if a.Outcome == "CLOSED" || a.Method == "CloseTask" && a.Outcome == ok {
		return true
	}
	if a.Method == "Begin" && a.Request.Step == by.Step {
		// "Done" names no epoch, and may be from before a reopening.
		finished := len(a.Reply.Result) > 0 // An UNDONE step that has not finished may still have a live attempt.
		return a.Reply.Done && !reopened || finished && a.Reply.Finish >= max(by.Epoch, 1) || a.Reply.Attempt.Epoch > by.Epoch
	}
	return a.Request.Attempt == by &&
		(a.Outcome == "FENCED" || a.Outcome == ok && (a.Method == "Release" || a.Method == "Finish"))
}

// isFinal reports whether, after this answer, no copy of its request can change anything.
func isFinal(a *event) bool {
	switch a.Method {
	case "Begin":
		return a.Outcome != "BUSY" && a.Outcome != "UNRESOLVED" && a.Outcome != "UNDONE"
	case "Claim":
		return a.Reply.Granted && a.Request.Dry == nil
	case "SetTask":
		return a.Reply.SettingsVersion > a.Request.SettingsVersion
	case "Settle": // The model leaves it open whether an ABSENT voids, so it cannot rule out that a copy does.
		return len(a.Reply.Claims) == 1 && a.Reply.Claims[0].State != inDoubt
	case "Commit", "Fail", "Decide", "CloseTask", "Mark":
		return true
	}
	return false
}
