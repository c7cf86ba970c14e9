# L203: a mass cancel outgrows memory

Status: fixed.

A model tester found it on real nodes. An operator closed 300,000 trips with `cancel`, faster than their provider cancelled. All nodes passed `--memory`.

**Cause.** Each close made an idle task live, and closes were never shed.

**Fix.** In a shortage, such a close is shed with a time to retry. Tasks that wait for their cancellations are [shelved](../shelved-tasks.md).

**Test.** `TestAShortageShedsOnlyTheClosesThatWouldMakeATaskLive`.
