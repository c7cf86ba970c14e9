# G5: observed call waits for an approval

Status: fixed.

An independent tester (a model) found it in d979f05. Under the OpenAI Agents SDK an observed call waits for another's approval.

**Cause.** The adapter pauses a turn whole, and did not ask whether the run is observed.

**Fix.** It does so only under protection.

Test: `test_a_call_does_not_wait_for_the_approval_of_another` in `sdk/python/tests/test_observe_only.py`.
