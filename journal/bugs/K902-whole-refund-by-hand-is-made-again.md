# K902: a whole refund by hand is made again

Status: fixed.

A model tester found it on real nodes. A cancellation's refund failed, and support refunded all 300. The next cancel was told 300.

**Cause.** A refund of the whole was always taken for the failed one, even under another id.

**Fix.** It counts if UNDO_FAILED gave another id.

**Test.** `half_cancels.txt` among the ledger's scenarios.
