# E35: the testing kits' crash is no real kill

Status: fixed.

A tester (a model) found it in 0.4.0. After `after_commit` a real kill lists the orphan as STEP_DIED, and the kits listed nothing. And if an async Python agent ran its tool on a thread, its timeouts and `finally` blocks ran during the retry.

**Cause.** The kits ended a lease with a Release. And Python's halted only the thread that made the call.

**Fix.** All three kits fence the attempt as an operator would, which counts as a death. Python's also blocks the agent's event loop, between two of its callbacks.
[P40](P40-kits-crash-differs-for-ranks-and-threads.md) is what that leaves.

**Tests.** In each kit, that a step which is never retried is listed as dead, and that a retry with a lower rank is still fenced. `test_a_run_that_halts_on_a_thread_halts_its_event_loop`.
