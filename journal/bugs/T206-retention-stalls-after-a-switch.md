# T206: retention stalls after a switch

Status: fixed.

A tester (a model) found it. Half a period after they fell due, over 90% of the old tasks were still there.

**Cause.** The walk took the order of writing for the order of age, and waited at the first young task. A first copy writes in the order of hashes.

**Fix.** From there it also looks ahead to the end, once for each new start. That reads all histories about daily, at the pace of retention.

**Test.** `TestOldTasksAmongYoungOnesArePreviewedAndErasedAfterARestore`.
