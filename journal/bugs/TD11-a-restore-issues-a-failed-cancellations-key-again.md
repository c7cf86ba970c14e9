# TD11: a restore issues a failed cancellation's key again

Status: fixed.

A model tester found it, also in 0.8.0. After a backup, a charge was cancelled and that refund failed. The restored ledger knew of neither, and `reconcile` took the failed line for a match.
The next cancellation had the first one's key, so the bank gave its first answer again. The ledger had the charge as cancelled, and 300 stayed paid.

**Cause.** A failed line was thought to leave nothing behind, but it uses up a key.

**Fix.** In a held ledger that line differs, and `--apply` records the cancellation and its failure. A failure from before the backup, whose sale a person had kept, lists that sale once more.

**Test.** `TestAForgottenCancellationThatFailedUsesUpItsKey`.
