# P9: failed check keeps its chore

Status: fixed.

An independent tester (a model) found it in d979f05. A Python check that raised `concurrent.futures.CancelledError` was never run again.

**Cause.** asyncio turns that exception into its own, which ended the batch's task. The batch stayed in the worker's list, so its chores were named as in hand for ever.

**Fix.** It is carried as an ordinary failure, from a thread or a coroutine, and a batch leaves the list however it ends.

**Test.** `test_a_check_whose_future_was_cancelled_is_run_again` in `sdk/python/tests/test_interruptions.py`.
