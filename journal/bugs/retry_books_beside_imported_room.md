# retry_books_beside_imported_room

Status: fixed.

An independent tester (a model) found it in d979f05. A retry with other dates booked beside a room that was imported with no step.

This is one instance of [a shared cause](causes.md#claims-lacked-terms), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/import_terms.txt`.
