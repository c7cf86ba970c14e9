# C27: a charge with cancel_on_loss takes its refund back in a change of hotel

Status: fixed.

A tester (a model) found it while trying to break the fix of [C20](C20-moved-charge-gives-its-refund-twice.md). 0.4.0 had it too. The new charge was 500 for 450.

**Cause.** Only a charge that the step had cancelled itself passed its refunds on. One that goes with the step's room is now moot too, as in [C11](C11-change-of-hotel-leaves-a-room-unpaid-and-unlisted.md), from level 4.
It cannot count as withdrawn, since the step's finish would then take it off the list while other rooms stand.

**Test.** `wanted.txt` in `internal/server/ledger/testdata/scenarios`.
