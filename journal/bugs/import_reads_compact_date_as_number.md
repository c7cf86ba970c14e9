# import_reads_compact_date_as_number

Status: fixed.

An independent tester (a model) found it in d979f05. A date such as 20300503 was imported as a number, and the nights were booked again.

This is one instance of [a shared cause](causes.md#guessed-input), which has the fix.

Test: `internal/tools/backup/rows_test.go`.
