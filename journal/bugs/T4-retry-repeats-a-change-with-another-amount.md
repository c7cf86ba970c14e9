# T4: retry repeats a change with another amount

Status: fixed.

An independent tester (a model) found it in d979f05. A retry amended its own amendment, since the actual amount differed from the claimed one.

This is one instance of [a shared cause](causes.md#guessed-repeats), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/once.txt`.
