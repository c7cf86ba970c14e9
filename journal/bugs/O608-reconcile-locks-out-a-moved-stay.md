# O608: reconcile locks out a stay that was moved

Status: fixed.

A model tester found it. A stay was booked and moved, and another was booked for its old nights. With the newest line first, no run could record the first stay, and its nights were granted again.

**Cause.** Sales were imported whole, in the order of their lines.

**Fix.** In a task with a moved stay, calls are recorded in the order of `made-at`. If any lacks a time, the sales that were moved come before those that were not.

**Tests.** `TestStaysThatTakeEachOthersNightsAreRecordedInTheirOrder` and `test/finds/operator/reconcile_locks_out_a_stay_that_was_moved.py`.
