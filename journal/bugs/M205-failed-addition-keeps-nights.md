# M205: a failed addition keeps its nights

Status: fixed.

A model tester found it on real nodes. A move from nights 1 to 3 to nights 2 to 4 failed, and night 1 was granted again, to another task too.

**Cause.** A failed part was taken out of the totals, and kept its slot.

**Fix.** The ledger records an addition of 0 with the old slot and its exclusive hold. If the task has booked an old night again, the sale is DISPUTED.

**Test.** `internal/server/ledger/testdata/scenarios/failed_parts.txt`, and `TestSalesAgreeWithTheBank`.
