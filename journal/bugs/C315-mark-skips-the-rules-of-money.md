# C315: a Mark skips the rules of money

Status: fixed.

A model tester found it on real nodes. A refund of 80 from 300 was marked as 500 before its call, and went.

**Cause.** A Mark was judged only by budgets and accounts.

**Fix.** It is also judged by its sale's balance, and by the currencies of its needs.

**Test.** `internal/server/ledger/testdata/scenarios/failed_parts.txt`.
