package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// The checks of a tour against the law in docs/protocol.md. Each looks only at what clients sent and
// got back, and at what the vendor did. The events are in the order in which they were sent.

// checkDone demands that a finished step stays finished, and is not called done once it has lost an effect.
func checkDone(events []event) error {
	finishedAt := map[string]time.Duration{} // By step.
	for _, e := range events {
		if step := e.Request.Attempt.Step; e.Method == "Finish" && e.Outcome == ok && finishedAt[step] == 0 {
			finishedAt[step] = e.Answered
		}
	}
	for _, e := range events {
		step := e.Request.Step
		at, finished := finishedAt[step]
		if e.Method != "Begin" || !finished || e.Sent < at || e.Outcome == unknown || e.Outcome == "UNRESOLVED" {
			continue
		}
		if len(e.Reply.Result) == 0 {
			return fmt.Errorf("forgotten finish: step %s had finished, and at %v its Begin is answered %s with no result", step, e.Answered, e.Outcome)
		}
		if token := lostBetween(events, step, at, e.Sent); e.Reply.Done && token != "" {
			return fmt.Errorf("falsely done: step %s is done at %v, though its effect %s has gone since it finished", step, e.Answered, token)
		}
	}
	return nil
}

// lostBetween returns an effect of a step that was seen committed after one time, and compensated before another.
func lostBetween(events []event, step string, from, to time.Duration) (token string) {
	stood, givenUp := map[string]bool{}, map[string]bool{}
	for _, e := range events {
		if e.Request.Attempt.Step == step {
			givenUp[askedToChange(e)] = true
		}
	}
	for _, e := range events {
		if !isCurrent(e) || e.Sent < from || e.Answered > to {
			continue
		}
		for _, c := range e.Reply.everyClaim() {
			stood[c.Token] = stood[c.Token] || c.State == committed
			if c.Step == step && c.State == compensated && stood[c.Token] && !givenUp[c.Token] {
				return c.Token
			}
		}
	}
	return ""
}

// isCurrent reports whether an event shows claims as they were at some time between its sending and its answer.
// A chore may have been picked before its poll arrived, and a vendor's own note is no answer.
func isCurrent(e event) bool { return e.Node != "" && e.Method != "PollChores" }

// askedToChange returns the effect that a request cancels, replaces, swaps or amends, or "".
func askedToChange(e event) (token string) {
	if e.Request.Resolution == cancel {
		return e.Request.Token
	}
	return cmp.Or(e.Request.Follows.Token, e.Request.Terms.Of)
}

// checkRefusals demands a cause for each STALE and UNDONE, since a traveller simply tries again after them.
func checkRefusals(events []event) error {
	disturbedAt := map[string]time.Duration{} // By token: when it may first have changed or ended.
	disturb := func(token string, at time.Duration) { disturbedAt[token] = cmp.Or(disturbedAt[token], at) }
	for _, e := range events {
		disturb(askedToChange(e), e.Sent)
		if e.Reply.Granted && e.Request.Terms.Of != "" { // It may name any part of its sale, and changes the last.
			disturb(e.Reply.Claim.Follows.Token, e.Sent)
		}
		if e.Method == providerEnded {
			disturb(e.Reply.Claim.Token, e.Sent)
		}
	}
	restsOn := map[string][]need{} // By token: the effects whose change can be its own.
	for _, e := range events {
		restsOn[e.Request.Token] = append(restsOn[e.Request.Token], e.Request.Rebase.Needs...)
		if c := e.Reply.Claim; e.Method == providerActed {
			restsOn[c.Token] = append(restsOn[c.Token], need{c.Follows.Token})
		} else if e.Reply.Granted {
			restsOn[c.Token] = append(restsOn[c.Token], e.Request.Needs...)
		}
	}
	for _, e := range events {
		if e.Outcome != "STALE" && e.Outcome != "UNDONE" {
			continue
		}
		disturbed := func(token string) bool {
			return token != "" && disturbedAt[token] != 0 && disturbedAt[token] < e.Answered
		}
		isCause := func(token string) bool {
			return disturbed(token) || slices.ContainsFunc(restsOn[token], func(base need) bool { return disturbed(base.Token) })
		}
		if !slices.ContainsFunc(e.Reply.RefusedOver, isCause) {
			return fmt.Errorf("refused for no cause: %s is %s at %v, though nothing had befallen %v", e.Method, e.Outcome, e.Answered, e.Reply.RefusedOver)
		}
	}
	return nil
}

// checkLosses demands that a committed effect which the vendor has ended is listed at the end, unless
// a step has asked to change it, or another effect was made for its slot.
func (r *tourRecord) checkLosses(events []event) error {
	wasCommitted, dealtWith := map[string]bool{}, map[string]bool{}
	for _, e := range events {
		dealtWith[askedToChange(e)] = true
		for _, c := range e.Reply.everyClaim() {
			wasCommitted[c.Token] = wasCommitted[c.Token] || c.State == committed
		}
	}
	for _, c := range r.last["GetTask"].Open {
		dealtWith[c.Token] = true
	}
	for i, e := range events {
		lost := e.Reply.Claim
		if e.Method != providerEnded || !wasCommitted[lost.Token] || dealtWith[lost.Token] || r.onLoss[string(lost.Request)] {
			continue
		}
		if slices.ContainsFunc(slices.Concat(r.bases[lost.Token]...), r.hasGone) {
			continue // A charge is not missed once its booking has gone too.
		}
		takesItsSlot := func(later event) bool {
			return later.Method == providerActed && overlap(later.Reply.Claim.Intent, lost.Intent)
		}
		if !slices.ContainsFunc(events[i:], takesItsSlot) {
			return fmt.Errorf("unlisted loss: %s has ended at the vendor, and is neither replaced nor listed", lost.Token)
		}
	}
	return nil
}

// hasGone is true of a DUPLICATE too, which stands only because the vendor would not cancel it.
func (r *tourRecord) hasGone(token string) bool {
	return !r.holds(token) || slices.ContainsFunc(r.last["GetTask"].Open, func(c claim) bool {
		return c.State == duplicate && slices.ContainsFunc(r.chain(c.Token), func(part claim) bool { return part.Token == token })
	})
}
