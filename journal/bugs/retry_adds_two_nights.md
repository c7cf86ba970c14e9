# retry_adds_two_nights

Status: fixed.

An independent tester (a model) found it in d979f05. A retry added its extra night a second time.

This is one instance of [a shared cause](causes.md#guessed-repeats), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/once.txt`.
