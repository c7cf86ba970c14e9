# YC8: a deadline cancels a paid trip whose change was interrupted

Status: fixed.

A model tester paid a trip in time. A change had the charge refunded, and its worker died around the deadline. The task was closed and its room cancelled, unlisted. So it went if the change ended with a hold, which the next step was to capture.

**Cause.** The deadline waited only for a live attempt.

**Fix.** It only lists a task in which a step has cancelled a final payment.

**Test.** `TestADeadlineOnlyListsATripThatWasPaidBeforeAChange`.
