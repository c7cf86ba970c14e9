# AC1: the audit of stays misses a fee

Status: fixed. It was in the simulator's audit, and the ledger was right.

In seed 9,000,101,519 a restored card said 51, and the audit 50. A room of 20 had 19 refunded, and was cancelled for a fee of 1.

**Cause.** The audit knew a cancelled room by its CANCEL entry. This cancellation moved no money, so it had none.

**Fix and cost.** A room's fee counts if the room has entries, and no claim holds it any more. The sums must still be equal.

**Test.** That seed.
