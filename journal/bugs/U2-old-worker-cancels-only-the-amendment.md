# U2: old worker cancels only the amendment

Status: fixed.

An independent tester (a model) found it in d979f05. An old worker undid only an amendment, and the ledger showed one room of two.

This is one instance of [a shared cause](causes.md#guessed-input), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/unclear.txt`.
