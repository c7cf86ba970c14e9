package main

import (
	"errors"
	"slices"
	"testing"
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
