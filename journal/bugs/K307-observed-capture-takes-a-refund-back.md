# K307: observed capture takes a refund back

Status: open. Found by a model tester.

After a refund of 20 and a change to a room of 450, an observer's capture is granted 450 where 430 is due. Nothing is listed. Python and TypeScript.

**Cause.** The stand-ins (`_core/standin.py`, `observe/standin.ts`) grant the amount as asked, and `ledger/outside.go` records it as net.

**Script.** `test/finds/clients/observed_capture_takes_a_refund_back.py`
