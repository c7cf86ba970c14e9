# M211: a pending refund makes a paid trip overdue

Status: fixed.

A model tester found it on real nodes. The room and its payment were listed as OVERDUE.

**Cause.** The last part's pending flag was taken for the sale's.

**Fix.** Only a pending sale, first capture or wider span keeps a sale from meeting a deadline.

**Test.** `internal/server/ledger/testdata/scenarios/failed_parts.txt`.
