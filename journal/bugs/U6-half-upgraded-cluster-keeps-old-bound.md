# U6: half of an upgrading cluster voids claims by an old bound

Status: fixed.

An independent tester (a model) upgraded three of six nodes from the first release, and lengthened a bound at the others. The upgraded half never heard of it, and granted slots again.

**Cause.** An older directory acknowledges the change alone, and a node voided by a copy of any age.

**Fix.** At level 1, a finding that would void a claim counts as UNKNOWN unless the directory's majority confirms the node's settings. From level 2 the partitions log them.

**Test.** `TestAtLevelOneNoClaimIsVoidedWithoutTheDirectory`.

**Cost.** At level 1 such a `Settle` reads the directory, and claims stay in doubt while that has no majority. A change of `needs_token` or `keys_per_item` can still reach
a node late at level 1. To guard those, every claim would need the directory.
