# C303: a deadline misses a payment behind 32 holds

Status: fixed.

A model tester found it on real nodes. A paid trip was cancelled, and its Finish was UNMET.

**Cause.** Only a slot's first 32 holders were looked at.

**Fix.** The search goes on until one counts, or none is left.

**Test.** `TestAPaymentIsFoundBehindManyHolds` in `internal/server/ledger`.
