# V5: a node with an emptied disk honours a revoked key after a restart

Status: fixed.

An independent tester (a model) emptied a node's disk, let stale peers show it the directory, and restarted it. A revoked key then read receipts there.

**Cause.** That the copy had never been read from a majority was known only in memory.

**Fix.** The node stores that beside the copy, until it has read the directory from a majority.

**Test.** `TestACopyFromAPeerIsNotTrustedEvenAfterARestart`.

**Cost.** A restart no longer gets such a node to serve without the directory.
