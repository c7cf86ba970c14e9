# O710: a later statement frees half a swap

Status: fixed.

A model tester found it on real nodes. A swap's old room was DISPUTED, since its cancellation was pending. The next statement had only that cancellation. `reconcile --apply` ended the dispute, and the retry booked again.

**Cause.** It gave the finding by which a person says that both rooms have gone.

**Fix.** Its finding has `from_statement`, which leaves such a dispute as it is.

**Test.** `TestAStatementsCancellationLeavesARoomOvertaken` and `test/finds/operator/later_statement_frees_half_a_swap.py`.
