# XF5: a repeat lacks its job's address

Status: fixed.

A model tester used an API that answers 202 with the address to poll in `Operation-Location`. A retry never got it.

**Cause.** The ledger keeps a fixed list of an answer's headers, since others may hold a session or a key.

**Fix.** The list has `Operation-Location` and `Content-Location` too. It is still fixed, and the manual names it.

**Test.** `TestBodiesKeepTheirBytesUpToTheLimit`.
