# journal/bugs/O505: reconcile takes an unrecorded refund for a fee

Status: fixed.

A model tester found it on real nodes. A refund's line lacked its key, and its sale's cancellation was recorded all the same.

**Cause.** As for O504.

**Fix.** A cancellation waits for all its sale's follow-ups.

**Test.** `TestACancellationWaitsForARefundThatLacksItsKey`.
