# K518: a second guard is held to nothing in Go

Status: fixed.

A model tester found it. It is K509, with two goroutines.

**Cause.** The ledger dropped the terms of the later pause.

**Fix.** `alsoAsk` in `ledger/guarded.go` adds them to the question.

Tests: `approved_terms.txt` among the ledger's scenarios.
