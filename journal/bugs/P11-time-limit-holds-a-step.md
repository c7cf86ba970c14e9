# P11: time limit holds a step

Status: fixed.

An independent tester (a model) found it in d979f05. A time limit raised from a signal handler could leave a Python step held for ever.

**Cause.** Between the return of `begin` and its `with` block, and at the start of the release, nothing owned the attempt, and its lease was renewed.

**Fix.** `run` has a second guard around all of that, which releases the attempt. A `with ledger.begin()` of the caller's own can have no such guard,
so a lease is also renewed only while the caller still refers to its attempt. The renewer polls a weak reference, since a finalizer would bring [P22](P22-exit-from-a-signal-handler-is-dropped.md) back.

**Cost.** A program that drops the result of `begin` no longer holds the step beyond one lease.

**Tests.** The two `test_a_time_limit_anywhere` tests of `sdk/python/tests/test_interruptions.py` raise at each line in turn.
