# XL6: the redelivery of a very long step stalls other tasks

Status: fixed.

A model tester redelivered a finished step that had been handed 400,000 effects. Other tasks waited for up to 6 s.

**Cause.** `lostEffects` read every effect that the step relies on, in one command on the shard's loop.

**Fix.** The Begin waits while they are read, 512 in each entry. The leader remembers which were undone, so the next redelivery reads only the sales that have changed. [The design](../long-searches.md) has the options.
The retry of an unfinished step made the same reads, and now uses the same search.

**Test.** `TestALongStepsRedeliveryReadsItsEffectsOnceAndInPieces`, `TestTheRetryOfAStepThatWasHandedManyEffectsReadsThemInPieces`, and `test/finds/wide/redelivery_of_a_long_step_stalls_all.py`.
