# P22: exit from a signal handler is dropped

Status: fixed.

An independent tester (a model) found it in d979f05. `sys.exit` in a signal handler could be dropped.

**Cause.** The caller was handed its job's asyncio task. Freeing that runs a finalizer, in which Python ignores exceptions. The wake-up of the core
also swallowed a handler's `TimeoutError` or `RuntimeError`.

**Fix.** The caller gets only the result, and the wake-up lets those through. The garbage collector can still run finalizers on any thread, as in every Python program.

**Tests.** `test_no_finalizer_runs_on_the_callers_thread` and the test after it, in `sdk/python/tests/test_interruptions.py`.
