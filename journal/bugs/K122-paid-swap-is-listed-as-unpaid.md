# K122: a room that was swapped in and paid for is listed as unpaid

Status: fixed.

A tester (a model) found it while trying to break the fix of [K21](K21-charge-forgets-its-changed-room.md), which caused it. Each room had its own charge, by token. The old charge stayed UNPAID, with the advice to make it again.

**Cause.** The old charge was given the new room's slot, and only a charge in its own slot mends it.

**Fix.** A token follows its room's lineage, but not to a room that has a new charge of its own. See [K130](K130-charge-is-lost-from-sight-after-its-room.md).

**Test.** `by_token.txt` in `internal/server/ledger/testdata/scenarios`.
