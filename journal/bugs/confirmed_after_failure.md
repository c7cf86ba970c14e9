# confirmed_after_failure

Status: fixed.

An independent tester (a model) found it in d979f05. A payment that succeeded after it was reported as failed stood beside its replacement, unlisted.

This is one instance of [a shared cause](causes.md#unlisted-loose-ends), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/reports.txt`.
