# A13: second remove hangs

Status: fixed.

An independent tester (a model) found it in d979f05. The second of two equal `remove` commands waits for an hour.

**Cause.** A node that had left the status never reached 0 replicas. **Fix.** The wait ends when the node is no member. It fails if the drain is undone, or the name has joined again.

**Test.** `TestARemoveEndsWhenAnotherHasRemovedItsNode`.
