# Y22: many forward steps of the clocks stop erasure

Status: open.

A tester (a model) found it while trying to break the fix of [Y1](Y1-node-that-missed-a-wrong-clock-erases-tasks.md), which caused it. A node keeps eight steps, and joins the oldest two with all the time between them.
So with eight steps in each retention period, over all nodes, no task is erased.

No fix was tried. Dropping the oldest step would erase early, which is the worse bug, so the fix of Y1 stays. A joined step could keep the sum of its parts, if all nodes can be made to agree on that.

Test: `test/known/run.py Y22`.
