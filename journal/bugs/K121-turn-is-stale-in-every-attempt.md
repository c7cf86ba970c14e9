# K121: a turn that repeats an amended booking is STALE in every attempt

Status: fixed.

A tester (a model) found it while trying to break the fix of [K81](K81-turn-pays-the-price-of-an-amended-repeat.md), which caused it. Even a mail with no amount was refused, so code that returned the error never finished.

**Cause.** Only a view that showed the amendment let a call pass.

**Fix.** A call also passes if it has no amount, or that of what stands. One with another amount stays STALE until its caller sends the refusal's view.

**Test.** `overtaken_repeat.txt` in `internal/server/ledger/testdata/scenarios`.
