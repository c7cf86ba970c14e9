package main

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"intentledger/internal/tools/localcluster/clustertest"
)

// A later step's cancel keeps an older step from booking those days, until the older step's own cancel
// is the last change. The cluster and the model must both answer a dry run as they answer the real cancel and claim.
func TestADryRunsCancelCountsAsTheLastChange(t *testing.T) {
	const provider = "p." + opaque
	c := clientOf(t, clustertest.Start(t, 1))
	c.start = time.Now()
	c.ask(t.Context(), "", "SetProvider", request{Name: provider})
	var history []event
	byToken := map[string]claim{}
	expect := func(outcome, method string, req request) reply {
		t.Helper()
		e := c.ask(t.Context(), "t", method, req)
		if e.Outcome != outcome {
			t.Fatalf("%s: want %s, got %s %s", sameRequestKey(&e), outcome, e.Outcome, e.Message)
		}
		history = append(history, e)
		return e.Reply
	}
	begin := func(step string) attempt {
		return expect(ok, "Begin", request{Task: "t", Step: step, AttemptID: step, LeaseMs: longLease}).Attempt
	}
	car := func(by attempt, subject string) request {
		n := len(history)
		return request{
			Attempt: by, ClaimID: fmt.Sprint(n), Provider: provider, Request: fmt.Append(nil, n),
			Intent: intent{Kind: "car", Subject: subject, Span: span{n, n + 1}},
		}
	}
	book := func(by attempt, subject string) string {
		granted := expect(ok, "Claim", car(by, subject)).Claim
		byToken[granted.Token] = granted
		expect(ok, "Commit", request{Attempt: by, Token: granted.Token})
		return granted.Token
	}
	cancelNow := func(by attempt, token string) {
		expect("UNRESOLVED", "Resolve", request{Attempt: by, Token: token, Resolution: cancel, Seq: 1})
		expect(ok, "Settle", request{Findings: []finding{{Task: "t", Token: token, Outcome: cancelled, Manual: true, Note: "the provider has cancelled it"}}})
	}

	// It overlaps every car of ann's that has gone, and none that stands.
	overGone := func(by attempt, lastGone string) request {
		req := car(by, "ann")
		req.Intent.Span = span{0, byToken[lastGone].Intent.Span.To}
		return req
	}
	maker, older, later := begin(stepNames[0]), begin(stepNames[1]), begin(stepNames[2])
	first, own := book(maker, "ann"), book(older, "ann")
	otherSubject, second := book(maker, "strasse"), book(maker, "ann")
	cancelNow(later, first)

	var dryRuns []int // Their positions in the history.
	for _, step := range []struct{ cancels, outcome string }{
		{own, "UNDONE"}, {otherSubject, "UNDONE"}, {second, ok},
	} {
		dry := overGone(older, step.cancels)
		dry.Dry = &dryRun{Cancelled: []string{step.cancels}}
		dryRuns = append(dryRuns, len(history))
		expect(step.outcome, "Claim", dry)
		expect("UNDONE", "Claim", overGone(older, first))
		cancelNow(older, step.cancels)
		expect(step.outcome, "Claim", overGone(older, step.cancels))
	}
	must(t, checkOrder(history, byToken))

	for _, i := range dryRuns {
		doctored := slices.Clone(history)
		if e := &doctored[i]; e.Outcome == ok {
			e.Outcome, e.Reply = "UNDONE", reply{Finish: older.Epoch}
		} else {
			e.Outcome, e.Reply = ok, reply{Granted: true}
		}
		if checkOrder(doctored, byToken) == nil {
			t.Errorf("the model also accepts %s for %s", doctored[i].Outcome, sameRequestKey(&doctored[i]))
		}
	}
}
