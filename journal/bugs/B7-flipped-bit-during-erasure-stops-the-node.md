# B7: A flipped bit during an erasure stops the node

Status: fixed.

An independent tester, a model, flipped one bit while an erasure's compaction had over 5 s left to run. The node exited with "lock held by current process".

A store that has failed gets 5 s to close, and Pebble cannot cancel a compaction. So the store was still open when the node opened its folder again. Now a compaction's writes to its
tables fail once the store has, which ends it. `TestDamageEndsTheCompactionThatIsUnderWay` shows it.

To wait without a limit would not do, since Pebble's `Close` waits for a stalled write that may never end. Flushes are left alone for the same reason: a stalled write may be waiting for one.
A rewrite of a blob file still runs to its end, because Pebble panics if it cannot finish one. On a disk where that takes over 5 s the node still exits, and mends the file at its next start.
