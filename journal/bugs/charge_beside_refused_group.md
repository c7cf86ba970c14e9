# charge_beside_refused_group

Status: fixed.

An independent tester (a model) found it in d979f05. A charge went out beside a refused group of seats.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/turns.txt`.
