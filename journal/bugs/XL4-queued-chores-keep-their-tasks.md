# XL4: queued chores keep their whole tasks in memory

Status: fixed.

A model tester stopped the workers of a provider with 20,000 shelved trips of 56 KiB, and killed a node. A survivor was short of memory from then on, and no task began.

**Cause.** A chore's claim pointed into its task's history, and was not copied if the queue was on the same node. The queue charged only for the claim.

**Fix.** A queue copies each offer. That also frees the frame of one that comes from another node.

**Test.** `TestAQueuedChoreKeepsNothingOfItsTask`.
