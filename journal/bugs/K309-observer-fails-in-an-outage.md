# K309: observer fails in an outage

Status: open. Found by a model tester.

With the ledger down, an observer's booking with `keep_or_swap` fails as unavailable. docs/sdk.md advises that option for all bookings. All three SDKs.

**Cause.** The stand-ins read the slot to see whether the call would swap, and pass that read's failure on (`_core/standin.py`, `observe/standin.ts`, client/standin.go).

**Script.** `test/finds/clients/observer_fails_in_an_outage.py`
