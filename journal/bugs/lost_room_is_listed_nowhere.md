# lost_room_is_listed_nowhere

Status: fixed.

An independent tester (a model) found it in d979f05. A room that went with no successor was on no list.

This is one instance of [a shared cause](causes.md#unlisted-loose-ends), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/lost.txt`.
