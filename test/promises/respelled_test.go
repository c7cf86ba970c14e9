package main

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

// In this record of a real cluster, a retry respells its step's room and is handed it. The room is cancelled, and a copy of that claim arrives.
func TestALateCopyOfARespelledClaimIsRefused(t *testing.T) {
	history, err := load("testdata/respelled_repeat.jsonl")
	must(t, err)
	must(t, errors.Join(check(history)...))

	late := slices.IndexFunc(history, func(e event) bool { return strings.Contains(e.Message, "this claim_id was handed an effect") })
	history[late].Request.ClaimID = "new"
	if len(check(history)) == 0 {
		t.Error("a new call for the free slot may be refused too")
	}
}
