# M5: a pause and one slow clock repeat a call

Status: fixed.

An independent tester (a model) paused all nodes for 20 s while a check waited for a worker. A worker whose clock was behind then repeated the call, under a key that lasts 10 s.

**Cause.** The wall clock was read when the chore was offered. From then on its age grew by the loop's clock, which skips pauses.

**Fix.** The queue reads the wall clock again when it hands a chore out, and gives the greater age. That also covers an offer that was on its way during the pause,
which a count of the queue's own pauses would have missed.

**Test.** `TestAChoresAgeCountsAPauseOfItsOwner`.

**Cost.** None.
