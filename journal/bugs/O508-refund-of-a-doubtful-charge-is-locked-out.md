# O508: refund of a doubtful charge is locked out

Status: fixed. Found by a model tester.

A charge was under way at the backup, and its room was reconciled first. No run could record its refund, so the next charge was 450 and not 370.

**Cause.** `cameBeforeCancellation` left out a sale that was never committed.

**Fix.** The refund's line commits the charge, and puts off its cancellation.

**Test.** `TestARefundGoesBeforeTheCancellationOfAChargeThatWasInDoubt`.
