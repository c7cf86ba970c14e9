# OR4: a cancel waits for a dead capture

Status: fixed.

A model found it from a field report, in 0.6.0. The worker that captured a hold was killed after its call. The order was cancelled, so nobody retried the capture, and the cancel was UNRESOLVED for good.

**Cause.** The ledger left the adoption of the FOUND capture to the clients. They do that for claims, and not for cancels. And once it was adopted, the hold's token would have been refused.

**Fix.** The cancel adopts the amendment itself, and cancels the whole.

Test: `not_replaced.txt` among the ledger's scenarios.
