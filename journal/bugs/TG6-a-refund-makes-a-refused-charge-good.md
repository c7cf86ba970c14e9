# TG6: a refund makes a refused charge good

Status: fixed.

A model tester found it. A step charges 100, catches the DIFFERS of a charge of 250, and refunds 30. It finished, since the refund was a later success in that slot.

**Fix.** From level 7 on a refund makes no other call good. An addition still does, since that is how a price rises or falls.

**Test.** The last case of `testdata/scenarios/stated_money.txt`, in `internal/server/ledger`.
