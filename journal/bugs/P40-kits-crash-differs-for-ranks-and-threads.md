# P40: the kits' crash differs for ranks and threads

Status: fixed, with a limit.

A crashed step with a rank was not listed as STEP_DIED. And when a blocking agent's call halted on another thread, the agent's own thread went on, and ran its `finally` during the retry.

**Fix.** A fence can keep the step's rank, as an expiry does, so a kit fences every attempt. In Python a profile hook halts the agent's thread at its next call from the test's own code.
It never halts inside a library, which may hold a lock that the retry needs.

**Rejected.** A child process. Agents are closures over the test's fake providers, and a fork beside the client's threads is unsafe.

**Limit.** A further thread of the run goes on until it calls the SDK.

Tests: `test_a_crashed_step_with_a_rank_is_listed` and `test_a_run_that_halts_on_a_thread_halts_the_agents_own` in `sdk/python/tests/test_testing.py`.
