# C29: a charge with cancel_on_loss leaves the next room unpaid and unlisted

Status: fixed.

A tester (a model) found it while trying to break the fix of [C11](C11-change-of-hotel-leaves-a-room-unpaid-and-unlisted.md). 0.4.0 had it too. Its cause and fix are those of [C27](C27-cancel-on-loss-takes-a-refund-back.md).

**Test.** `wanted.txt` in `internal/server/ledger/testdata/scenarios`.
