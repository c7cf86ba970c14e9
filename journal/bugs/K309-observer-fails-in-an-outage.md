# K309: observer fails in an outage

Status: fixed. Found by a model tester.

With the ledger down, an observer's booking with `keep_or_swap` fails as unavailable. docs/sdk.md advises that option for all bookings. All three SDKs.

**Cause.** The stand-ins read the slot to see whether the call would swap, and pass that read's failure on (`_core/standin.py`, `observe/standin.ts`, client/standin.go).

**Script.** `test/finds/clients/observer_fails_in_an_outage.py`

**Fix.** A `keep_or_swap` call goes out if the ledger does not answer. If it would have swapped, it is recorded as a listed duplicate. An outright `replace` or `swap` still fails, since it would most likely book twice. See [the design](../observe-only.md#one-set-of-rules).

**Test.** "with every node frozen, a step runs to its end" in `test/conformance/scenarios/observe_only.txt`.
