# added_room_is_never_charged

Status: fixed.

An independent tester (a model) found it in d979f05. A second room was booked, and the old charge was handed back as if it covered both.

This is one instance of [a shared cause](causes.md#unlisted-loose-ends), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/outgrown.txt`.
