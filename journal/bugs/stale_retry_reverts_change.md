# stale_retry_reverts_change

Status: fixed.

An independent tester (a model) found it in d979f05. A redelivered job undid the traveller's change.

This is one instance of [a shared cause](causes.md#the-last-change-to-arrive-won), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/later_request.txt`.
