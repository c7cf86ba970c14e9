# L7: a webhook erases a cancellation's fee

Status: fixed.

An independent tester (a model) found it. ENDED came just before the worker's CANCELLED with a fee of 250. The fee was in neither `spent` nor the history.

**Cause.** A CANCELLED counted only if it moved its claim.

**Fix.** A claim that ends with no fee is marked as awaiting one, and takes the first that comes (`setFee`). The mark is set rather than assumed, so that a claim which
was compensated before level 2 cannot be charged its fee twice.

**Test.** `TestWhatStandsAndWhatWasSpentAreTheSameInAnyOrderOfFindingsAndReports`; see [W6](W6-bare-confirmation-drops-amount-and-receipt.md).
