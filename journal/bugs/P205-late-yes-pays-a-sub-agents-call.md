# P205: a late yes pays a sub-agent's rejected call

Status: fixed.

A model tester found it. Under the OpenAI Agents SDK, a sub-agent's rejected charge was paid by a late yes.

**Cause.** Only the outer agent's calls and answers were read.

**Fix.** Both are read from all the run's interruptions.

**Test.** `test_a_late_yes_pays_nothing_after_a_no` in `sdk/python/tests/test_approvals.py`.
