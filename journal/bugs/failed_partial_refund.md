# failed_partial_refund

Status: fixed.

An independent tester (a model) found it in d979f05. A part refund that bounced was still reported as made.

This is one instance of [a shared cause](causes.md#unlisted-loose-ends), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/amend.txt`.
