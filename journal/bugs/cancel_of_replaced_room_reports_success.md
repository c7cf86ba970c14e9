# cancel_of_replaced_room_reports_success

Status: fixed.

An independent tester (a model) found it in d979f05. Cancelling a room that had been replaced succeeded, while its successor stood.

This is one instance of [a shared cause](causes.md#guessed-repeats), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/successors.txt`.
