# K307: observed capture takes a refund back

Status: fixed. Found by a model tester.

After a refund of 20 and a change to a room of 450, an observer's capture is granted 450 where 430 is due. Nothing is listed. Python and TypeScript.

**Cause.** The stand-ins (`_core/standin.py`, `observe/standin.ts`) grant the amount as asked, and `ledger/outside.go` records it as net.

**Script.** `test/finds/clients/observed_capture_takes_a_refund_back.py`

**Fix.** The ledger prices an observed call before it is made. One that went out unpriced is listed. See [the design](../observe-only.md#one-set-of-rules).

**Test.** `test/finds/clients/observed_trips_match_their_twins.py`.
