# K127: a step's finish misses a second loss of a refunded charge

Status: fixed.

A tester (a model) found it while trying to break the fix of [K65](K65-refund-is-stale-over-itself.md), which caused it. The finish was not STALE, although a second room had ended. The charge stayed listed.

**Cause.** Only changes by the blamed attempt were looked at.

**Fix.** Any change that the view lacks counts.

**Test.** `put_right.txt` in `internal/server/ledger/testdata/scenarios`.
