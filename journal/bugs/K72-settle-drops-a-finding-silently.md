# K72: settle drops a finding silently

Status: fixed.

A tester (a model) found it in Python. It is in 0.4.0 too, and Go and TypeScript did the same. `settle` returned with nothing recorded for `cancelled` with another fee than the one on record,
and for `kept` with the note of an earlier `kept`, on a charge that was unfounded again.

**Cause.** The ledger ignores both, and the SDKs compared only the claim's state with these outcomes.

**Fix.** `kept` is a conflict if the claim is listed just as before. A stated fee is compared with the latest in the task's history, since no claim shows its fee.
Sending the version that the SDK has just read was rejected: a repeated job would then accept a loose end that nobody has seen.

**Cost.** A finding with a fee reads the history, usually one page.

**Tests.** `test_settle.py`, `settle_test.go` and `settle.test.ts`.
