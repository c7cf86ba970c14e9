# two_rebookings_of_one_ended_flight

Status: fixed.

An independent tester (a model) found it in d979f05. Two steps each rebooked one cancelled flight.

This is one instance of [a shared cause](causes.md#guessed-repeats), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/successors.txt`.
