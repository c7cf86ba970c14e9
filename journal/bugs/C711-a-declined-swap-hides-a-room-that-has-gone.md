# C711: a declined swap hides a room that has gone

Status: fixed.

A model tester found it on real nodes. A retry was handed the Savoy, which had gone, and was declined a swap for the Ritz. It finished with the Savoy's receipt.

**Cause.** The grant of the swap had set the retry right.

**Fix.** If such a call comes to nothing, the retry is misled again, and its `Finish` is STALE.

**Test.** `declined_changes.txt` among the ledger's scenarios.
