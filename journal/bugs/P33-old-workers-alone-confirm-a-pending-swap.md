# P33: old workers alone confirm a pending swap

Status: open.

It is what the fix of [U3](U3-old-worker-makes-a-pending-effect-final.md) leaves, as its author (a model) saw. Where all of a provider's workers are of 0.1.0, their check of a pending swap says EXISTS, and the old effect is cancelled too early.

**No fix is possible** in the ledger. Their polls and findings are the same, byte for byte, as those of a worker of the bare API whose EXISTS does mean final. Believing neither would leave all of that worker's effects pending for ever.

Treating their EXISTS as `receipt_only` was weighed and not built. Many providers keep one receipt from accepted to final, so their swaps would never end and both rooms would be paid for.
An old check whose receipt does change would still confirm too early.

Test: `test/known/run.py P33`.
