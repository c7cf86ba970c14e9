# OR6: a check charges a cancelled trip

Status: fixed.

A model found it as a new user of 0.6.0. A worker read its token and died before it sent a charge. The trip was closed and cancelled. An idempotent check then sent the charge, which was refunded.

**Fix.** After a close that cancels, a check only searches. See [unwanted-chores.md](../unwanted-chores.md).

Test: `unwanted.txt` among the ledger's scenarios.
