# E20: a call inside a step's context manager is recorded in the enclosing attempt

Status: fixed.

A tester (a model) found it while trying to break the fix of [P6](P6-streamed-job-charges-in-another-attempt.md), which caused it. One order was charged twice, with no error.

A manager that got its attempt by `yield from` passed for a suspended generator, so the outer block won. The search for the `with` statement now looks through generators
that delegate. The tester's lead was real too: a block that a helper enters on an `ExitStack`, inside a generator's block, lost to that. It now remembers where it was entered.

Tests: `test_a_context_manager_that_delegates_lends_its_attempt_too` and the next in `sdk/python/tests/test_generators.py`.
