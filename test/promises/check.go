package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"runtime"
	"slices"
)

// check returns everything in a history that breaks a promise. The violations are:
//
//   - not linearizable: Porcupine found no order of a task's requests in which a model of protocol.md gives the answers that
//     were seen, refusals included. A request with no answer may act at any later time, or never. One that was shed may not.
//   - not linearizable, unless the cluster served a request more often than it was sent: The same, but an extra copy of the
//     request that it names would explain the answers.
//   - double booking: Two effects stood in one slot at the providers, and neither was a late call at the lookup provider.
//   - unwanted call: A provider acted for a tool that never read its token.
//   - bad token: Claims, tokens and fences do not match one to one.
//   - wrong at the end: The last reads differ from what stands at the providers.
//   - no room: A booking was cancelled unasked before its swap was final.
//   - unfounded: A claim was granted on a pending base, or a charge that lost its base stands unlisted.
//   - half a cancellation, half a group: A cancel lacked a part of the chain; only some members were granted.
//   - dropped report: A report was refused, or a later answer does not show it.
//   - wrong money: What stands, its totals or the budget differ from the vendor's books.
//   - forgotten finish: A tour's step had finished, and a later Begin did not get its result.
//   - falsely done: A step was answered done after an effect that it made had been seen to go.
//   - refused for no cause: A tour was told STALE or UNDONE over effects that nobody had changed or ended.
//   - unlisted loss: The vendor ended a committed effect, and it is neither replaced, given up nor listed.
//   - never ended: A task could not be finished in the two minutes.
//   - undecided: The search for an order took over 20 s. That is no pass.
func check(history []event) (violations []error) {
	byTask := map[string][]event{}
	for _, e := range history {
		if e.Outcome != shed {
			byTask[e.Task] = append(byTask[e.Task], e)
		}
	}
	byToken, violations := checkTokens(history)
	tasks := slices.Sorted(maps.Keys(byTask))
	results := make([][]error, len(tasks))
	cores := runtime.GOMAXPROCS(0)
	inLanes(cores, func(lane int) {
		for i := lane; i < len(tasks); i += cores {
			events := byTask[tasks[i]]
			slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.Sent, b.Sent) })
			if isTour(tasks[i]) {
				results[i] = checkTour(events)
			} else {
				results[i] = []error{checkOrder(events, byToken), checkBookings(events), checkUnread(events), checkEnd(events)}
			}
		}
	})
	for i, errs := range results {
		for _, err := range errs {
			if err != nil {
				violations = append(violations, fmt.Errorf("task %s: %w", tasks[i], err))
			}
		}
	}
	return violations
}

var tokenForm = regexp.MustCompile(`^[A-Z2-7]{20}$`)

// checkTokens demands that claims, tokens and a task's fences match one to one.
func checkTokens(history []event) (byToken map[string]claim, violations []error) {
	byToken = map[string]claim{}
	tokenOf, reported := map[string]string{}, map[string]bool{}
	for _, e := range history {
		for _, c := range e.Reply.everyClaim() {
			name, fence := nameOf(*c), fmt.Sprint(c.Task, " fence ", c.Fence)
			first, seen := byToken[c.Token]
			if !seen && tokenOf[name] == "" && tokenOf[fence] == "" && tokenForm.MatchString(c.Token) {
				byToken[c.Token], tokenOf[name], tokenOf[fence] = *c, c.Token, c.Token
			} else if (nameOf(first) != name || first.Fence != c.Fence) && !reported[c.Token] {
				reported[c.Token] = true
				violations = append(violations, fmt.Errorf("bad token: %q with %s for %s, at %v", c.Token, fence, name, e.Answered))
			}
		}
	}
	return byToken, violations
}

// checkBookings looks in the providers' own records for two effects in one slot at once. The one
// excuse is a call that acts at the lookup provider after a check has reported it absent.
func checkBookings(events []event) error {
	standing, missed := map[string]claim{}, map[string]bool{}
	for _, e := range events {
		switch c := e.Reply.Claim; e.Method {
		case "Settle":
			if f := e.Request.Findings[0]; f.Outcome == absent {
				missed[f.Token] = true
			}
		case providerUndid:
			delete(standing, c.Token)
		case providerActed:
			late := func(c claim) bool { return missed[c.Token] && kindOf(c.Provider) == lookup }
			for _, other := range standing {
				if overlap(c.Intent, other.Intent) && !late(c) && !late(other) {
					return fmt.Errorf("double booking: %s and %s both stand at %v", other.Token, c.Token, e.Sent)
				}
			}
			standing[c.Token] = c
		}
	}
	return nil
}

// checkUnread demands that no check makes a call which its tool never would have.
func checkUnread(events []event) error {
	unread := map[string]bool{}
	for _, e := range events {
		if e.Method == toolNeverRead {
			unread[e.Reply.Claim.Token] = true
		}
	}
	for _, e := range events {
		if token := e.Reply.Claim.Token; e.Method == providerActed && unread[token] {
			return fmt.Errorf("unwanted call: %s acts at %v, though its tool never read the token", token, e.Sent)
		}
	}
	return nil
}

// checkEnd compares the last reads of a task with what stands at the providers.
func checkEnd(events []event) error {
	standing, last := map[string]bool{}, map[string]reply{}
	for _, e := range events {
		switch {
		case e.Method == taskNeverEnded:
			return errors.New("never ended: steps or claims were still open when the time ran out")
		case e.Method == providerActed || e.Method == providerUndid:
			standing[e.Reply.Claim.Token] = e.Method == providerActed
		case e.Outcome == ok:
			last[e.Method] = e.Reply
		}
	}
	listed := inForce(last["GetTask"], last["ListEffects"])
	for _, token := range slices.Concat(slices.Collect(maps.Keys(standing)), slices.Collect(maps.Keys(listed))) {
		if standing[token] != listed[token] {
			return fmt.Errorf("wrong at the end: %s stands at its provider: %t; by the ledger: %t", token, standing[token], listed[token])
		}
	}
	return nil
}

const (
	reopened        = "steps reopened"
	dryGrants       = "dry claims that would be granted"
	corrections     = "receipts corrected"
	onAStream       = "answers on a stream"
	atAFinishedStep = "answers at a finished step"
	withAnOldClaim  = "answers with the claim of another step that had finished"
)

// tally counts answers by kind and claims by the states in which they were seen, to show what a run covered.
func tally(history []event) map[string]int {
	counts, seen := map[string]int{}, map[string]bool{}
	finished := map[attempt]bool{} // With no epoch.
	for _, e := range history {
		if isTour(e.Task) {
			tallyTour(e, counts)
			continue
		}
		counts[e.Method+" "+e.Outcome]++
		if e.Streamed && e.Outcome != unknown {
			counts[onAStream]++
		}
		switch r := e.Request; {
		case r.Reopen != 0 && e.Reply.Attempt.Epoch == r.Reopen+1:
			counts[reopened]++
		case r.Dry != nil && e.Reply.Granted:
			counts[dryGrants]++
		case len(r.Findings) > 0 && r.Findings[0].Corrects != nil && e.Outcome == ok:
			counts[corrections]++
		}
		step := attempt{Task: e.Task, Step: cmp.Or(e.Request.Step, e.Request.Attempt.Step)}
		if finished[step] && e.Outcome != unknown {
			counts[atAFinishedStep]++
		}
		if e.Method == "Finish" && e.Outcome == ok {
			finished[step] = true
		}
		if c := e.Reply.Claim; c.Step != step.Step && finished[attempt{Task: c.Task, Step: c.Step}] && e.Node != "" {
			counts[withAnOldClaim]++
		}
		for _, c := range e.Reply.everyClaim() {
			if key := c.Token + c.State; !seen[key] {
				seen[key] = true
				counts[c.State]++
			}
		}
	}
	return counts
}
