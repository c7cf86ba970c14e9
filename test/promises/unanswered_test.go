package main

import (
	"slices"
	"testing"
	"time"

	"intentledger/internal/tools/localcluster/clustertest"
)

// A power cut can end a record at any point, so that no later answer shows what a request without an answer did.
func TestARecordMayEndSoonAfterAnAnswerWasLost(t *testing.T) {
	const provider = "p." + opaque
	c := clientOf(t, clustertest.Start(t, 1))
	c.start = time.Now()
	c.ask(t.Context(), "", "SetProvider", request{Name: provider})
	var history []event
	ask := func(method string, req request) reply {
		history = append(history, c.ask(t.Context(), "t", method, req))
		return history[len(history)-1].Reply
	}
	by := ask("Begin", request{Task: "t", Step: stepNames[0], AttemptID: "a", LeaseMs: longLease}).Attempt
	granted := ask("Claim", request{Attempt: by, ClaimID: "1", Provider: provider, Request: []byte("1"), Intent: intent{Kind: "car", Subject: "ann", Span: span{1, 2}}}).Claim
	ask("Finish", request{Attempt: by})
	ask("Commit", request{Attempt: by, Token: granted.Token})
	ask("Finish", request{Attempt: by})
	if history[2].Outcome == ok || history[4].Outcome != ok {
		t.Fatalf("Finish was %s before the commit, and %s after it", history[2].Outcome, history[4].Outcome)
	}

	byToken := map[string]claim{granted.Token: granted}
	neverEnded := event{Task: "t", Method: taskNeverEnded}
	for end := 1; end <= len(history); end++ {
		for lost := range end {
			record := append(slices.Clone(history[:end]), neverEnded)
			record[lost].Outcome, record[lost].Reply = unknown, reply{}
			if err := checkOrder(record, byToken); err != nil {
				t.Errorf("of the first %d requests, with no answer to %s: %v", end, record[lost].Method, err)
			}
		}
	}
	if checkOrder([]event{history[0], history[2], neverEnded}, byToken) == nil {
		t.Error("the check accepts a refusal over a claim that nobody asked for")
	}
}
