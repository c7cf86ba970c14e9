# L2: settle of an amended effect kills a node

Status: fixed.

An independent tester (a model) found it in d979f05. A `Settle` of 100 KB ran a node out of memory.

The tester's script was right on 4eab22e, which rewrote that code; see [the shared causes](causes.md).
The answer to each finding is now cut to its share, the amended parts included. `TestASettleLeavesOutTheReceiptsOfAmendedPartsToo` fails if those are kept.
