# late_cancel_wipes_new_booking

Status: fixed.

An independent tester (a model) found it in d979f05. A late cancelling job cancelled a newer booking.

This is one instance of [a shared cause](causes.md#the-last-change-to-arrive-won), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/later_request.txt`.
