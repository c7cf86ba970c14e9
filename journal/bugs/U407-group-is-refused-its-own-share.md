# U407: a group is refused the share that was kept for it

Status: open.

A model tester found it on real nodes, in 07d5debb. A room of 300 on a card of 300 has been cancelled for a replacement. A `ClaimAll` of its two nights, for 150 each, is OVER_BUDGET. Release 0.7.0 has it too.

**Cause.** `stakingOf` in `ledger/asks.go` lets no member of a group draw on a reserve.

**Test.** `test/finds/new-limits/group_is_refused_its_own_share.py`.
