# C301: a refused second cancel commits a slot twice

Status: fixed.

A model tester found it on real nodes. A FOUND room was cancelled and replaced. Its cancellation failed, a second was refused, and it was adopted beside the new room.

**Cause.** Only an effect that had been committed went back to DUPLICATE after such a refusal.

**Fix.** One that was FOUND does too.

**Test.** `internal/server/ledger/testdata/scenarios/failed_cancels.txt`.
