package main

import (
	"errors"
	"slices"
	"testing"
	"time"

	"intentledger/internal/tools/localcluster/clustertest"
)

// In this record of a real cluster, step b is handed an effect, books one and is released. Another step cancels the first.
func TestARefusedRetryMustListItsStepsBooking(t *testing.T) {
	history, err := load("testdata/refused_retry.jsonl")
	must(t, err)
	must(t, errors.Join(check(history)...))

	refusal := slices.IndexFunc(history, func(e event) bool { return e.Outcome == "UNDONE" })
	read := &history[refusal+1].Reply
	read.Open = slices.DeleteFunc(read.Open, func(c claim) bool { return c.Step == "b" })
	if len(check(history)) == 0 {
		t.Error("a read after the refusal passed without the step's booking")
	}
}

func TestTheModelListsAStoppedStepWhenTheCancellerFinishes(t *testing.T) {
	c := clientOf(t, clustertest.Start(t, 1))
	c.start = time.Now()
	ask := func(method string, req request) reply { return c.ask(t.Context(), "t", method, req).Reply }
	begin := func(step string) attempt {
		return ask("Begin", request{Task: "t", Step: step, AttemptID: step, LeaseMs: longLease}).Attempt
	}
	book := func(by attempt, kind string) string {
		got := ask("Claim", request{Attempt: by, ClaimID: kind, Intent: intent{Kind: kind}, Provider: "p", Request: []byte(kind)})
		if got.Granted {
			ask("Commit", request{Attempt: by, Token: got.Claim.Token, Receipt: []byte(kind)})
		}
		return got.Claim.Token
	}
	c.ask(t.Context(), "", "SetProvider", request{Name: "p"})
	maker := begin(stepNames[0])
	car := book(maker, "car")
	ask("Finish", request{Attempt: maker})
	stopped := begin(stepNames[1])
	book(stopped, "lodging")
	book(stopped, "car")
	ask("Release", request{Attempt: stopped})
	canceller := begin(stepNames[2])
	ask("Resolve", request{Attempt: canceller, Token: car, Resolution: cancel})
	ask("Settle", request{Findings: []finding{{Task: "t", Token: car, Outcome: cancelled, Manual: true, Note: "by telephone"}}})
	ask("Finish", request{Attempt: canceller})
	if open := ask("GetTask", request{Task: "t"}).Open; len(open) != 1 {
		t.Fatalf("the ledger lists %v", open)
	}
	history := slices.DeleteFunc(c.history, func(e event) bool { return e.Task != "t" })
	byToken, _ := checkTokens(history)
	must(t, checkOrder(history, byToken))
}

// In this record of a real cluster, a call of step c is declined, and c is then refused the cancel of what a later step has booked.
func TestARefusedCancelMustListWhatWasBookedMeanwhile(t *testing.T) {
	history, err := load("testdata/refused_cancel.jsonl")
	must(t, err)
	must(t, errors.Join(check(history)...))

	for i, e := range history {
		history[i].Reply.Open = slices.DeleteFunc(e.Reply.Open, func(c claim) bool { return c.Step == "b" && c.State == committed })
	}
	if len(check(history)) == 0 {
		t.Error("the reads after the refusal passed without the later step's booking")
	}
}
