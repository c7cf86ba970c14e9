# FA22: odd spelling refunds twice

Status: fixed.

An independent tester (a model) found it in d979f05. The SDKs folded names unlike the ledger, so a retry refunded again.

This is one instance of [a shared cause](causes.md#guessed-repeats), which has the fix.

Test: `test/conformance/scenarios/rules.txt`.
