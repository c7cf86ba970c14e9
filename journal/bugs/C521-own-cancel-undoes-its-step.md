# C521: a step's own cancel undoes it

Status: fixed.

A model tester found it on real nodes. It cancelled a room that had a dead step's FOUND refund, and its new room was UNDONE.

**Cause.** The cancel adopted the refund, which counted as another step's change.

**Fix.** An amendment does not undo a step that has gone on to cancel that sale.

**Test.** `own_cancel.txt` among the ledger's scenarios.
