# K330: a cheaper room after a refund cannot be paid

Status: fixed.

A model tester found it on real nodes. 20 was refunded as goodwill, and a later step changed a room of 300 for one of 280. Its charge was CONFLICT.

**Cause.** The fix for M215 took any refund that equals a fall for that fall.

**Fix.** An earlier step's refund is compared with the difference between two bookings only if the charge was kept after that change.

**Test.** `internal/server/ledger/testdata/scenarios/outlived_refunds.txt`.
