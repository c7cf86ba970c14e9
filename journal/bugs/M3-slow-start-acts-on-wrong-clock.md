# M3: a node that starts slowly acts on its wrong clock

Status: fixed.

An independent tester (a model) started one node of three with its clock 8 days off, and with a start that took over 200 ms. It led by its own clock for half a second. Ahead, it erased closed
tasks and listed claims as 8 days old. Behind, it stamped closes in the past, which the next leader erased.

**Cause.** A node began by agreeing with itself. A slow start counted as a pause, which put the vote off, and leading did not wait for it.

**Fix.** A replica with peers stands for election only once its node has voted with another's clock, and no pause puts that first vote off. Until two clocks have agreed, the node's own time
breaks no tie: see [J28](J28-ages-with-one-node-down.md). [J27](J27-wrong-clock-erases-task-early.md) guards erasure a second time.

**Test.** `TestANodeThatStartsSlowlyWithAWrongClockErasesNothing`.

**Cost.** A node's first election waits for one ping.
