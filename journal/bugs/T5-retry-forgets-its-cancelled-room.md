# T5: retry forgets its cancelled room

Status: fixed.

An independent tester (a model) found it in d979f05. A retry whose replacement was declined finished with no room.

This is one instance of [a shared cause](causes.md#unlisted-loose-ends), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/replace.txt`.
