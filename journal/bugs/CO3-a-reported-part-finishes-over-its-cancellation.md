# CO3: a reported part's step finishes over its own cancellation

Status: fixed.

The core's check found it. A provider reports a refund of a charge that has lost its booking, and is to be cancelled on that loss. The ledger records the refund in a step of its own.
That step finished while the refund, now the charge's last part, was CANCELLING. No harm was seen, but a step must not finish with a claim unresolved.

**Cause.** `recordPart` followed the part's move, which began the cancellation, and ended the step only then.

**Fix.** The step finishes first.

**Test.** `TestSalesAgreeWithTheBank` and the other generated tests of the ledger, which panic at the core's refusal.
