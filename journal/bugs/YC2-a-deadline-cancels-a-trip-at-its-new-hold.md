# YC2: a deadline cancels a paid trip between its new hold and the capture

Status: fixed.

A model tester paid a trip in time, and then changed its room and its hold while the deadline passed. The Commit of the new hold closed the task, and its room was cancelled, unlisted.

**Cause.** The deadline waited for a live attempt that had cancelled a payment, but not once a hold had taken that one's place.

**Fix.** It also waits while the step that made an uncaptured hold is live.

**Test.** `TestADeadlineWaitsForALiveStepToCaptureItsHold`.
