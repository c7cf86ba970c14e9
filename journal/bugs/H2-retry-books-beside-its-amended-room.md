# H2: a retry books beside its room once another step has amended it

Status: fixed.

An independent tester, a model, found it. A step's room was captured by another step, for the same amount. The retry inherited nothing, and finished with a second room.

The drift guard looked only at the step's own COMMITTED claims. `heirs.go` has the attempt inherit and owe what stands for its AMENDED ones. The amendment cannot
go in the step's list of claims, since only its own step's list follows its moves.

`internal/server/ledger/testdata/scenarios/retried_changes.txt` shows it, and failed before the fix. It costs one link for each such effect and attempt. A finished step that is reopened does not inherit it.
