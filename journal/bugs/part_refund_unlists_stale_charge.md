# part_refund_unlists_stale_charge

Status: fixed.

An independent tester (a model) found it in d979f05. Any amendment took a charge for a lost room off the list.

This is one instance of [a shared cause](causes.md#unlisted-loose-ends), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/needs.txt`.
