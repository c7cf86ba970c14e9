# G1: observed run throws after its charge

Status: fixed.

An independent tester (a model) found it in d979f05. An observed Vercel run that is cut off throws after its charge, and its retry charges again.

**Cause.** The adapter's check for a cut-off answer did not ask whether the run is observed. Nor did its read of a missing `output`, or Pydantic AI's `iter_agent` when its block is left early.

**Fix.** An observed run ends as it would under the framework alone.

Tests: "a run that is cut off ends as it does under the AI SDK alone" in `sdk/typescript/test/observe.test.ts`, and `test_a_run_may_be_left_before_its_end`.
