# TD11: a restore issues a failed cancellation's key again

Status: fixed.

A model tester found it, also in 0.8.0. After a backup, a charge was cancelled and that refund failed. The restored ledger knew of neither, and `reconcile` took the failed line for a match.
The next cancellation had the first one's key, so the bank gave its first answer again. The ledger had the charge as cancelled, and 300 stayed paid.

**Cause.** A failed line was thought to leave nothing behind, but it uses up a key.

**Fix.** In a held ledger that line differs, and `--apply` records the cancellation and its failure. The first fix missed a second failure after one that the backup had (TD18). So `reconcile` counts the failed lines of a sale against the ledger's count.

**Limit.** That needs a statement with all of the sale's failed cancellations.

**Test.** `TestAForgottenCancellationThatFailedUsesUpItsKey`.
