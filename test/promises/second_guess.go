package main

import (
	"slices"

	"github.com/anishathalye/porcupine"
)

// Steps are ordered by their first Begin. If two of those overlap, the search takes the one that was sent
// first, and may learn only hundreds of answers later that this was wrong. It never gets back that far.

// hasOrderWithAStepLater searches again for each such step, with its first Begins taken as sent after the
// other's. That only narrows their times, so an order that it finds is one of the real history too.
func hasOrderWithAStepLater(ops []porcupine.Operation) bool {
	var firsts []porcupine.Operation
	for _, op := range ops {
		if op.Input.(*input).Reply.Attempt.Epoch == 1 {
			firsts = append(firsts, op)
		}
	}
	for _, first := range firsts {
		for _, other := range firsts {
			if stepOf(other) == stepOf(first) || other.Call > first.Return || first.Call > other.Return {
				continue
			}
			if porcupine.CheckOperationsTimeout(model, begunAfter(ops, stepOf(first), other.Call), searchLimit/4) == porcupine.Ok {
				return true
			}
		}
	}
	return false
}

func stepOf(begin porcupine.Operation) string { return begin.Input.(*input).Request.Step }

// begunAfter moves the sending of a step's Begins past a time, if they were still open then.
func begunAfter(ops []porcupine.Operation, step string, time int64) []porcupine.Operation {
	ops = slices.Clone(ops)
	for i, op := range ops {
		if op.Input.(*input).Method == "Begin" && stepOf(op) == step && op.Return > time {
			ops[i].Call = max(op.Call, time+1)
		}
	}
	return ops
}
