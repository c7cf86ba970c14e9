# equal_refunds_become_one

Status: fixed.

An independent tester (a model) found it in d979f05. Two steps were each told that their equal refund was made, and one was.

This is one instance of [a shared cause](causes.md#guessed-repeats), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/once.txt`.
