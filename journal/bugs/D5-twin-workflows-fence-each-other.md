# D5: twin workflows fence each other

Status: fixed.

An independent tester (a model) found it in d979f05. Two Temporal workflows with one step fenced each other for ever.

**Cause.** Every try took the step over, and the one that it fenced was retried.

**Fix.** Each try journals its workflow and activity. One that finds the step held reads that from the history, and waits if the holder is another workflow's,
or if it is a retry and the holder is another activity. Having the fenced try wait for the winner would not do: its own timeout can end that wait before the winner is done.

**Cost.** One more write for each try, and a read for one that finds the step held. A workflow waits for another's hung activity until that one's start-to-close timeout.
A holder that runs an older SDK is still fenced.

**Test.** `test_a_try_fences_no_activity_that_would_come_back_to_fence_it`.
