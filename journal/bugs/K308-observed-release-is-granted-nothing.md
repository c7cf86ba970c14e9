# K308: observed release is granted nothing

Status: fixed. Found by a model tester.

An observer's release of a hold of 500 is granted the amount 0, for which docs/money.md says to send nothing. The bank keeps the hold, and the ledger frees its slot. It lists the hold as LOST. Python and TypeScript.

**Cause.** The stand-ins (`_core/standin.py`, `observe/standin.ts`) do not work out a release's amount from its sale.

**Script.** `test/finds/clients/observed_release_is_granted_nothing.py`

**Fix.** The ledger prices an observed call before it is made. One that went out unpriced is listed. See [the design](../observe-only.md#one-set-of-rules).

**Test.** `test/finds/clients/observed_trips_match_their_twins.py`.
