# Y2: a slow clock at a start restarts every retention

Status: fixed.

A tester (a model) found it while trying to break the fixes of 0.3.0. The fix of [J27](J27-wrong-clock-erases-task-early.md) caused it. A node started with its clock behind and was
outvoted at once, and its closed tasks were then kept for a whole period more.

The step to the right time is a gap, which peers may close unless the node could have stamped tasks in it. That was assumed even of a node
that had heard no clock yet, and so could not lead. Now it is not. Time before a peer's own last gap still does not count, which only delays erasure.

Test: `TestAStartWithASlowClockThatIsOutvotedAtOnceRestartsNoRetention` in `internal/server/clock`. It costs nothing.
