# MO1: the books say 430 where 450 was sent

Status: fixed.

A model tester found it. After a refund of 20 the ledger granted 430 for a charge of 450, and the tool sent its own 450. Nothing was listed.

**Cause.** The ledger lowered any charge, and trusted its tool to send the grant's amount.

**Fix.** From level 7 it lowers only an amount that was worked out from the call's needs. A fixed one is refused, with advice. See [stated money](../stated-money.md).

That refusal cannot come in a first run. Until a refund has been made, the program sends just what one does whose tasks never have a refund, and that one must be served.
It does not wait for a crash either: it comes at the first charge that a refund would lower, and nothing has been sent by then.

**Test.** `stated_money.txt` among the ledger's scenarios.
