# O506: half a swap is booked again

Status: fixed. Found by a model tester.

The cluster was lost between a swap's booking and its cancellation. The new room's line was refused, and the retry booked it again.

**Cause.** The refusal left no trace in the task.

**Fix.** In a hold, a refused import with a token of the task's lists the holder as disputed, and no claim may follow that. A person adds `replaces`. Taking the line for a swap would cancel the only room if the new one had been undone. A line with no token is still only refused.

**Test.** `TestHalfASwapStopsItsRetry`.
