# C610: an early refund by hand is refunded again

Status: fixed, by a refusal.

A model tester found it on real nodes. The event of a refund of 200 overtook UNDO_FAILED, and the next cancel was told 300 where 100 was paid.

**Cause.** Such a refund counts only once its sale is a DUPLICATE. Before that it cannot be told from the cancellation's own, or from one that the cancellation has left out.
Counting it was tried three times, caused C620, R601, R602, R606 and R609, and was undone.

**Fix.** The sale remembers that a refund was not counted. A second cancel is then KEPT, and the sale stays listed for a person.

**Test.** `unsure_cancel.txt` among the ledger's scenarios.
