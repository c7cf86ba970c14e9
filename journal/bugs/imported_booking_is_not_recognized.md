# imported_booking_is_not_recognized

Status: fixed.

An independent tester (a model) found it in d979f05. An import with no request differed from its own job's call, and was swapped away.

This is one instance of [a shared cause](causes.md#claims-lacked-terms), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/import_terms.txt`.
