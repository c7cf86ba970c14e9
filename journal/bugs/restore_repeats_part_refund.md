# restore_repeats_part_refund

Status: fixed.

An independent tester (a model) found it in d979f05. A part refund could not be imported after a restore, so its job sent it again.

This is one instance of [a shared cause](causes.md#claims-lacked-terms), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/import_terms.txt`.
