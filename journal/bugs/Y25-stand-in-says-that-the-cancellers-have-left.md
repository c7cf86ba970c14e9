# Y25: a stand-in says that the workers which can cancel have left

Status: fixed.

A tester (a model) suspected it while reading the fix of [N1](N1-one-partition-stops-all-checks.md), which caused it. The simulator showed it; it was not staged on real nodes. In a split of over ten minutes, a stand-in
that only workers with no cancel function polled had the provider taken to cancel nothing, while the others polled the queue's own partition.

**Fix.** Only that partition may say that they have left.

**Cost.** If they truly leave during such an outage, cancellations wait until ten minutes after it.

**Test.** `TestAStandInDoesNotSayThatTheCancellersHaveLeft`.
