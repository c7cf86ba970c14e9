# AD4: Temporal retries final refusals without end

Status: fixed.

Found by reading. `Invalid`, `Denied` and a conflicting `step_input` left an activity as ordinary exceptions, which Temporal retries by default.

**Fix.** They are not retryable. A call's own Conflict still is, since a retry may choose otherwise.

Tests: `test_a_refusal_that_no_retry_can_change_is_not_retried` and `test_another_job_is_not_handed_a_steps_result` in sdk/python/tests/test_temporal.py.
