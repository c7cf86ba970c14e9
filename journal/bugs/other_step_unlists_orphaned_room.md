# other_step_unlists_orphaned_room

Status: fixed.

An independent tester (a model) found it in d979f05. Another step's work took a dead step's room off the list.

This is one instance of [a shared cause](causes.md#unlisted-loose-ends), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/died.txt`.
