# MO8: a yes to paying Ann pays Bob

Status: fixed.

A model tester found it. A guard asked about a payment of 300 to Ann. The run with the yes paid 300 to Bob.

**Cause.** A question stored a call's intent, provider and amount, and not its request.

**Fix.** From level 7 it also stores hashes of the request and the tool. Another call is STALE, also after the approved one was declined. Only a cheaper one may then pass, since a guard with a threshold asks nobody about it. The SDKs' `ask` gives such a call no yes.

**Test.** `approved_calls.txt` among the ledger's scenarios.
