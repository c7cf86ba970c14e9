# OC1: a listing of spending counted a task twice

Status: fixed. 0.8.0 has the same code.

The outside record found it. A page ended in the middle of a large task, and then the power was cut. The next leader's store was older, and its copy of the task ended before that place.
The walk took the place for a bad one and began the task again, so its six entries were counted twice.

**Fix.** A place at or beyond a task's end means that the task is done. What lies beyond came after the listing's first page. Search, the index and the feed's replay share the walk.

**Not a fix.** Raising the cursor's index to the store's after each page: a store may hold a task that is newer than its mark.

**Test.** `TestAPlaceBeyondAStoredTaskCountsNoEntryAgain`.
