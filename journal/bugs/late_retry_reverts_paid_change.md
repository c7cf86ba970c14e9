# late_retry_reverts_paid_change

Status: fixed.

An independent tester (a model) found it in d979f05. A late retry swapped the traveller's newer choice back, and charged again.

This is one instance of [a shared cause](causes.md#the-last-change-to-arrive-won), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/later_request.txt`.
