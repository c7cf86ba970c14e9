# late_webhook_amount_is_dropped

Status: fixed.

An independent tester (a model) found it in d979f05. A webhook's final amount was lost if it came just after the commit.

This is one instance of [a shared cause](causes.md#claims-lacked-terms), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/reports.txt`.
