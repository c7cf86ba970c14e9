# late_retry_rebooks_moved_stay

Status: fixed.

An independent tester (a model) found it in d979f05. A late retry booked the nights that another step had moved.

This is one instance of [a shared cause](causes.md#the-last-change-to-arrive-won), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/later_request.txt`.
