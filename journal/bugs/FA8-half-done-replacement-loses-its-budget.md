# FA8: half-done replacement loses its budget

Status: fixed.

An independent tester (a model) found it in d979f05. Another agent took the share that a half-done replacement had freed.

This is one instance of [a shared cause](causes.md#unlisted-loose-ends), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/replace.txt`.
