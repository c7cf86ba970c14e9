# TA1: one straggler fails every later step of its worker

Status: fixed.

A model tester ran 300 fault-free steps with approvals, eight at a time in one Python process. 42 were Unmet, and needed a retry. TypeScript had the same rule.

**Cause.** A `gather` that fails or pauses leaves its other branches running. The fix of [PY1](PY1-kept-client-calls-tools-in-its-first-attempt.md) took their calls for a kept client's, and stopped every later step that had no `requires`.

**Fix.** A call from an attempt that ended unfinished stops only those steps of other tasks that make no call of their own. A finished attempt normally has no stragglers, so its calls still stop them all.
Of 400 steps, 5 were then Unmet. Each was the straggler's own step, run again within milliseconds.

**Limit.** A client that is kept from a failed step sends just what a straggler does. So another task's step that books by itself, pays through that client, hides its error and has no `requires` can finish unpaid.
No SDK can know it. In both cases it sees one call, from a context whose attempt has ended unfinished, while another task's step runs and makes calls of its own. Nothing ties that call to the running step.
That step must finish beside a straggler, and must not beside a kept client. The call itself raises `Ended` with advice, and is never sent.
That is TU1, and `requires` covers it. The failed step's own retry is refused, with advice.

**Tests.** `test_a_failed_steps_straggler_spares_a_step_that_makes_its_own_calls`, and "a failed step's straggler" in `sdk/typescript/test/doubts.test.ts`.
