# id_in_other_case_cancels_strangers_room

Status: fixed.

An independent tester (a model) found it in d979f05. Two ids that differ in case shared a slot, and one traveller's swap cancelled the other's room.

This is one instance of [a shared cause](causes.md#guessed-input), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/unclear.txt`.
