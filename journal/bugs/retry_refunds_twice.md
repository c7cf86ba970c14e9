# retry_refunds_twice

Status: fixed.

An independent tester (a model) found it in d979f05. A retry amended its own refund, and so refunded twice.

This is one instance of [a shared cause](causes.md#guessed-repeats), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/once.txt`.
