# C306: a second step's cancel frees a replacement's share

Status: fixed.

A model tester found it on real nodes. Another trip took the money and the nights, and the live replacement was refused.

**Cause.** Any cancel of a lost effect counted as a choice to do without it.

**Fix.** While an attempt that is replacing an effect lives, only its step can make that choice.

**Test.** `TestEachPlaceCountsOnce` in `internal/server/ledger`.
