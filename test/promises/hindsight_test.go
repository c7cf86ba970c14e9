package main

import (
	"errors"
	"testing"
)

// In this record of a real cluster, step e's Finish gets no answer. Only a BUSY, 21 s later, shows that it had not landed.
func TestALateBusyDecidesWhereAnUnansweredFinishGoes(t *testing.T) {
	history, err := load("testdata/late_busy.jsonl")
	must(t, err)
	must(t, errors.Join(check(history)...))
}
