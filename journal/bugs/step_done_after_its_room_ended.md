# step_done_after_its_room_ended

Status: fixed.

An independent tester (a model) found it in d979f05. A step finished as done after its only room had ended.

This is one instance of [a shared cause](causes.md#old-views), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/old_view.txt`.
