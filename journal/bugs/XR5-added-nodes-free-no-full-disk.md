# XR5: added nodes free no room on a wholly full disk

Status: fixed.

A model tester let the ledger fill the smallest of three disks, and added nodes. Six of that node's replicas moved away, and it freed not a byte.

**Cause.** Giving a replica up needs writes first, and those waited for room.

**Fix.** A third ballast is [kept for that](../can-store.md#giving-a-replica-up-on-a-full-disk). The node takes no entries while it uses it.

**Test.** `TestEachBallastIsKeptForItsUseAndAllReturnWithTheRoom`.
