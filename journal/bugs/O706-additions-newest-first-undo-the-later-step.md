# O706: additions that come newest first undo the later step

Status: fixed.

A model tester found it on real nodes. Two steps had each added to a room. The statement had the newest line first, so the later step was UNDONE and its surcharge was never made.

**Cause.** `reconcile` heeded `made-at` only in a task with a moved stay.

**Fix.** A sale's follow-ups of one purpose are recorded in the order of their times (see U704). Ordering whole sales by time was rejected: after a swap that was undone, the standing room would shut the cancelled one out.

**Test.** `TestASalesFollowUpsAreRecordedInTheOrderOfTheirTimes` and `test/finds/operator/additions_newest_first_undo_the_later_step.py`.
