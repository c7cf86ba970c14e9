package main

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// Methods of operations that no client sent.
const (
	leaseEnds   = "LeaseEnds"
	historyEnds = "HistoryEnds"
)

// searchLimit bounds the time, and so the memory, for one task. Most take a millisecond.
const searchLimit = 20 * time.Second

// An input is an event with what the model needs to know from the rest of the history.
type input struct {
	event
	about     claim   // The claim whose token the request has.
	cancelled []claim // Those that a dry run names.
	voids     bool    // This ABSENT may have come past the bound, and the reply does not deny it.
	answer    string  // As describe puts it.

	hindsight *hindsight    // With no answer.
	idleFrom  time.Duration // With no answer: when the request that shows it spent was sent.
}

var model = porcupine.Model{
	Init:  func() any { return &task{} },
	Equal: func(a, b any) bool { return a.(*task).equal(b.(*task)) },
	Step: func(state, op, _ any) (bool, any) {
		before, in := state.(*task), op.(*input)
		if before.over {
			return true, before
		}
		after := before.clone()
		if after.over = in.Method == historyEnds; after.over {
			return true, after
		}
		outcome, r := after.serve(in)
		if in.Outcome == unknown {
			// Where it would change nothing, it may as well come later. That keeps the search small.
			if after.equal(before) {
				return before.latest >= in.idleFrom, after
			}
			return !in.hindsight.rulesOut(in.Task, before, after), after
		}
		after.latest = max(after.latest, in.Sent)
		return outcome == in.Outcome && describe(outcome, r) == in.answer, after
	},
}

// operations turns one task's events, in the order of sending, into porcupine's input.
func operations(events []event, byToken map[string]claim) (ops []porcupine.Operation) {
	const end = math.MaxInt64 - 2
	copies, known := map[string]int{}, lookBack(events)
	mayAct := func(in input, spent *event) {
		op := porcupine.Operation{Input: &in, Call: int64(in.Sent), Return: end + 2}
		in.Outcome, in.idleFrom, in.hindsight = unknown, end, known
		if spent != nil {
			op.Return, in.idleFrom = int64(spent.Answered), spent.Sent
		}
		if op.Call <= op.Return {
			ops = append(ops, op)
		}
	}
	maybe := func(in input) {
		key := sameRequestKey(&in.event)
		if known.neverLanded[key] {
			return
		}
		if copies[key]++; copies[key] <= max(1, timesEffective[in.Method]) {
			mayAct(in, spentBy(&in.event, events))
		}
	}
	asked := map[string]time.Duration{}     // When each claim or attempt was first asked for.
	handedOut := map[string]time.Duration{} // The latest that each chore can have been.
	for _, e := range events {
		in, req := input{event: e, about: byToken[e.Request.Token]}, e.Request
		switch e.Method {
		case providerActed, providerUndid, toolNeverRead, taskNeverEnded:
			continue
		case "PollChores":
			for _, job := range e.Reply.Chores {
				handedOut[job.ID] = max(handedOut[job.ID], e.Answered)
			}
			continue
		case "GetTask", "ListEffects":
			if e.Outcome == unknown {
				continue
			}
		case "Begin":
			if _, again := asked[req.AttemptID]; !again {
				asked[req.AttemptID] = e.Sent
			}
			mayHaveBegun := e.Outcome == unknown || e.Reply.Attempt.Epoch != 0
			if req.LeaseMs != longLease && mayHaveBegun {
				maybe(input{event: event{
					Task: e.Task, Method: leaseEnds, Sent: asked[req.AttemptID] + time.Duration(req.LeaseMs)*time.Millisecond,
					Request: request{Step: req.Step, AttemptID: req.AttemptID, Attempt: e.Reply.Attempt},
				}})
			}
		case "Claim":
			if req.Dry != nil {
				for _, token := range req.Dry.Cancelled {
					in.cancelled = append(in.cancelled, byToken[token])
				}
			}
			name := nameOf(claim{Task: e.Task, Step: req.Attempt.Step, Epoch: req.Attempt.Epoch, Request: req.Request})
			if _, again := asked[name]; !again {
				asked[name] = e.Sent
			}
		case "Resolve":
			if req.WaitMs > 0 && e.Outcome != unknown { // It was judged on arrival too, not only at its answer.
				mayAct(in, &e)
				if req.Resolution == cancel { // And in between, when it could begin the cancellation.
					mayAct(in, &e)
				}
			} else if req.WaitMs > 0 && req.Resolution == cancel {
				maybe(in)
			}
		case "Settle":
			f := req.Findings[0]
			in.about = byToken[f.Token]
			in.voids = kindOf(in.about.Provider) == lookup && handedOut[f.ChoreID]-asked[nameOf(in.about)] >= lateCallBound &&
				!slices.ContainsFunc(e.Reply.Claims, func(c claim) bool { return c.State != void })
		}
		if e.Outcome == unknown {
			maybe(in)
			continue
		}
		in.answer = describe(e.Outcome, e.Reply)
		ops = append(ops, porcupine.Operation{Input: &in, Call: int64(e.Sent), Return: int64(e.Answered)})
	}
	return append(ops, porcupine.Operation{Input: &input{event: event{Method: historyEnds}}, Call: end, Return: end + 1})
}

// checkOrder looks for one order of a task's requests, consistent with their times, in which the
// model gives every answer that was seen.
func checkOrder(events []event, byToken map[string]claim) error {
	ops := operations(events, byToken)
	switch porcupine.CheckOperationsTimeout(model, ops, searchLimit) {
	case porcupine.Ok:
		return nil
	case porcupine.Unknown:
		if hasOrderWithAStepLater(ops) {
			return nil
		}
		return fmt.Errorf("undecided: the search for an order of %d operations took too long", len(ops))
	}
	if which := servedTwice(events, byToken); which != "" {
		return fmt.Errorf("not linearizable, %w (%s): %s", errServedTwice, which, explain(ops))
	}
	return fmt.Errorf("not linearizable: %s", explain(ops))
}

// errServedTwice marks a violation that needs no lost or stale state to explain it.
var errServedTwice = errors.New("unless the cluster served a request more often than it was sent")

// servedTwice says which requests would, with an unanswered copy each, make a task's history linearizable.
func servedTwice(events []event, byToken map[string]claim) string {
	deadline := time.Now().Add(searchLimit / 4)
	explainedBy := func(doubled func(i int) bool) bool {
		left := time.Until(deadline)
		if left <= 0 {
			return false
		}
		var more []event
		for i, e := range events {
			if more = append(more, e); doubled(i) {
				e.Outcome, e.Reply = unknown, reply{}
				more = append(more, e)
			}
		}
		return porcupine.CheckOperationsTimeout(model, operations(more, byToken), left) == porcupine.Ok
	}
	for i, e := range events {
		if explainedBy(func(j int) bool { return j == i }) {
			return fmt.Sprintf("the %s sent at %v and answered %s at %v", e.Method, e.Sent, e.Outcome, e.Answered)
		}
	}
	if explainedBy(func(i int) bool { return events[i].Answered-events[i].Sent > 100*time.Millisecond }) {
		return "several slow ones"
	}
	return ""
}

// explain follows the order that accounts for the most answers, and shows the first that it cannot.
func explain(ops []porcupine.Operation) string {
	_, info := porcupine.CheckOperationsVerbose(model, ops, searchLimit)
	var best []int
	most := -1
	for _, order := range info.PartialLinearizations()[0] {
		answered := 0
		for _, i := range order {
			if ops[i].Input.(*input).Outcome != unknown {
				answered++
			}
		}
		if answered > most || answered == most && len(order) < len(best) {
			best, most = order, answered
		}
	}
	t := &task{}
	for _, i := range best {
		t.serve(ops[i].Input.(*input))
	}
	var stuck *porcupine.Operation
	for i := range ops {
		if ops[i].Input.(*input).Outcome != unknown && !slices.Contains(best, i) && (stuck == nil || ops[i].Return < stuck.Return) {
			stuck = &ops[i]
		}
	}
	in := stuck.Input.(*input)
	return strings.Join([]string{
		fmt.Sprintf("after %d answers, %s, sent to %s at %v and answered at %v", most, sameRequestKey(&in.event), in.Node, in.Sent, in.Answered),
		"     got " + in.answer + " " + in.Message,
		"expected " + describe(t.serve(in)),
	}, "\n\t")
}
