# R515: a cancellation lacks the receipts of its parts

Status: fixed.

A model tester found it on real nodes. With seven receipts of 400 kB, it refunded 300 of 900 and never ended.

**Cause.** The fix of C511 handed out the claim as an answer shows it, with less room than a chore has.

**Fix.** The offer and the hand-out show it by one function.

**Test.** `TestACancellationGetsEveryReceiptThatFitsInAMessage`.
