# imported_charge_outlives_its_room

Status: fixed.

An independent tester (a model) found it in d979f05. An imported charge stood unnoticed after its room was cancelled.

This is one instance of [a shared cause](causes.md#claims-lacked-terms), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/import_terms.txt`.
